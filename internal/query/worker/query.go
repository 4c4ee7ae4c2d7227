package worker

import (
	"context"
	"runtime/debug"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/zorvane/zorvane/internal/apierror"
	"github.com/zorvane/zorvane/internal/fairqueue"
	"github.com/zorvane/zorvane/internal/query/exec"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/tenant"
)

// Stable codes of the errors that a worker reports.
const (
	CodeMemoryLimit     = "query_memory_limit"
	CodeMemoryExhausted = "query_memory_exhausted"
	CodeCorruptFile     = "corrupt_file"
	// CodeFileNotFound means that the task's snapshot is so old that a file was deleted, or that the file is lost.
	CodeFileNotFound     = "file_not_found"
	CodeStoreUnavailable = "object_store_unavailable"
	CodePanic            = "query_failed"
)

// Class says why a query runs. Each class of a tenant has its own CPU account, so that the queries that no client waits for do
// not use up the credit of those that one does.
type Class uint8

const (
	// ClassClient is a query that a client waits for.
	ClassClient Class = iota
	// ClassWarmup fills the result caches from compacted files.
	ClassWarmup
	// ClassPrefetch fills them from new files. It is a steady load, and is scheduled like a refresh. If it were paced, the next
	// refresh would have to do its work, with no usual share for that.
	ClassPrefetch
)

// String returns the name of the class in metrics.
func (c Class) String() string {
	switch c {
	case ClassWarmup:
		return "warmup"
	case ClassPrefetch:
		return "prefetch"
	default:
		return "client"
	}
}

func (c Class) getCPUAccount(tenantID string) string {
	if c == ClassClient {
		return tenantID
	}
	return tenantID + "/" + c.String()
}

// Query is the share of one query in one worker's resources. All tasks of the query on this worker,
// and its coordinator if that is this worker, use the same Query.
type Query struct {
	worker *Worker
	id     string
	class  Class
	tenant tenant.Tenant
	state  *tenantState

	cpuJob, readJob, tenantReadJob *fairqueue.Job
	rank                           *queryRank
	memory                         queryMemory
	// isRefresh is set once the query is known to be a client's refresh.
	isRefresh atomic.Bool
	// parallelScans keeps the estimated bytes of the scans in progress within the memory limit.
	parallelScans *semaphore.Weighted
	// These count what the query has added to the caches.
	cachedRangeBytes, cachedPartialBytes, cachedRowGroupBytes atomic.Int64
	probedRowGroupCount                                       atomic.Int64
	referenceCount                                            int
}

// isSteady reports whether the query is a refresh or a prefetch.
func (q *Query) isSteady() bool { return q.isRefresh.Load() || q.class == ClassPrefetch }

// OpenQuery returns the query with the given ID, and creates it with class if it is not open. The caller must call Close.
func (w *Worker) OpenQuery(owner tenant.Tenant, id string, class Class) *Query {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	state := w.tenants[owner.Ref()]
	if state == nil {
		state = &tenantState{
			queries:   map[string]*Query{},
			refreshes: newScanResources(maxTenantScans),
			others:    newScanResources(min(max(scansPerCPUSlot*w.config.CPUSlots, minTenantScans), maxTenantScans)),
			reads:     fairqueue.NewScheduler(maxTenantReads),
		}
		w.tenants[owner.Ref()] = state
	}
	query := state.queries[id]
	if query == nil {
		memoryLimit := min(owner.Limits.QueryMemoryBytes, w.memory.computeSharedCapacity())
		rank := newQueryRank(w.config.CPUSlots, func() { query.shortenCredit() })
		query = &Query{
			worker:        w,
			id:            id,
			class:         class,
			tenant:        owner,
			state:         state,
			cpuJob:        w.cpu.NewRankedJob(class.getCPUAccount(owner.ID), owner.Limits.Weight, &rank.value),
			readJob:       w.reads.NewRankedJob(owner.ID, owner.Limits.Weight, &rank.value),
			tenantReadJob: state.reads.NewRankedJob(owner.ID, 1, &rank.value),
			rank:          rank,
			memory:        queryMemory{pool: w.memory, tenant: &state.memory, limit: memoryLimit},
			parallelScans: semaphore.NewWeighted(max(memoryLimit, scanMemoryBytes)),
		}
		if class == ClassClient {
			query.cpuJob.SetOccasional(true)
		} else {
			query.shortenCredit()
		}
		state.queries[id] = query
	}
	query.referenceCount++
	return query
}

// shortenCredit is for a query that may go on for long. A short one must not call it: its tenant would have no credit left for
// its dashboards, and would not regain any while they wait for the pacer.
func (q *Query) shortenCredit() {
	if !q.isSteady() {
		q.cpuJob.SetCreditFactor(float64(cpuCredit) / float64(min(scanCreditPerSlot*time.Duration(q.worker.config.CPUSlots), maxScanCredit)))
	}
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
	if isRefresh && q.class == ClassClient && !q.isRefresh.Swap(true) {
		q.cpuJob.SetOccasional(false)
	}
	q.rank.setDueTime(dueTime, q.isRefresh.Load())
}

func (q *Query) getScanResources() *scanResources {
	if q.isRefresh.Load() {
		return q.state.refreshes
	}
	return q.state.others
}

// newScanJob returns a job of the scheduler of the tenant's scans in progress.
func (q *Query) newScanJob() *fairqueue.Job {
	return q.getScanResources().scans.NewRankedJob(q.tenant.ID, 1, &q.rank.value)
}

// Compile compiles the query with a CPU slot, since a large statement is as costly as a scan.
func (q *Query) Compile(ctx context.Context, request plan.Request) (compiled *plan.Plan, err error) {
	err = q.NewThread().Run(ctx, func() (err error) {
		compiled, err = plan.Compile(request)
		return err
	})
	return compiled, err
}

// chargeRead charges the CPU time of an object read. A steady query is exempt: its few reads cost more than its slices, and the credit
// that a tenant regains follows its slices alone.
func (q *Query) chargeRead(ctx context.Context, byteCount int64) error {
	if q.isSteady() {
		return nil
	}
	return q.cpuJob.Charge(ctx, readCPUTime+readCPUTimePerMiB*time.Duration(byteCount)>>20)
}

// ChargeListing charges a tenant without credit the CPU time that a query over fileCount files takes outside of any slot. For a small query
// that is twenty times its slices, which alone would let a flood of them use as many times the paced rate.
func (q *Query) ChargeListing(ctx context.Context, fileCount int) error {
	if q.cpuJob.HasCredit() {
		return nil
	}
	return q.cpuJob.Charge(ctx, queryCPUTime+listingCPUTimePerFile*time.Duration(fileCount))
}

// Budget returns the query's memory budget on this worker.
func (q *Query) Budget() exec.Budget { return &q.memory }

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
