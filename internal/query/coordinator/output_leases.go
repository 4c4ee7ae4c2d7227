package coordinator

import (
	"context"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/routing"
	"github.com/zorvane/zorvane/internal/query/worker"
)

const (
	renewalInterval = worker.OutputLease / 6
	// releaseTimeout bounds the wait for a worker to free outputs, which it does at the latest when their lease expires.
	releaseTimeout = 250 * time.Millisecond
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

	mutex   sync.Mutex // guards the fields below
	holders map[string]bool
	// lostName is that of a holder whose lease has expired.
	lostName string
	// stopRenewals is nil until there is a holder.
	stopRenewals context.CancelFunc
	renewalCtx   context.Context
}

// addHolder starts the renewals on holder. REQUIRES: end has not been called.
func (l *outputLeases) addHolder(holder routing.Node) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.holders == nil {
		l.holders = map[string]bool{}
		l.renewalCtx, l.stopRenewals = context.WithCancel(context.Background())
	}
	if !l.holders[holder.Name] {
		l.holders[holder.Name] = true
		go l.renewUntilLost(l.renewalCtx, holder)
	}
}

func (l *outputLeases) renewUntilLost(ctx context.Context, holder routing.Node) {
	for renewedAt := time.Now(); time.Since(renewedAt) < worker.OutputLease; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(renewalInterval):
		}
		if response, err := l.sendRenewal(ctx, holder, worker.RenewRequest{}, 2*renewalInterval); err == nil && !response.Exists {
			break
		} else if err == nil {
			renewedAt = time.Now()
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lostName = holder.Name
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
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.lostName != "" {
		return &lostWorkerError{l.lostName}
	}
	return nil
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
			_, _ = l.sendRenewal(ctx, holder, worker.RenewRequest{ReleasedIDs: ids[name]}, 2*renewalInterval)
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
	l.stopRenewals()
	var calls sync.WaitGroup
	for _, node := range shard {
		calls.Go(func() {
			_, _ = l.sendRenewal(context.Background(), node, worker.RenewRequest{IsEnded: true}, releaseTimeout)
		})
	}
	calls.Wait()
}
