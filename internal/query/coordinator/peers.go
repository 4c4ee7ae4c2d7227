package coordinator

import (
	"context"

	"github.com/zorvane/zorvane/internal/platform/node"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/query/routing"
	"github.com/zorvane/zorvane/internal/query/worker"
	"github.com/zorvane/zorvane/internal/tenant"
)

// taskProtocol needs a new value in each release that changes the plan, the partial result or the answer of some statement. A worker
// compiles the SQL of a task itself, so partial results of two such releases must not be merged. To a coordinator, a worker without
// the procedures is unreachable, and the task moves to the next one.
const taskProtocol = "4"

var (
	taskProcedure  = rpc.Procedure[worker.TaskRequest, worker.Result]("query/RunTask" + taskProtocol)
	mergeProcedure = rpc.Procedure[worker.MergeRequest, worker.Result]("query/RunMerge" + taskProtocol)
	fetchProcedure = rpc.Procedure[worker.FetchRequest, worker.Result]("query/FetchOutputs" + taskProtocol)
	renewProcedure = rpc.Procedure[worker.RenewRequest, worker.RenewResponse]("query/RenewOutputs" + taskProtocol)
)

// receiveWindowBytes bounds what a worker sends of a result before the coordinator has admitted it.
const receiveWindowBytes = 256 << 10

// Peers calls other query workers.
type Peers interface {
	// SendTask calls worker.Worker.ServeTask, and SendMerge calls Coordinator.ServeMerge.
	SendTask(context.Context, routing.Node, *worker.TaskRequest) (*worker.Result, error)
	SendMerge(context.Context, routing.Node, *worker.MergeRequest) (*worker.Result, error)
	// FetchOutputs and RenewOutputs call those of worker.Worker.
	FetchOutputs(context.Context, routing.Node, *worker.FetchRequest) (*worker.Result, error)
	RenewOutputs(context.Context, routing.Node, *worker.RenewRequest) (*worker.RenewResponse, error)
}

// rpcPeers implements Peers for the node of worker.
type rpcPeers struct {
	client *rpc.Client
	worker *worker.Worker
}

func newRPCPeers(client *rpc.Client, w *worker.Worker) rpcPeers {
	taskProcedure.LimitReceiveBuffer(client, receiveWindowBytes)
	mergeProcedure.LimitReceiveBuffer(client, receiveWindowBytes)
	return rpcPeers{client, w}
}

// servePeers adds the procedures that Peers calls to n.Mux.
func (c *Coordinator) servePeers(n *node.Node) {
	w := c.dependencies.Worker
	taskProcedure.Handle(n.Mux, w.ServeTask)
	mergeProcedure.Handle(n.Mux, c.ServeMerge)
	fetchProcedure.Handle(n.Mux, w.FetchOutputs)
	renewProcedure.Handle(n.Mux, func(_ context.Context, request *worker.RenewRequest) (*worker.RenewResponse, error) {
		return w.RenewOutputs(request), nil
	})
}

// admitResult calls call with a function that waits until a large result may be read.
func (p rpcPeers) admitResult(
	ctx context.Context, owner tenant.Tenant, queryID string, call func(admit func(byteCount int) error) (*worker.Result, error),
) (*worker.Result, error) {
	release := func() {}
	defer func() { release() }()
	return call(func(byteCount int) error {
		if byteCount <= receiveWindowBytes {
			return nil
		}
		query := p.worker.OpenQuery(owner, queryID)
		defer query.Close()
		admitted, err := query.AdmitTransfer(ctx, int64(byteCount))
		if err == nil {
			release = admitted
		}
		return err
	})
}

func (p rpcPeers) SendTask(ctx context.Context, peer routing.Node, request *worker.TaskRequest) (*worker.Result, error) {
	return p.admitResult(ctx, request.Tenant, request.QueryID, func(admit func(int) error) (*worker.Result, error) {
		return taskProcedure.CallWithReservation(ctx, p.client, peer.URL, request, admit)
	})
}

func (p rpcPeers) SendMerge(ctx context.Context, peer routing.Node, request *worker.MergeRequest) (*worker.Result, error) {
	return p.admitResult(ctx, request.Tenant, request.QueryID, func(admit func(int) error) (*worker.Result, error) {
		return mergeProcedure.CallWithReservation(ctx, p.client, peer.URL, request, admit)
	})
}

func (p rpcPeers) FetchOutputs(ctx context.Context, peer routing.Node, request *worker.FetchRequest) (*worker.Result, error) {
	return fetchProcedure.Call(ctx, p.client, peer.URL, request)
}

func (p rpcPeers) RenewOutputs(ctx context.Context, peer routing.Node, request *worker.RenewRequest) (*worker.RenewResponse, error) {
	return renewProcedure.Call(ctx, p.client, peer.URL, request)
}
