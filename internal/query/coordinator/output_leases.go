package coordinator

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/query/routing"
	"github.com/zorvane/zorvane/internal/query/worker"
)

const (
	renewalInterval = 250 * time.Millisecond
	// A holder that does not answer is waited for as long as starting again would take, which is the age of the exchange, but
	// from minHolderTimeout to worker.OutputLease.
	minHolderTimeout = time.Second
	// These bound the wait for a worker to free outputs, during an exchange and at its end. It does so at the latest when their lease expires.
	releaseTimeout, endTimeout = 2 * time.Second, 250 * time.Millisecond
)

// lostWorkerError ends an execution whose outputs on a worker are gone or out of reach.
type lostWorkerError struct{ name string }

func (e *lostWorkerError) Error() string { return e.Unwrap().Error() }

func (e *lostWorkerError) Unwrap() error {
	return apierror.New(apierror.Unavailable, routing.CodeNoWorker, "query worker %s failed while it held groups of the query", e.name)
}

// outputLeases keeps the outputs of one exchange on their workers. It sends nothing until there is one, and is safe for concurrent use.
type outputLeases struct {
	coordinator *Coordinator
	key         worker.ExchangeKey
	start       time.Time
	// renewalCtx ends with the exchange or, with a lostWorkerError as its cause, once a holder is lost.
	renewalCtx   context.Context
	stopRenewals context.CancelCauseFunc

	mutex   sync.Mutex // guards holders
	holders map[string]bool
}

func newOutputLeases(coordinator *Coordinator, key worker.ExchangeKey) *outputLeases {
	l := &outputLeases{coordinator: coordinator, key: key, start: time.Now()}
	l.renewalCtx, l.stopRenewals = context.WithCancelCause(context.Background())
	return l
}

// addHolder starts the renewals on holder. REQUIRES: end has not been called.
func (l *outputLeases) addHolder(holder routing.Node) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.holders == nil {
		l.holders = map[string]bool{}
	}
	if !l.holders[holder.Name] {
		l.holders[holder.Name] = true
		go l.renewUntilLost(holder)
	}
}

// renewUntilLost needs two failed renewals in a row, since a pause of this node can fail one.
func (l *outputLeases) renewUntilLost(holder routing.Node) {
	for renewedAt, failureCount := time.Now(), 0; retry.Sleep(l.renewalCtx, renewalInterval); {
		timeout := min(max(renewedAt.Sub(l.start), minHolderTimeout), worker.OutputLease)
		response, err := l.sendRenewal(l.renewalCtx, holder, worker.RenewRequest{}, timeout/2)
		if err == nil && response.Exists {
			renewedAt, failureCount = time.Now(), 0
		} else if failureCount++; err == nil || failureCount >= 2 && time.Since(renewedAt) >= timeout {
			l.stopRenewals(&lostWorkerError{holder.Name})
		}
	}
}

func (l *outputLeases) sendRenewal(ctx context.Context, holder routing.Node, request worker.RenewRequest, timeout time.Duration) (*worker.RenewResponse, error) {
	dependencies := &l.coordinator.dependencies
	if request.Exchange = l.key; holder.Name == dependencies.Name {
		return dependencies.Worker.RenewOutputs(&request), nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return dependencies.Peers.RenewOutputs(ctx, holder, &request)
}

// checkHolders returns an error if outputs are known to be lost. That saves the rest of a scan; the merge would find out too.
func (l *outputLeases) checkHolders() error {
	if lost, isLost := errors.AsType[*lostWorkerError](context.Cause(l.renewalCtx)); isLost {
		return lost
	}
	return nil
}

// cancelOnLoss calls cancel with the error of checkHolders once there is one, until stop is called.
func (l *outputLeases) cancelOnLoss(cancel context.CancelCauseFunc) (stop func() bool) {
	return context.AfterFunc(l.renewalCtx, func() {
		if err := l.checkHolders(); err != nil {
			cancel(err)
		}
	})
}

// releaseOutputs frees outputs. Those that a failed call leaves are freed by end.
func (l *outputLeases) releaseOutputs(ctx context.Context, outputs []heldOutput) {
	holders, ids := map[string]routing.Node{}, map[string][]uint64{}
	for _, output := range outputs {
		holders[output.holder.Name], ids[output.holder.Name] = output.holder, append(ids[output.holder.Name], output.ID)
	}
	var calls sync.WaitGroup
	for name, holder := range holders {
		calls.Go(func() {
			_, _ = l.sendRenewal(ctx, holder, worker.RenewRequest{ReleasedIDs: ids[name]}, releaseTimeout)
		})
	}
	calls.Wait()
}

// end frees all outputs. If there were any, it asks all of shard, since attempts that were not accepted have left some too.
func (l *outputLeases) end(shard []routing.Node) {
	l.mutex.Lock()
	hasHolders := l.holders != nil
	l.holders = nil
	l.mutex.Unlock()
	if !hasHolders {
		return
	}
	l.stopRenewals(nil)
	var calls sync.WaitGroup
	for _, node := range shard {
		calls.Go(func() {
			_, _ = l.sendRenewal(context.Background(), node, worker.RenewRequest{IsEnded: true}, endTimeout)
		})
	}
	calls.Wait()
}
