// Package coordinator runs a query from SQL text to rendered rows: it admits the query under the
// tenant's limits, lists the files of one snapshot, sends tasks to the tenant's shard of workers and
// merges their results, or has the workers merge large groups by partition.
//
// Every query worker is a coordinator. Gateways send all queries of a tenant to the first healthy
// worker of its shard, so the tenant's limits need no shared counter.
package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/query/coordinator/timeslice"
	"github.com/zorvane/zorvane/internal/query/exec"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/query/querycost"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/query/routing"
	"github.com/zorvane/zorvane/internal/query/worker"
	"github.com/zorvane/zorvane/internal/query/worker/indexsearch"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tenant/cache"
)

// Stable codes of the errors that a coordinator reports.
const (
	CodeConcurrencyLimit = "query_concurrency_limit"
	CodeTailExpired      = "tail_position_expired"
)

// maxSnapshots is the number of snapshots on which a query is tried when its files are deleted.
const maxSnapshots = 3

// maxLostWorkers is the number of times that a query starts again without a worker that held some of its groups.
const maxLostWorkers = 8

// Catalog lists the files of a snapshot.
type Catalog interface {
	ListFiles(ctx context.Context, request catalogclient.ListRequest) (*catalogclient.Listing, error)
	timeslice.Catalog
	PinCommits(ctx context.Context, pin catalogclient.Pin)
	ReportLostIndex(ctx context.Context, lost catalogclient.LostIndex) error
	WaitForIngest(ctx context.Context, owner tenant.Ref) (snapshot int64, err error)
}

// Dependencies are the collaborators of a coordinator.
type Dependencies struct {
	// Name is this node's name among the router's nodes, URL that of its internal listener, and Worker its worker.
	Name, URL string
	Worker    *worker.Worker
	Catalog   Catalog
	Router    *routing.Router
	Peers     Peers
	// MergeLimits is the zero value except in tests.
	MergeLimits MergeLimits
	// UsesCheckpoints reports whether the cluster's version has checkpoints of slices. Unless it is nil, the caller must call KeepCheckpoints.
	UsesCheckpoints func() bool
	Metrics         prometheus.Registerer
}

// Coordinator runs queries. It is safe for concurrent use.
type Coordinator struct {
	dependencies Dependencies
	tenants      tenantStates
	running      runningQueries
	history      queryHistory
	slices       *timeslice.Store
	placements   placementCache
	indexes      *indexsearch.Searcher
	tails        sharedTails
	costs        *querycost.Accumulator
	metrics      *metrics
}

// New returns a coordinator.
func New(dependencies Dependencies) *Coordinator {
	dependencies.MergeLimits = cmp.Or(dependencies.MergeLimits, defaultMergeLimits)
	spillDirectory, spillBytes := dependencies.Worker.GetSpillConfig()
	return &Coordinator{
		dependencies: dependencies,
		running:      runningQueries{queries: map[tenant.Ref]map[*runningQuery]struct{}{}},
		history:      newQueryHistory(),
		slices: timeslice.NewStore(dependencies.Worker.GetSliceCapacity(), timeslice.Dependencies{
			Worker: dependencies.Worker, Catalog: dependencies.Catalog, Objects: dependencies.Worker.GetStore(), UsesCheckpoints: dependencies.UsesCheckpoints,
			SpillDirectory: spillDirectory, SpillBytes: spillBytes, EngineVersion: string(taskProcedure), Logger: dependencies.Worker.GetLogger(), Metrics: dependencies.Metrics,
		}),
		placements: newPlacementCache(),
		indexes:    indexsearch.NewSearcher(dependencies.Worker.GetStore(), dependencies.Catalog.ReportLostIndex, dependencies.Metrics),
		tails:      sharedTails{results: cache.New[string, *queryresult.Result](tailResultBytes)},
		costs:      querycost.NewAccumulator(),
		metrics:    newMetrics(dependencies.Metrics),
	}
}

