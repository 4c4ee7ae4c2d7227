package coordinator

import (
	"context"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/catalog"
	"github.com/zorvane/zorvane/internal/failpoint"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/worker"
)

const (
	// recentPlanBytes holds 65,000 plans.
	recentPlanBytes = 16 << 20
	// maxRefreshStateBytes bounds the merged state of a plan whose partial results are likely to stay cached.
	maxRefreshStateBytes = 1 << 20
	// A tenant has at most maxBackgroundScans running. backgroundTimeout includes the wait for that, and is the least time for
	// which a catalog knows a replacement.
	maxBackgroundScans = 2
	backgroundTimeout  = 45 * time.Second
	// A plan is prefetched if it meets minPrefetchRows new rows after an interval within these bounds.
	minPrefetchRows                          = 100_000
	minPrefetchInterval, maxPrefetchInterval = 4 * time.Second, 65 * time.Second
)

// prefetchFractions are the times of the prefetches, as fractions of the last interval between refreshes.
var prefetchFractions = []float64{0.3, 0.6, 0.9}

// planHistory exists for a plan that its tenant has run, over any time range, with a small result. The next query of that plan is a
// refresh, like that of a dashboard's panel, and is answered mostly from the workers' result caches.
//
// For a large tenant, two kinds of background scan fill those caches while no client waits. A prefetch scans new files before the
// next refresh. A warm-up scans compacted files, in place of which a refresh has used the cached results of their inputs.
//
// Invariant: a history affects only cost. A refresh reads exactly the rows of its snapshot.
type planHistory struct {
	mutex sync.Mutex // guards the fields below
	// The last refresh had refreshSnapshot and ended at refreshedAt.
	refreshSnapshot int64
	refreshedAt     time.Time
	// The writers' files up to scannedSnapshot have been scanned. Compacted files up to warmSnapshot have, or need no warm-up.
	scannedSnapshot, warmSnapshot int64
	isWarming, isPrefetching      bool
}

// findHistory returns nil unless the query is a refresh.
func (e *execution) findHistory() *planHistory {
	if e.request.NoCache {
		return nil
	}
	history, _ := e.coordinator.recentPlans.Get(e.request.Tenant.Ref(), e.planKey)
	return history
}

// countNewRows returns the rows that writers have committed since the last refresh, or about as many.
func (h *planHistory) countNewRows(files []catalog.File) (rowCount int64) {
	if h == nil {
		return 0
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for index := range files {
		if files[index].NewestRevision > h.refreshSnapshot {
			rowCount += files[index].RowCount
		}
	}
	return rowCount
}

// recordPlan updates the plan's history, and starts the background scans that are due. REQUIRES: all partial results are merged.
func (e *execution) recordPlan(history *planHistory, snapshot, newRowCount int64) {
	plans, owner := e.coordinator.recentPlans, e.request.Tenant
	switch isSmall := e.executor.GetMemorySize() <= maxRefreshStateBytes; {
	case e.request.NoCache || e.request.class != worker.ClassClient:
	case history == nil && isSmall:
		history = &planHistory{refreshSnapshot: snapshot, refreshedAt: time.Now(), scannedSnapshot: snapshot, warmSnapshot: snapshot}
		plans.Put(owner.Ref(), owner.Limits.Weight, e.planKey, history, 0)
	case history == nil:
	case isSmall:
		e.recordRefresh(history, snapshot, newRowCount)
	default:
		plans.RemoveMatching(owner.Ref(), func(key plan.CacheKey) bool { return key == e.planKey })
	}
}

func (e *execution) recordRefresh(h *planHistory, snapshot, newRowCount int64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	interval := time.Since(h.refreshedAt)
	h.refreshSnapshot, h.refreshedAt, h.scannedSnapshot = snapshot, time.Now(), max(h.scannedSnapshot, snapshot)
	switch {
	case h.isWarming:
	case len(e.substitutedFiles) > 0:
		h.isWarming = true
		go e.newBackgroundScans(h, worker.ClassWarmup).runWarmup(e.plan, &catalog.Listing{Snapshot: snapshot, Files: e.substitutedFiles})
	default:
		h.warmSnapshot = max(h.warmSnapshot, snapshot)
	}
	if !h.isPrefetching && newRowCount >= minPrefetchRows && e.plan.Shape == plan.Groups &&
		interval >= minPrefetchInterval && interval <= maxPrefetchInterval && !failpoint.IsSet("disable/prefetch") {
		h.isPrefetching = true
		go e.newBackgroundScans(h, worker.ClassPrefetch).runPrefetches(interval)
	}
}

// backgroundScans runs a plan only to fill the result caches. After a failure, the next refresh scans the files itself.
type backgroundScans struct {
	coordinator *Coordinator
	tenant      *tenantState
	history     *planHistory
	request     Request
}

func (e *execution) newBackgroundScans(history *planHistory, class worker.Class) *backgroundScans {
	scans := &backgroundScans{coordinator: e.coordinator, tenant: e.tenant, history: history, request: *e.request}
	scans.request.class, scans.request.IsPaired = class, false
	return scans
}

func (b *backgroundScans) runScan(timeout time.Duration, scan func(context.Context) (*Response, error)) (response *Response, err error) {
	defer func() { b.coordinator.metrics.recordBackgroundScan(b.request.class.String(), err) }()
	ctx, cancel := context.WithTimeout(context.Background(), min(timeout, time.Duration(b.request.Tenant.Limits.QueryTimeout)))
	defer cancel()
	if err := b.tenant.backgroundScans.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer b.tenant.backgroundScans.Release(1)
	return scan(ctx)
}

func (b *backgroundScans) runWarmup(compiled *plan.Plan, listing *catalog.Listing) {
	run := execution{coordinator: b.coordinator, request: &b.request, plan: compiled, tenant: b.tenant}
	_, _ = b.runScan(backgroundTimeout, func(ctx context.Context) (*Response, error) { return run.execute(ctx, listing) })
	h := b.history
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.warmSnapshot, h.isWarming = max(h.warmSnapshot, listing.Snapshot), false
}

// runPrefetches scans the writers' new files, and ends before the next refresh is expected.
func (b *backgroundScans) runPrefetches(interval time.Duration) {
	h, start := b.history, time.Now()
	// The next refresh will end later.
	b.request.Query.End, b.request.Query.Now = nil, b.request.Query.Now+int64(interval)
	for _, fraction := range prefetchFractions {
		time.Sleep(time.Duration(fraction*float64(interval)) - time.Since(start))
		h.mutex.Lock()
		b.request.AfterSnapshot = h.scannedSnapshot
		h.mutex.Unlock()
		response, err := b.runScan(interval-interval/50-time.Since(start), func(ctx context.Context) (*Response, error) {
			return b.coordinator.runQuery(ctx, &b.request, b.tenant)
		})
		if err != nil {
			break
		}
		h.mutex.Lock()
		h.scannedSnapshot = max(h.scannedSnapshot, response.Snapshot)
		h.mutex.Unlock()
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isPrefetching = false
}
