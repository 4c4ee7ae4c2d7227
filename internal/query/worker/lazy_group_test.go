package worker

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/fairqueue"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

// Each goroutine that finds no item raises takenCount past itemCount. The test repeats that moment, which lasts nanoseconds in a scan.
func TestRaisingTheGoroutineCountAsTheItemsEndDoesNotPanic(t *testing.T) {
	store, _ := objstoretest.NewStore(1)
	query := New(Config{CPUSlots: 2, MemoryBytes: 1 << 30}, store, slog.New(slog.DiscardHandler), nil).OpenQuery(newTenant("a"), "1")
	defer query.Close()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	group := query.newLazyGroup(1, 1)
	group.slots, group.slotCtx = fairqueue.NewScheduler(1), ctx
	var isDone atomic.Bool
	var taker sync.WaitGroup
	taker.Go(func() {
		for !isDone.Load() {
			group.takenCount.Store(3)
			group.takenCount.Store(0)
		}
	})
	const raiseCount = 20_000
	for count := range raiseCount {
		group.raiseGoroutineCount(count)
	}
	isDone.Store(true)
	taker.Wait()
	group.raiseGoroutineCount(raiseCount)
	group.goroutines.Wait()
	require.EqualValues(t, raiseCount, group.startedCount.Load())
}
