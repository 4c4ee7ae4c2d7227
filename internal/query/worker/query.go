package worker

import (
	"context"
	"runtime/debug"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/fairqueue"
	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/tenant"
)

// Stable codes of the errors that a worker reports.
const (
	CodeMemoryExhausted = "query_memory_exhausted"
	CodeScanQueueFull   = "query_scan_queue_full"
	CodeCorruptFile     = "corrupt_file"
	// CodeFileNotFound means that the task's snapshot is so old that a file was deleted, or that the file is lost.
	CodeFileNotFound     = "file_not_found"
	CodeStoreUnavailable = "object_store_unavailable"
	CodePanic            = "query_failed"
)

// Query is the share of one query in one worker's resources. All tasks of the query on this worker,
// and its coordinator if that is this worker, use the same Query.
type Query struct {
	worker *Worker
	id     string
	tenant tenant.Tenant
	state  *tenantState

	interactiveJobs, shortJobs, elasticJobs classJobs

	rank   *queryRank
	memory queryMemory
	plans  sharedPlans
	// isRefresh is set once the query is known to be a refresh, and isSliced once it is known to update slices.
	isRefresh, isSliced atomic.Bool
	// parallelScans keeps the estimated bytes of the scans in progress within the memory limit.
	parallelScans *semaphore.Weighted
	// startedRowGroups holds the fileTurn of each large file in progress.
	startedRowGroups *semaphore.Weighted
	// deletionMutex serializes the loading of predicates.
	deletionMutex sync.Mutex
	// These count what the query has added to the caches.
	cachedRangeBytes                                      atomic.Int64
	probedRowGroupCount, readAheadBytes, cachedBlockBytes atomic.Int64
	referenceCount                                        int
}

// OpenQuery returns the query with the given ID from NewQueryID, and creates it if it is not open. The caller must call Close.
func (w *Worker) OpenQuery(owner tenant.Tenant, id string) *Query {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	state := w.tenants[owner.Ref()]
	if state == nil {
		state = &tenantState{
			queries:   map[string]*Query{},
			memory:    tenantMemory{queries: map[*queryMemory]struct{}{}},
			refreshes: newScanResources(maxTenantScans),
			fills:     newScanResources(w.config.countTenantScans()),
			others:    newScanResources(w.config.countTenantScans()),
			reads:     newTenantReadSlots(),
		}
		state.fills.activeReads = state.others.activeReads // A new dashboard's first panel can be an ordinary scan.
		w.tenants[owner.Ref()] = state
	}
	query := state.queries[id]
	if query == nil {
		memoryLimit := min(owner.Limits.QueryMemoryBytes, w.memory.computeSharedCapacity())
		rank := newQueryRank(w.config.CPUSlots)
		query = &Query{
			worker:           w,
			id:               id,
			tenant:           owner,
			state:            state,
			rank:             rank,
			memory:           queryMemory{pool: w.memory, tenant: &state.memory, limit: memoryLimit, weight: owner.Limits.Weight, startKey: getStartKey(id)},
			startedRowGroups: semaphore.NewWeighted(int64(w.config.countTenantScans() + maxFileScans)),
			parallelScans:    semaphore.NewWeighted(max(memoryLimit, scanMemoryBytes)),
		}
		query.createJobs()
		query.memory.preemption, query.memory.preempt = context.WithCancel(context.Background())
		state.queries[id] = query
	}
	query.referenceCount++
	return query
}

// Close ends one use of the query.
func (q *Query) Close() {
	w := q.worker
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if q.referenceCount--; q.referenceCount > 0 {
		return
	}
	q.memory.releaseAll()
	delete(q.state.queries, q.id)
	if len(q.state.queries) == 0 {
		delete(w.tenants, q.tenant.Ref())
	}
}

// SetPriority gives the query its position among the tenant's queries. The parameters are as in a Task.
func (q *Query) SetPriority(dueTime int64, isRefresh bool) {
	if isRefresh {
		q.isRefresh.Store(true)
	}
	q.rank.setDueTime(dueTime, q.isRefresh.Load())
}

func (q *Query) isFill() bool { return q.isSliced.Load() && !q.isRefresh.Load() }

func (q *Query) getScanResources() *scanResources {
	switch {
	case q.isRefresh.Load():
		return q.state.refreshes
	case q.isFill():
		return q.state.fills
	}
	return q.state.others
}

// newScanJob returns a job of the scheduler of the tenant's scans in progress.
func (q *Query) newScanJob() *fairqueue.Job {
	return q.getScanResources().scans.NewRankedJob(q.tenant.ID, 1, &q.rank.value)
}

// Budget returns the query's memory budget on this worker, for what cannot be repeated as a scan can.
func (q *Query) Budget() vector.Budget { return mergeBudget{&q.memory} }

// GetScanBudget returns the part of the query's memory that Budget leaves to scans and their results.
func (q *Query) GetScanBudget() vector.Budget { return &q.memory }

// GetMemoryLimit returns the bytes that the query may use on this worker.
func (q *Query) GetMemoryLimit() int64 { return q.memory.limit }

// admitToCache reports whether the query may add size more bytes to a cache. One query fills at most
// limit bytes, so a long scan neither displaces recent entries nor spends time on copies.
func admitToCache(addedBytes *atomic.Int64, size, limit int64) bool {
	return addedBytes.Add(size) <= limit
}

// RecoverPanic turns a panic into the error of this query. Defer it in every goroutine that works for the query.
func (q *Query) RecoverPanic(err *error) {
	if value := recover(); value != nil {
		q.worker.metrics.panics.Inc()
		q.worker.logger.Error("query panicked", "tenant", q.tenant.ID, "query", q.id, "panic", value, "stack", string(debug.Stack()))
		*err = apierror.New(apierror.Internal, CodePanic, "query %s failed with an internal error; the query worker's log has the details", q.id)
	}
}
