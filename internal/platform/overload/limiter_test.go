package overload

import (
	"context"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEachEndOfAWaitLeavesNothingHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := NewLimiter(Config{MinLimit: 1, MaxLimit: 1, TargetDelay: time.Second, MaxWait: time.Second})
		newRequest := func(tenant string) *Request { return &Request{Tenant: tenant, Cost: 1} }
		held, other := newRequest("a"), newRequest("b")
		require.NoError(t, limiter.Acquire(t.Context(), held))
		require.ErrorIs(t, limiter.Acquire(t.Context(), newRequest("a")), ErrStalled)

		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		require.ErrorIs(t, limiter.Acquire(ctx, newRequest("a")), context.DeadlineExceeded)

		timedOut := make(chan error)
		for range 2 { // A tenant's oldest request does not fill the queue.
			go func() { timedOut <- limiter.Acquire(t.Context(), newRequest("a")) }()
			synctest.Wait()
		}
		var refusal *RefusalError
		require.ErrorAs(t, limiter.CheckTenant("a"), &refusal)
		require.ErrorAs(t, limiter.Acquire(t.Context(), newRequest("a")), &refusal)
		require.Equal(t, 2*time.Second, refusal.RetryAfter)
		require.NoError(t, limiter.CheckTenant("b"))
		waitingCount, fairShare := limiter.GetBacklog("a")
		require.Equal(t, 2, waitingCount)
		require.InDelta(t, 1, fairShare, 1e-9)

		go func() { assert.NoError(t, limiter.Acquire(t.Context(), other)) }()
		synctest.Wait()
		limiter.Release(held, 1)
		require.ErrorAs(t, <-timedOut, &refusal, "the tenant that was served less goes first")
		require.ErrorAs(t, <-timedOut, &refusal)
		limiter.Release(other, 1)
		require.Equal(t, State{Limit: 1}, limiter.GetState())
	})
}

func TestFullQueueRefusesTheNewestRequestOfTheBacklogThatFinishesLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := NewLimiter(Config{MinLimit: 1, MaxLimit: 1, MinQueueCost: 4, TargetDelay: time.Second, MaxWait: time.Second})
		results := make([]error, 9)
		for index, weight := range []float64{1, 1, 1, 1, 2, 2, 2, 2, 3} {
			go func() {
				results[index] = limiter.Acquire(t.Context(), &Request{Tenant: strconv.Itoa(int(weight)), Weight: weight, Cost: 1})
			}()
			synctest.Wait()
		}
		require.Equal(t, []error{3: &RefusalError{time.Second}, 8: nil}, results)
		require.Equal(t, 7, limiter.GetState().WaitingCount)
	})
}

func TestFullQueueKeepsTheLongerBacklogOfATenantWithCredit(t *testing.T) {
	var refused []string
	controller := NewController(Config{MinLimit: 1, MaxLimit: 1, SlotCount: 1, Credit: 10, MinQueueCost: 4, TargetDelay: time.Second, MaxWait: time.Second},
		func(r *Request) { refused = append(refused, r.Tenant) })
	submitRequests := func(tenant string, count int) {
		for range count {
			decision, _ := controller.Submit(0, &Request{Tenant: tenant, Cost: 1})
			require.Equal(t, Queued, decision, tenant)
		}
	}
	controller.Submit(0, &Request{Tenant: "heavy", Cost: 10})
	submitRequests("heavy", 3)
	submitRequests("burst", 6)
	require.Equal(t, []string{"heavy", "heavy"}, refused)
}

// BenchmarkGrant measures one release, grant and arrival while every tenant waits.
func BenchmarkGrant(b *testing.B) {
	for _, tenantCount := range []int{100, 10_000, 1_000_000} {
		b.Run(strconv.Itoa(tenantCount), func(b *testing.B) {
			held := &Request{Cost: 1}
			controller := NewController(Config{MinLimit: 1, MaxLimit: 1, TargetDelay: time.Second, MaxWait: time.Second}, func(r *Request) { held = r })
			controller.Submit(0, held)
			for index := range tenantCount {
				controller.Submit(0, &Request{Tenant: strconv.Itoa(index), Cost: 1})
			}
			for b.Loop() {
				released := held
				controller.Release(0, released, 1)
				*released = Request{Tenant: released.Tenant, Cost: 1}
				controller.Submit(0, released)
			}
		})
	}
}
