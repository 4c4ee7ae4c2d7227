package coordinator

import (
	"context"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/platform/fairqueue"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/query/routing"
	"github.com/zorvane/zorvane/internal/query/worker"
)

const (
	// transferWindowBytes bounds what a worker sends of a result before it is read.
	transferWindowBytes = 256 << 10
	// transferSlots is the number of larger results that a coordinator reads at once.
	transferSlots = 2
	// maxTransferTurn frees the slot of a result whose worker has stalled.
	maxTransferTurn = 250 * time.Millisecond
)

// taskSender runs tasks on other workers, and lets their large results take turns on this node's network.
//
// Invariant: about transferSlots windows of large results are in flight. Without that bound, the groups of one tenant's scans arrive
// from all workers at once, and every packet of a dashboard waits behind them in queues that know no tenants.
type taskSender struct {
	client    *rpc.Client
	worker    *worker.Worker
	transfers *fairqueue.Scheduler
}

func newTaskSender(client *rpc.Client, w *worker.Worker) *taskSender {
	taskProcedure.LimitReceiveBuffer(client, transferWindowBytes)
	return &taskSender{client: client, worker: w, transfers: fairqueue.NewScheduler(transferSlots)}
}

func (s *taskSender) sendTask(ctx context.Context, peer routing.Node, request *worker.TaskRequest) (*worker.Result, error) {
	endTurn := func() {}
	defer func() { endTurn() }()
	return taskProcedure.CallWithReservation(ctx, s.client, peer.URL, request, func(byteCount int) (err error) {
		endTurn, err = s.waitForTurn(ctx, request, byteCount)
		return err
	})
}

// waitForTurn returns when a result of byteCount bytes may be read. endTurn is never nil.
func (s *taskSender) waitForTurn(ctx context.Context, request *worker.TaskRequest, byteCount int) (endTurn func(), err error) {
	if byteCount <= transferWindowBytes || request.Task.IsRefresh || failpoint.IsSet("disable/transfer-turns") {
		return func() {}, nil
	}
	start := time.Now()
	slot, err := s.transfers.NewJob(request.Tenant.ID, request.Tenant.Limits.Weight).Acquire(ctx)
	if err != nil {
		return func() {}, err
	}
	s.worker.ObserveElasticWait(time.Since(start))
	endTurn = sync.OnceFunc(func() { slot.ReleaseCost(float64(byteCount)) })
	time.AfterFunc(maxTransferTurn, endTurn)
	return endTurn, nil
}

// taskProcedure needs a new name in each release that changes the plan, the partial result or the answer of some statement. A worker
// compiles the SQL of a task itself, so partial results of two such releases must not be merged. To a coordinator, a worker without
// the procedure is unreachable, and the task moves to the next one.
var taskProcedure = rpc.Procedure[worker.TaskRequest, worker.Result]("query/RunTask2")