// admitQuery runs a query under its tenant's limits on concurrency and time.
func (c *Coordinator) admitQuery(ctx context.Context, request *queryclient.Request, progress *queryProgress) (response *queryclient.Response, err error) {
	start := time.Now()
	defer func() { c.metrics.recordQuery(time.Since(start), err) }()
	limits := request.Tenant.Limits
	state := c.tenants.get(request.Tenant.Ref())
	if request.IsTail {
		if err := state.tailSlots.admit(ctx, (limits.QueryConcurrency+1)/2, maxWaitingTails); err != nil {
			return nil, err
		}
		defer state.tailSlots.finish()
	}
	if err := c.acquireSlot(ctx, request, state, progress); err != nil {
		return nil, err
	}
	defer state.querySlots.finish()
	state.loads.addQueries(1)
	defer state.loads.addQueries(-1)

	timeout := time.Duration(limits.QueryTimeout)
	queryCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var retries memoryRetries
	response, err = c.runQuery(queryCtx, request, state, progress, &retries)
	if apierror.HasCode(err, catalogclient.CodeSnapshotUnavailable) {
		state.isSnapshotUnavailable.Store(true)
	}
	if err != nil && ctx.Err() == nil && errors.Is(queryCtx.Err(), context.DeadlineExceeded) {
		if retries.lastErr != nil { // The query may be fast enough once it has memory.
			return nil, retries.lastErr
		}
		if request.ChecksStoreOnTimeout {
			if storeErr := c.dependencies.Worker.GetStore().CheckReadable(ctx); storeErr != nil {
				return nil, apierror.New(apierror.Unavailable, worker.CodeStoreUnavailable, "the query reached its time limit of %v (query_timeout) while the object store did not answer", timeout)
			}
		}
		return nil, apierror.New(apierror.Invalid, queryclient.CodeTimeout, "the query ran longer than its time limit of %v (query_timeout): narrow the time range", timeout)
	}
	return response, err
}

func (c *Coordinator) runQuery(
	ctx context.Context, request *queryclient.Request, state *tenantState, progress *queryProgress, retries *memoryRetries,
) (response *queryclient.Response, err error) {
	query := c.dependencies.Worker.OpenQuery(request.Tenant, worker.NewQueryID(progress.getStartTime()))
	defer query.Close()
	defer query.RecoverPanic(&err)
	defer func() { progress.addCPUTime(query.TakeCPUTime()) }()
	held := heldPlan{query: query}
	defer held.release()
	compiled, err := held.compileWithRetries(ctx, request.Query, retries, progress)
	if err != nil {
		return nil, err
	}
	if err := checkTables(request, compiled); err != nil {
		return nil, err
	}
	if request.IsDeletionCount && len(compiled.Stages) > 1 {
		return nil, apierror.New(apierror.Invalid, "invalid_sql", "the condition of a deletion cannot have a subquery: run that first, and list its values with IN")
	}
	if request.Query.DescribesColumns {
		return &queryclient.Response{Result: *exec.DescribeColumns(compiled), Lag: new(time.Duration(0))}, nil
	}
	progress.setBilledTable(compiled)
	var lostWorkers []string
	for snapshotCount, slicedCount := 1, 0; ; {
		attemptStart := time.Now()
		run := execution{
			coordinator: c, request: request, plan: compiled, tenant: state, progress: progress, lostWorkers: lostWorkers,
			bypassesSlices: slicedCount == maxSlicedAttempts,
		}
		listing, err := run.listFirstStage(ctx)
		if err != nil {
			return nil, err
		}
		if request.IsTail {
			run.pinCommits(ctx, listing)
			response, err = c.tails.executePoll(ctx, &run, listing)
			run.pinCommits(ctx, listing) // The lifetime of the cursor starts after the scan.
		} else {
			response, err = run.execute(ctx, listing)
		}
		if err == nil {
			response.Lag = listing.Lag
		}
		lost, isLost := errors.AsType[*lostWorkerError](err)
		switch {
		case isLost && len(lostWorkers) < maxLostWorkers:
			lostWorkers = append(lostWorkers, lost.name)
		case apierror.HasCode(err, timeslice.CodeSnapshotPassed):
			// A fill or another client has advanced the slices of one stage.
			slicedCount++
		case (apierror.HasCode(err, worker.CodeFileNotFound) || apierror.HasCode(err, codeSnapshotCompacted)) && snapshotCount < maxSnapshots:
			// A replaced file is deleted some minutes after its replacement commits. A newer snapshot has the replacement.
			snapshotCount++
		case retries.waitForRetry(ctx, err, time.Since(attemptStart), progress):
		case (apierror.HasCode(err, rpc.CodeResultTooLarge) || isMemoryError(err)) && compiled.CanIgnoreInputOrder():
			request = new(*request)
			request.Query.IgnoresInputOrder = true
			var compileErr error
			if compiled, compileErr = held.compileWithRetries(ctx, request.Query, retries, progress); compileErr != nil {
				return nil, compileErr
			}
		case isMemoryError(err) && lostWorkers != nil:
			return nil, &lostWorkerError{lostWorkers[0]} // The query may fit in the whole shard.
		case apierror.HasCode(err, worker.CodeFileNotFound):
			return nil, run.classifyMissingFile(ctx, listing, err)
		default:
			return response, err
		}
		progress.restart()
		c.metrics.restarts.WithLabelValues(apierror.From(err).Code).Inc()
	}
}

