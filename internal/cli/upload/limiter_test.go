package upload

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestConcurrencyFollowsTheDurationOfRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newRequestLimiter()
		// runRound returns how many requests share a link that needs transferTime for each.
		runRound := func(transferTime time.Duration) (count int) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			for limiter.acquireSlot(ctx) == nil {
				count++
			}
			for range count {
				limiter.releaseSlot(time.Duration(count) * transferTime)
			}
			return count
		}
		require.Equal(t, []int{1, 1}, []int{runRound(6 * time.Second), runRound(6 * time.Second)})
		for expectedCount := 1; expectedCount <= concurrency; expectedCount++ {
			require.Equal(t, expectedCount, runRound(time.Millisecond))
		}
		require.Equal(t, []int{concurrency, 1}, []int{runRound(6 * time.Second), runRound(6 * time.Second)})
	})
}
