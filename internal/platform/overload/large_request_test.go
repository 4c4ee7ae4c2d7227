package overload

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func newSlotConfig(slotCount int) Config {
	return Config{MinLimit: 1000, MaxLimit: 1000, SlotCount: slotCount, Credit: 16, MinQueueCost: 1000, TargetDelay: time.Second, MaxWait: 2 * time.Second}
}

func submitRequest(t *testing.T, controller *Controller, tenant string, cost float64, expected Decision) *Request {
	t.Helper()
	request := &Request{Tenant: tenant, Cost: cost}
	decision, _ := controller.Submit(0, request)
	require.Equal(t, expected, decision, tenant)
	return request
}

func TestRefundPutsNoTenantBeforeAQuietOne(t *testing.T) {
	var granted []string
	controller := NewController(newSlotConfig(2), func(r *Request) { granted = append(granted, r.Tenant) })
	overestimated := submitRequest(t, controller, "heavy", 100, Granted)
	submitRequest(t, controller, "heavy", 1, Granted) // The queue's virtual time now includes the estimate.
	submitRequest(t, controller, "heavy", 1, Queued)
	controller.ReleaseSlot(0, overestimated)
	submitRequest(t, controller, "heavy", 1, Queued)
	controller.Release(0, overestimated, 1)
	quiet := submitRequest(t, controller, "quiet", 1, Queued)
	require.Equal(t, []string{"heavy"}, granted)
	require.Same(t, quiet.flow, controller.queue.GetFirst())
}

func TestRefundRestoresTheCreditOfAQuietTenant(t *testing.T) {
	controller := NewController(newSlotConfig(1), nil)
	request := submitRequest(t, controller, "quiet", 100, Granted)
	controller.Release(0, request, 2)
	require.InDelta(t, 14./16, controller.queue.GetCreditFraction(request.flow), 1e-9)
}

func TestPreemptibleRequestCountsAsASlotOnlyForItsTenant(t *testing.T) {
	controller := NewController(newSlotConfig(2), func(*Request) {})
	large := submitRequest(t, controller, "heavy", 100, Granted)
	controller.MarkPreemptible(0, large)
	submitRequest(t, controller, "heavy", 1, Granted)
	queued := submitRequest(t, controller, "heavy", 1, Queued)
	controller.Release(0, submitRequest(t, controller, "quiet", 1, Granted), 1)
	require.Equal(t, waiting, queued.stage)
	controller.ReleaseSlot(0, large)
	require.Equal(t, computing, queued.stage)
}

func TestYieldBlocksWhileAnotherTenantWaitsForASlot(t *testing.T) {
	const holdTime = 100 * time.Millisecond
	for name, test := range map[string]struct {
		largeCost                 float64
		waitingTenant             string
		waitingCount              int
		waitTimeout, expectedWait time.Duration
	}{
		"until the last grant": {100, "quiet", 3, time.Hour, 3 * holdTime},
		"until a cancellation": {100, "quiet", 3, holdTime / 2, holdTime / 2},
		"for half of MaxWait":  {100, "quiet", 15, time.Hour, time.Second},
		"not for its tenant":   {100, "large", 3, time.Hour, 0},
		"not with credit":      {10, "quiet", 3, time.Hour, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				limiter, large := NewLimiter(newSlotConfig(1)), &Request{Tenant: "large", Cost: test.largeCost}
				require.NoError(t, limiter.Acquire(t.Context(), large))
				limiter.MarkPreemptible(large)
				ctx, cancel := context.WithTimeout(t.Context(), test.waitTimeout)
				defer cancel()
				for range 1 + test.waitingCount {
					go func() {
						if request := (&Request{Tenant: test.waitingTenant, Cost: 1}); limiter.Acquire(ctx, request) == nil {
							time.Sleep(holdTime)
							limiter.Release(request, 1)
						}
					}()
				}
				synctest.Wait()
				start := time.Now()
				limiter.Yield(large)
				limiter.Yield(large)
				assert.Equal(t, test.expectedWait, time.Since(start))
				limiter.Release(large, test.largeCost)
				time.Sleep(time.Minute)
				assert.Equal(t, State{Limit: 1000}, limiter.GetState())
			})
		})
	}
}
