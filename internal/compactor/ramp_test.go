package compactor

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRampingSchedulerGrowsUnderBacklogAndShrinksWhenIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots := newRampingScheduler(1, 7)
		for range 2 {
			ctx, cancel := context.WithCancel(t.Context())
			var holderCount atomic.Int64
			var group sync.WaitGroup
			for range 10 {
				group.Go(func() {
					releaseSlot, err := slots.acquireSlot(ctx, "", 1)
					if err != nil {
						assert.ErrorIs(t, err, context.Canceled)
						return
					}
					defer releaseSlot()
					holderCount.Add(1)
					<-ctx.Done()
				})
			}
			for _, expected := range []int64{1, 2, 3, 5, 7, 7} {
				synctest.Wait()
				require.Equal(t, expected, holderCount.Load())
				time.Sleep(rampInterval)
			}
			cancel()
			group.Wait()
		}
	})
}

func TestRampingSchedulerIsFairBeforeItHasGrown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots := newRampingScheduler(1, 32)
		var order []int // guarded by the only slot
		var group sync.WaitGroup
		for index, tenant := range []string{"large", "large", "large", "large", "small"} {
			group.Go(func() {
				releaseSlot, err := slots.acquireSlot(t.Context(), tenant, 1)
				if assert.NoError(t, err) {
					defer releaseSlot()
					order = append(order, index)
					time.Sleep(time.Millisecond)
				}
			})
			synctest.Wait()
		}
		group.Wait()
		require.Equal(t, []int{0, 4, 1, 2, 3}, order)
	})
}
