package worker

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/platform/overload"
)

// Two overload controllers bound the elastic work of all tenants on a worker, which fair queueing only orders: one the scans that it
// coordinates, and one the bytes that it reads.
//
// Invariant: a permit expires, so a long scan or a stalled read delays other tenants for a bounded time.
const (
	// The scan limit follows the waits of elastic work for CPU slots, reads and transfers. A tenant's scans beyond maxTenantScanPermits
	// need no permit, since they wait behind its own. So scans queue only when many tenants scan at once.
	minScanPermits, maxScanPermits, maxTenantScanPermits = 16, 128, 4
	targetElasticWait                                    = 10 * time.Millisecond
	maxScanQueueTime, scanPermitTimeout                  = 20 * time.Second, 5 * time.Second
	// scanCostTime is the duration of a scan that costs 1.
	scanCostTime = 250 * time.Millisecond

	// The read window follows the time to a read's first byte, which grows once the object store or the network queues.
	minReadWindowPerCPUSlot, maxReadWindowFactor = 3 << 20, 64
	targetReadDelay                              = 20 * time.Millisecond
	readPermitTimeout                            = time.Second
	// The latency of an object store varies by about targetReadDelay, and the mean of minReadSampleCount reads by an eighth of that.
	minReadSampleCount = 64
	// readOverheadBytes is what a request occupies of the window besides its bytes.
	readOverheadBytes = 128 << 10
	// StreamBytesPerSecond is the typical throughput of one read from an object store.
	StreamBytesPerSecond = 85e6
)

func newScanLimiter() *overload.Limiter {
	return overload.NewLimiter(overload.Config{
		MinLimit: minScanPermits, MaxLimit: maxScanPermits, Credit: minScanPermits, TargetDelay: targetElasticWait, MaxWait: maxScanQueueTime,
	})
}

func newReadLimiter(cpuSlotCount int) *overload.Limiter {
	minWindow := float64(minReadWindowPerCPUSlot * max(cpuSlotCount, 2))
	return overload.NewLimiter(overload.Config{
		MinLimit: minWindow, MaxLimit: maxReadWindowFactor * minWindow, Credit: 8 * minWindow, TargetDelay: targetReadDelay, MinSampleCount: minReadSampleCount,
		MaxWait: 365 * 24 * time.Hour, // A refusal would discard the query's work so far, so only query_timeout ends the wait.
	})
}

// ObserveElasticWait reports how long an elastic query waited for a resource of this worker.
func (w *Worker) ObserveElasticWait(wait time.Duration) { w.scanLimiter.ObserveLatency(wait) }

// acquirePermit admits work of the query. The permit ends after timeout or with release, and getActualCost then returns its charge.
func (q *Query) acquirePermit(
	ctx context.Context, limiter *overload.Limiter, cost float64, timeout time.Duration, getActualCost func(elapsed time.Duration) float64,
) (release func(), err error) {
	request := &overload.Request{Tenant: q.tenant.ID, Weight: q.tenant.Limits.Weight, Cost: cost}
	if err := limiter.Acquire(ctx, request); err != nil {
		return nil, err
	}
	start := time.Now()
	endPermit := sync.OnceFunc(func() { limiter.Release(request, getActualCost(time.Since(start))) })
	expiry := time.AfterFunc(timeout, endPermit)
	return func() {
		expiry.Stop()
		endPermit()
	}, nil
}

// AdmitScan waits until this worker may coordinate the query as a scan. Until then the query holds no memory on any worker.
func (q *Query) AdmitScan(ctx context.Context) (release func(), err error) {
	permitCount := &q.state.scanPermitCount
	if permitCount.Load() >= maxTenantScanPermits || failpoint.IsSet("disable/scan-queue") {
		return func() {}, nil
	}
	release, err = q.acquirePermit(ctx, q.worker.scanLimiter, 1, scanPermitTimeout, func(elapsed time.Duration) float64 {
		permitCount.Add(-1)
		return float64(elapsed) / float64(scanCostTime)
	})
	switch {
	case err == nil:
		permitCount.Add(1)
		return release, nil
	case ctx.Err() != nil:
		return nil, ctx.Err()
	}
	failure := apierror.New(apierror.Throttled, CodeScanQueueFull, "the query workers are saturated, and tenant %q scans more than its fair share", q.tenant.ID)
	if refusal, isRefusal := errors.AsType[*overload.RefusalError](err); isRefusal {
		failure.RetryAfter = refusal.RetryAfter
	}
	return nil, failure
}

// admitRead waits until a read of byteCount bytes fits the window. It fails only if ctx ends.
func (q *Query) admitRead(ctx context.Context, byteCount int64) (release func(), err error) {
	if q.isInteractive() || failpoint.IsSet("disable/read-window") {
		return func() {}, nil
	}
	limiter, cost := q.worker.readLimiter, float64(byteCount+readOverheadBytes)
	defer func(start time.Time) { q.worker.ObserveElasticWait(time.Since(start)) }(time.Now())
	return q.acquirePermit(ctx, limiter, cost, readPermitTimeout, func(elapsed time.Duration) float64 {
		// The latency of an object store varies fourfold, so only a full window has enough reads for a mean.
		if limiter.GetState().WaitingCount > 0 {
			limiter.ObserveLatency(max(elapsed-time.Duration(float64(byteCount)/StreamBytesPerSecond*float64(time.Second)), time.Millisecond))
		}
		return cost
	})
}
