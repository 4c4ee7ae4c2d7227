package worker

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/zorvane/zorvane/internal/platform/fairqueue"
	"github.com/zorvane/zorvane/internal/platform/tuning"
)

// lazyGroup runs a list of items in the calling goroutine until one of them calls startGoroutines. Waking a thread and
// growing a new stack cost more than an item that is answered from a cache.
type lazyGroup struct {
	query            *Query
	itemCount, limit int
	runItem          func(ctx context.Context, index int) error
	// slots, if set, has a slot for each goroutine besides the caller's, and is shared with the tenant's other queries. The caller
	// needs none, so a group makes progress whatever the holders wait for.
	slots *fairqueue.Scheduler

	ctx    context.Context
	cancel context.CancelCauseFunc
	// slotCtx ends once every item has been taken. It is nil without slots.
	slotCtx    context.Context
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
	stopWaiting := func() {}
	if g.slots != nil {
		g.slotCtx, stopWaiting = context.WithCancel(g.ctx)
	}
	g.takeItems(false)
	stopWaiting()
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
	for {
		started := g.startedCount.Load()
		addedCount := min(count-int(started), g.itemCount-int(g.takenCount.Load()))
		if addedCount <= 0 {
			return
		} else if !g.startedCount.CompareAndSwap(started, int64(count)) {
			continue
		}
		if g.slots != nil {
			g.goroutines.Go(func() { g.startGoroutinesInSlots(addedCount) })
			return
		}
		for range addedCount {
			g.goroutines.Go(func() {
				tuning.GrowStack()
				g.takeItems(false)
			})
		}
	}
}

// startGoroutinesInSlots keeps up to count goroutines running. Each starts only once it has a slot, so items wait without a stack.
func (g *lazyGroup) startGoroutinesInSlots(count int) {
	job, running := g.slots.NewRankedJob(g.query.tenant.ID, 1, &g.query.rank.value), semaphore.NewWeighted(int64(count))
	for g.takenCount.Load() < int64(g.itemCount) && running.Acquire(g.slotCtx, 1) == nil {
		slot, err := job.Acquire(g.slotCtx)
		if err != nil {
			return
		}
		g.goroutines.Go(func() {
			defer running.Release(1)
			defer slot.Release()
			tuning.GrowStack()
			g.takeItems(true)
		})
	}
}

// takeItems runs items until none is left or, if the goroutine holds a slot, until a group waits for one.
func (g *lazyGroup) takeItems(holdsSlot bool) {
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
		if err = g.runItem(g.ctx, index); holdsSlot && g.slots.CountWaiters() > 0 {
			return
		}
	}
}
