package metering

import (
	"context"
	"time"

	"github.com/zorvane/zorvane/internal/platform/apierror"
)

// A list of dashboards can have 13 MB, which the metastore members hold in memory while they send it.
const (
	listingBytesPerSecond = 4 << 20
	listingBurstBytes     = 32 << 20
	// listingQueueTimeout bounds the wait for the tenant's earlier listings.
	listingQueueTimeout = 3 * time.Second
)

// RunListing calls read, which returns the number of bytes that it read from the metastore or the bucket. It runs one such call of the tenant at a
// time, and returns a throttle if the earlier ones exceed the byte rate or take too long.
func (m *Meter) RunListing(ctx context.Context, read func() (int, error)) error {
	ctx, cancel := context.WithTimeout(ctx, listingQueueTimeout)
	defer cancel()
	if m.listingSemaphore.Acquire(ctx, 1) != nil {
		return apierror.New(apierror.Throttled, codeRequestRateExceeded, "tenant %q has too many concurrent listings", m.tenantID)
	}
	defer m.listingSemaphore.Release(1)
	if tokens := m.listingLimiter.Tokens(); tokens < 0 {
		failure := apierror.New(apierror.Throttled, codeRequestRateExceeded, "tenant %q exceeds %d bytes per second of listings", m.tenantID, listingBytesPerSecond)
		failure.RetryAfter = time.Duration(-tokens / listingBytesPerSecond * float64(time.Second))
		return failure
	}
	byteCount, err := read()
	m.listingLimiter.ReserveN(time.Now(), min(byteCount, listingBurstBytes))
	return err
}
