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

// Two limits bound the elastic work of all tenants on a worker, which fair queueing only orders: one the scans that it
// coordinates, and the readWindow the bytes that it reads.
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
)

func newScanLimiter() *overload.Limiter {
	return overload.NewLimiter(overload.Config{
		MinLimit: minScanPermits, MaxLimit: maxScanPermits, Credit: minScanPermits, TargetDelay: targetElasticWait, MaxWait: maxScanQueueTime,
	})
}

// ObserveElasticWait reports how long an elastic query waited for a resource of this worker.
func (w *Worker) ObserveElasticWait(wait time.Duration) { w.scanLimiter.ObserveLatency(wait) }

// acquirePermit admits work of the query. The permit ends after timeout or with release, and getActualCost then returns its charge.
func (q *Query) acquirePermit(
	ctx context.Context, limiter *overload.Limiter, request *overload.Request, timeout time.Duration, getActualCost func(elapsed time.Duration) float64,
) (release func(), err error) {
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
	request := &overload.Request{Tenant: q.tenant.ID, Weight: q.tenant.Limits.Weight, Cost: 1}
	release, err = q.acquirePermit(ctx, q.worker.scanLimiter, request, scanPermitTimeout, func(elapsed time.Duration) float64 {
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
