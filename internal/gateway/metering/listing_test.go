package metering

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestListingsAreSerializedAndPacedByBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meters := NewMeters(prometheus.NewRegistry())
		meter, other := meters.GetOrCreate(&tenant.Tenant{ID: "acme", Incarnation: 1}), meters.GetOrCreate(&tenant.Tenant{ID: "other", Incarnation: 2})
		readList := func() (int, error) { return 12 << 20, nil }
		require.NoError(t, meter.RunListing(t.Context(), func() (int, error) {
			require.ErrorContains(t, meter.RunListing(t.Context(), readList), "concurrent listings")
			require.NoError(t, other.RunListing(t.Context(), readList))
			return readList()
		}))
		for range 2 {
			require.NoError(t, meter.RunListing(t.Context(), readList))
		}
		err := meter.RunListing(t.Context(), readList)
		require.ErrorContains(t, err, "bytes per second")
		require.Equal(t, time.Second, apierror.From(err).RetryAfter)
		time.Sleep(time.Second)
		require.NoError(t, meter.RunListing(t.Context(), readList))
	})
}