// classifyMissingFile returns notFoundErr, which reports lost data, unless garbage collection may have deleted a file of listing.
func (e *execution) classifyMissingFile(ctx context.Context, listing *catalogclient.Listing, notFoundErr error) error {
	if listing.IsStale {
		return apierror.New(apierror.Unavailable, catalogclient.CodeSnapshotTooOld,
			"the current snapshot is not known, and a file of the stale snapshot %d is no longer stored", listing.Snapshot)
	}
	switch isReplaced, err := e.hasReplacedFile(ctx, listing.Files); {
	case err != nil || !isReplaced:
		return cmp.Or(err, notFoundErr)
	case e.request.AfterSnapshot != 0:
		return newTailExpiredError(e.request.AfterSnapshot)
	}
	return apierror.New(apierror.Unavailable, catalogclient.CodeSnapshotTooOld,
		"the query was tried on %d snapshots, and files of each were replaced and deleted while it ran: retry, or narrow the time range", maxSnapshots)
}

// hasReplacedFile reports whether the current snapshot lacks one of files.
func (e *execution) hasReplacedFile(ctx context.Context, files []catalogclient.File) (bool, error) {
	current, err := e.coordinator.listFiles(ctx, &queryclient.Request{Tenant: e.request.Tenant}, e.plan)
	if err != nil {
		return false, err
	}
	liveObjects := map[string]bool{}
	for index := range current.Files {
		liveObjects[current.Files[index].Object] = true
	}
	return slices.ContainsFunc(files, func(file catalogclient.File) bool { return !liveObjects[file.Object] }), nil
}

// planWithoutFiles has an empty time range, so its listing has only the snapshot.
var planWithoutFiles = &plan.Plan{Table: tenant.Logs.String(), TimeRange: plan.TimeRange{Min: catalogclient.MaxTime, Max: catalogclient.MinTime}}

func (c *Coordinator) listFiles(ctx context.Context, request *queryclient.Request, compiled *plan.Plan) (*catalogclient.Listing, error) {
	// A plan that reads no files still needs the number of a snapshot.
	if compiled.Input != nil {
		compiled = planWithoutFiles
	}
	table, err := tenant.ParseTable(compiled.Table)
	if err != nil {
		return nil, fmt.Errorf("resolve table of plan: %w", err)
	}
	listRequest := catalogclient.ListRequest{
		Tenant:        request.Tenant.Ref(),
		Table:         table,
		Start:         compiled.TimeRange.Min,
		End:           min(compiled.TimeRange.Max, catalogclient.MaxTime-1) + 1,
		AllowStale:    request.AllowStale,
		MinSnapshot:   max(request.MinSnapshot, request.AfterSnapshot, request.UntilSnapshot),
		AfterSnapshot: request.AfterSnapshot,
		LagSnapshot:   request.UntilSnapshot,
		IsPaired:      request.IsPaired,
	}
	listing, err := c.dependencies.Catalog.ListFiles(ctx, listRequest)
	if err != nil {
		return nil, err
	}
	if listing.IsIncomplete {
		return nil, newTailExpiredError(request.AfterSnapshot)
	}
	if request.UntilSnapshot != 0 {
		listing.Snapshot = request.UntilSnapshot
		listing.Files = slices.DeleteFunc(listing.Files, func(file catalogclient.File) bool { return file.Revision > request.UntilSnapshot })
		if request.IsDeletionCount {
			listing.Deletions = slices.DeleteFunc(slices.Clone(listing.Deletions), func(later catalogclient.Deletion) bool { return later.Revision > request.UntilSnapshot })
			listing.AttachDeletions()
		}
	}
	return listing, nil
}
