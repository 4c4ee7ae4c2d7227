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
