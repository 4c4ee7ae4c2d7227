package coordinator

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryclient"
)

const (
	// recentPlanBytes holds 65,000 plans.
	recentPlanBytes = 16 << 20
	// maxRefreshStateBytes bounds the merged state of a plan whose partial results are likely to stay cached.
	maxRefreshStateBytes = 1 << 20
	// A tenant has at most maxBackgroundScans running. backgroundTimeout includes the wait for that, and is the least time for
	// which a catalog retains a replacement.
	maxBackgroundScans = 2
	backgroundTimeout  = 45 * time.Second
	// A plan is prefetched if it meets minPrefetchRows new rows after an interval within these bounds.
	minPrefetchRows                          = 100_000
	minPrefetchInterval, maxPrefetchInterval = 4 * time.Second, 65 * time.Second
)

// prefetchFractions are the times of the prefetches, as fractions of the last interval between refreshes.
var prefetchFractions = []float64{0.3, 0.6, 0.9}

// recentPlan exists from the start of a plan's first query, so also if that query times out.
//
// Invariant: all later queries and background scans of the plan send a file to the same worker, so each finds what the others cached.
type recentPlan struct {
	// history is nil until a query has succeeded with a small result.
	history atomic.Pointer[planHistory]
	// hasLargeResult is that of the last query that succeeded. The partial results of such a plan are unlikely to stay cached.
	hasLargeResult    atomic.Bool
	spreadsSmallFiles atomic.Bool
}

// updateSpreading reports whether any query of the plan so far had many small files. r may be nil.
func (r *recentPlan) updateSpreading(hasManySmallFiles bool) bool {
	if r == nil {
		return hasManySmallFiles
	}
	r.spreadsSmallFiles.CompareAndSwap(false, hasManySmallFiles)
	return r.spreadsSmallFiles.Load()
}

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

// registerPlan sets e.recent and e.isRepeated. It returns nil unless the query is a refresh.
func (e *execution) registerPlan() *planHistory {
	if e.request.NoCache {
		return nil
	}
	plans, owner := e.coordinator.recentPlans, e.request.Tenant
	recent, exists := plans.Get(owner.Ref(), e.planKey)
	if !exists {
		recent = &recentPlan{}
		plans.Put(owner.Ref(), owner.Limits.Weight, e.planKey, recent, 0)
	}
	e.recent, e.isRepeated = recent, exists && !recent.hasLargeResult.Load()
	return recent.history.Load()
}

// countNewRows returns the rows that writers have committed since the last refresh, or about as many.
func (h *planHistory) countNewRows(files []catalogclient.File) (rowCount int64) {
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
	if e.recent == nil || e.request.Class != queryclient.ClassClient {
		return
	}
	isLarge := e.executor.GetMemorySize() > maxRefreshStateBytes
	switch e.recent.hasLargeResult.Store(isLarge); {
	case isLarge:
		e.recent.history.Store(nil)
	case history == nil:
		e.recent.history.CompareAndSwap(nil, &planHistory{refreshSnapshot: snapshot, refreshedAt: time.Now(), scannedSnapshot: snapshot, warmSnapshot: snapshot})
	default:
		e.recordRefresh(history, snapshot, newRowCount)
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
		go e.newBackgroundScans(h, queryclient.ClassWarmup).runWarmup(e.plan, &catalogclient.Listing{Snapshot: snapshot, Files: e.substitutedFiles})
	default:
		h.warmSnapshot = max(h.warmSnapshot, snapshot)
	}
	if !h.isPrefetching && newRowCount >= minPrefetchRows && e.plan.Shape == plan.Groups &&
		interval >= minPrefetchInterval && interval <= maxPrefetchInterval && !failpoint.IsSet("disable/prefetch") {
		h.isPrefetching = true
		go e.newBackgroundScans(h, queryclient.ClassPrefetch).runPrefetches(interval)
	}
}

// backgroundScans runs a plan only to fill the result caches. After a failure, the next refresh scans the files itself.
type backgroundScans struct {
	coordinator *Coordinator
	tenant      *tenantState
	history     *planHistory
	request     queryclient.Request
}

func (e *execution) newBackgroundScans(history *planHistory, class queryclient.Class) *backgroundScans {
	scans := &backgroundScans{coordinator: e.coordinator, tenant: e.tenant, history: history, request: *e.request}
	scans.request.Class, scans.request.IsPaired = class, false
	return scans
}

func (b *backgroundScans) runScan(timeout time.Duration, scan func(context.Context) (*queryclient.Response, error)) (response *queryclient.Response, err error) {
	defer func() { b.coordinator.metrics.recordBackgroundScan(b.request.Class.String(), err) }()
	ctx, cancel := context.WithTimeout(context.Background(), min(timeout, time.Duration(b.request.Tenant.Limits.QueryTimeout)))
	defer cancel()
	if err := b.tenant.backgroundScans.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer b.tenant.backgroundScans.Release(1)
	return scan(ctx)
}

func (b *backgroundScans) runWarmup(compiled *plan.Plan, listing *catalogclient.Listing) {
	run := execution{coordinator: b.coordinator, request: &b.request, plan: compiled, tenant: b.tenant}
	_, _ = b.runScan(backgroundTimeout, func(ctx context.Context) (*queryclient.Response, error) { return run.execute(ctx, listing) })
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
		response, err := b.runScan(interval-interval/50-time.Since(start), func(ctx context.Context) (*queryclient.Response, error) {
			return b.coordinator.runQuery(ctx, &b.request, b.tenant, nil)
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
