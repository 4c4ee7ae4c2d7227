package worker

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/zorvane/zorvane/internal/platform/tuning"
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
	// startedCount is the number of goroutines besides the caller's that were asked for.
	startedCount atomic.Int64
	goroutines   sync.WaitGroup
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

// startGoroutines makes up to limit items run in parallel, to overlap their reads. REQUIRES: called by an item.
func (g *lazyGroup) startGoroutines() { g.raiseGoroutineCount(g.limit - 1) }

// fillCPUSlots is startGoroutines for items that only compute. One more than the slots keeps the query in the CPU's queue.
func (g *lazyGroup) fillCPUSlots() {
	g.raiseGoroutineCount(min(g.limit-1, g.query.worker.config.CPUSlots))
}

func (g *lazyGroup) raiseGoroutineCount(count int) {
	for started := g.startedCount.Load(); started < int64(count) && g.takenCount.Load() < int64(g.itemCount); started = g.startedCount.Load() {
		if g.startedCount.CompareAndSwap(started, int64(count)) {
			for range min(count-int(started), g.itemCount-int(g.takenCount.Load())) {
				g.goroutines.Go(func() {
					tuning.GrowStack()
					g.takeItems()
				})
			}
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
