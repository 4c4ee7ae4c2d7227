package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/apierror"
	"github.com/zorvane/zorvane/internal/fairqueue"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestRequestThatWaitedTooLongIsRefusedWithoutDecoding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		job := fairqueue.NewScheduler(1).NewJob("acme", 1)
		slot, err := job.Acquire(t.Context())
		require.NoError(t, err)
		time.AfterFunc(maxDecodeWait+time.Second, slot.Release)
		request := &ingestRequest{tenantSettings: &tenantSettings{owner: &tenant.Tenant{ID: "acme"}, decodeJob: job}}
		_, err = new(Server).decodeInSlot(t.Context(), request, nil, maxSmallBodyBytes, maxSmallBatchBytes)
		require.Equal(t, apierror.Throttled, apierror.From(err).Class)
		require.ErrorContains(t, err, "waited 9s")
	})
}

func TestAppendsAreUrgentOnlyBesideABusyTenantOnABusyMachine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cpuHeadroom := 0.0
		slots := newDecodeSlots(4, func(bool) float64 { return cpuHeadroom }, &congestionMeter{})
		isUrgentAfter := func(delay time.Duration, tenant string) bool {
			time.Sleep(delay)
			slot, err := slots.all.NewJob(tenant, 1).Acquire(t.Context())
			require.NoError(t, err)
			defer slot.Release()
			return slots.needsUrgentAppend(slot)
		}
		require.False(t, isUrgentAfter(0, "other"))
		require.False(t, isUrgentAfter(time.Second, "quiet"), "no tenant is busy")

		slot, err := slots.all.NewJob("busy", 1).Acquire(t.Context())
		require.NoError(t, err)
		slot = slot.RaiseEstimate(0.9 * float64(decodeCredit))
		require.False(t, isUrgentAfter(0, "busy"))
		slot.Release()
		require.True(t, isUrgentAfter(time.Second, "quiet"))

		cpuHeadroom = maxUrgencyHeadroom
		require.False(t, isUrgentAfter(time.Second/2, "quiet"), "the machine is idle")
		cpuHeadroom = 0
		require.True(t, isUrgentAfter(time.Second/2, "quiet"))
		require.False(t, isUrgentAfter(2*time.Second, "quiet"), "the busy tenant has stopped")
	})
}
