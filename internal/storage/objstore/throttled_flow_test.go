package objstore

import (
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

func TestOnlyTheFlowThatTheStoreRefusesIsThrottled(t *testing.T) {
	t.Parallel()
	for limit, isThrottled := range map[rate.Limit]bool{500: true, rate.Inf: false} {
		synctest.Test(t, func(t *testing.T) {
			backend := &throttlingBackend{limiter: rate.NewLimiter(limit, 50), random: rand.New(rand.NewPCG(1, 1))}
			store, flow := NewStore([]Endpoint{{Location: "s3", Backend: backend}}, 1), Flow{Name: "scan", Weight: 1}
			var readers sync.WaitGroup
			defer readers.Wait()
			deadline := time.Now().Add(2 * time.Second)
			for range 192 {
				readers.Go(func() {
					for time.Now().Before(deadline) {
						shared, _ := store.WaitForReadShare(t.Context(), flow)
						_, _ = shared.ReadRange(t.Context(), Object{Name: "packs/a"}, 0, 16)
					}
				})
			}
			time.Sleep(time.Second)
			require.Equal(t, isThrottled, store.IsFlowThrottled(flow))
			require.False(t, store.IsFlowThrottled(Flow{Name: "idle", Weight: 1}))
		})
	}
}
