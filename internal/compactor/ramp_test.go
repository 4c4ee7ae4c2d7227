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

func TestRampingSemaphoreGrowsUnderBacklogAndShrinksWhenIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots := newRampingSemaphore(1, 7)
		for range 2 {
			ctx, cancel := context.WithCancel(t.Context())
			var holderCount atomic.Int64
			var group sync.WaitGroup
			for range 10 {
				group.Go(func() {
					if err := slots.acquire(ctx); err != nil {
						assert.ErrorIs(t, err, context.Canceled)
						return
					}
					defer slots.release()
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
