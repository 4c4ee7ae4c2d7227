package worker

import (
	"context"
	"sync"
	"sync/atomic"
)

// lazyGroup runs a list of items in the calling goroutine until one of them calls startGoroutines. Waking a thread and
// growing a new stack cost more than an item that is answered from a cache.
type lazyGroup struct {
	query            *Query
	itemCount, limit int
	runItem          func(ctx context.Context, index int) error

	ctx        context.Context
	cancel     context.CancelCauseFunc
	takenCount atomic.Int64
	isStarted  atomic.Bool
	goroutines sync.WaitGroup
}

// newLazyGroup returns a group in which up to limit items are in progress.
func (q *Query) newLazyGroup(itemCount, limit int) *lazyGroup {
	return &lazyGroup{query: q, itemCount: itemCount, limit: limit}
}

// runItems calls runItem for each index, and returns the first error or that of parent. An error cancels the other items.
func (g *lazyGroup) runItems(parent context.Context, runItem func(ctx context.Context, index int) error) error {
	g.ctx, g.cancel = context.WithCancelCause(parent)
	defer g.cancel(nil)
	g.runItem = runItem
	g.takeItems()
	if g.goroutines.Wait(); parent.Err() != nil {
		return parent.Err()
	}
	return context.Cause(g.ctx)
}

// startGoroutines makes the remaining items run in parallel. REQUIRES: called by an item.
func (g *lazyGroup) startGoroutines() {
	if !g.isStarted.Swap(true) {
		for range min(g.limit-1, g.itemCount-int(g.takenCount.Load())) {
			g.goroutines.Go(g.takeItems)
		}
	}
}

func (g *lazyGroup) takeItems() {
	var err error
	defer func() {
		if err != nil {
			g.cancel(err)
		}
	}()
	defer g.query.RecoverPanic(&err)
	for err == nil && g.ctx.Err() == nil {
		index := int(g.takenCount.Add(1)) - 1
		if index >= g.itemCount {
			return
		}
		err = g.runItem(g.ctx, index)
	}
}
