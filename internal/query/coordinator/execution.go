package coordinator

import (
	"context"
	"fmt"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/coordinator/timeslice"
	"github.com/zorvane/zorvane/internal/query/exec"
	"github.com/zorvane/zorvane/internal/query/exec/scan"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/query/routing"
	"github.com/zorvane/zorvane/internal/query/worker"
	"github.com/zorvane/zorvane/internal/query/worker/indexsearch"
)

// minScanRows is the number of expected rows from which a query that is no refresh is a scan.
const minScanRows = 20_000

// minLongScanBytes is the size of the files from which a scan has enough tasks to give each worker as many as its speed allows.
const minLongScanBytes = 2 * routing.MinShardSize * minTasksPerWorker * maxTaskBytes

// execution runs a query over one snapshot.
//
// Invariant: each file is scanned by at most one task, each task delivers one outcome however many workers ran
// it, and only the goroutine in execute merges. So every file is merged once.
type execution struct {
	coordinator *Coordinator
	request     *queryclient.Request
	plan        *plan.Plan
	tenant      *tenantState
	// scanProgress is set by trackFiles.
	progress     *queryProgress
	scanProgress *scanProgress
	// memberProgress has the progress of each query that shares this scan.
	memberProgress []*queryProgress
	// lostWorkers names the workers that failed while they held outputs of an earlier execution of the query.
	lostWorkers []string
	// window is nil unless openWindow has found that the plan can have slices.
	window         *timeslice.Window
	bypassesSlices bool

	// id is new for each execution, so that the memory of an earlier one's cancelled tasks is not charged to it.
	id string
	// isRepeated keeps each task on the worker of its files, so that the panels of a dashboard share their reads.
	isRepeated bool
	// isFill is set for a scan of slices that is no refresh.
	isFill bool
	// isLong is set for a fill, or another scan of at least minLongScanBytes, that cannot stop early. It uses slow workers too.
	isLong bool
	// exceedsReadBurst is set if the files that the schedule may read whole are larger than one burst of the tenant's read rate.
	exceedsReadBurst bool
	// shard lists the tenant's workers, of which the first healthyCount get tasks. Worker indexes refer to it.
	shard        []routing.Node
	healthyCount int
	dueTime      int64
	query        *worker.Query
	thread       *worker.Thread
	executor     *exec.Executor
	// exchange holds the groups that are too large for executor. It is nil if all results go to executor.
	exchange *exchange
	// keepsGroups is set for the input of a stage with ReadsPartitions. Large groups then stay in exchange, without rows in the
	// result, and isKeptInPartitions is set. Small ones are in the result, and also in keptGroups.
	keepsGroups, isKeptInPartitions bool
	keptGroups                      queryresult.Partial
	// otherInputBytes is the size of the groups that the earlier inputs of the same stage keep on the workers.
	otherInputBytes int64
	stats           queryresult.Stats
	// indexSearch is nil unless the query has used token indexes.
	indexSearch *indexsearch.Search
	// neededRange holds the times that decided the result of scanFiles.
	neededRange plan.TimeRange
}

func (e *execution) execute(ctx context.Context, listing *catalogclient.Listing) (_ *queryclient.Response, err error) {
	defer e.openQuery()()
	defer e.query.RecoverPanic(&err)
	ctx, finishWatch := e.query.WatchPreemption(ctx)
	defer finishWatch(&err)
	if e.hasStages() {
		return e.executeStages(ctx, listing)
	}
	return e.scanWithWarnings(ctx, listing)
}

// openQuery sets e.id, e.query and e.thread.
func (e *execution) openQuery() (closeQuery func()) {
	e.id = worker.NewQueryID(e.progress.getStartTime())
	e.query = e.coordinator.dependencies.Worker.OpenQuery(e.request.Tenant, e.id)
	e.thread = e.query.NewMergeThread()
	return func() {
		e.progress.addCPUTime(e.query.TakeCPUTime())
		e.query.Close()
	}
}

// openState sets e.executor and e.exchange. With keepsGroups, the exchange stays open for the stage that reads it.
func (e *execution) openState() (closeState func()) {
	e.executor, e.exchange = e.thread.NewExecutor(e.plan), e.newExchange()
	return func() {
		if e.executor.Close(); !e.keepsGroups {
			e.exchange.close()
		}
	}
}

func (e *execution) hasStages() bool { return e.plan.Input != nil || len(e.plan.PendingSubqueries) > 0 }

func (e *execution) scanFiles(ctx context.Context, listing *catalogclient.Listing) (_ *queryclient.Response, err error) {
	if response, err := e.readSlices(ctx, listing); response != nil || err != nil {
		return response, err
	}
	listedCount, seed := len(listing.Files), e.window.NewSeed(e.plan, listing)
	ctx, endScan := seed.StartScan(ctx)
	defer func() { err = endScan(err) }()
	if listing = new(*listing); !e.defersIndexes() {
		if listing.Files, err = e.excludeFiles(ctx, listing.Files); err != nil {
			return nil, err
		}
	}
	rowCount := e.estimateRowCount(listing.Files)
	e.dueTime = e.computeDueTime(listing.Files)
	// The listing answers most of such a count, which is faster than its slices would be.
	isRefresh := e.countsListedRows(listing.Files) && seed.Bypass()
	if e.query.SetPriority(e.dueTime, isRefresh); !isRefresh {
		if err := e.checkRedirect(rowCount); err != nil {
			return nil, err
		}
	}
	neededRange := plan.AllTime()
	if e.needsCutoff(listing.Files) {
		held := heldPlan{query: e.query}
		defer held.release()
		if neededRange, err = e.applyCutoff(ctx, *listing, &held); err != nil {
			return nil, err
		}
	}
	if rowCount >= minScanRows && !isRefresh {
		var release func()
		err := e.progress.measureWait(queued, func() (err error) {
			release, err = e.query.AdmitScan(ctx)
			return err
		})
		if err != nil {
			return nil, err
		}
		defer release()
	}
	defer e.openState()()
	e.executor.RestrictRange(neededRange)
	files, err := e.countListedRows(ctx, listing.Files)
	if err != nil {
		return nil, err
	}
	e.trackFiles(files)
	schedule, err := e.runSchedules(ctx, files, isRefresh)
	if err == nil {
		err = e.findExcludedFields(ctx)
	}
	if err != nil {
		if apierror.HasCode(err, queryclient.CodeMemoryLimit) {
			seed.Bypass() // Its slices would need more still, so a repetition is refused sooner without them.
		}
		return nil, err
	}
	e.scanProgress.finishSkippedFiles()
	if e.plan.Explain {
		return &queryclient.Response{Snapshot: listing.Snapshot, IsStale: listing.IsStale, Stats: e.stats, Result: *exec.Explain(e.plan, e.stats.Scan, []string{
			fmt.Sprintf("snapshot: %d", listing.Snapshot),
			fmt.Sprintf("files: %d in the table, %d pruned by time, %d skipped by LIMIT, %d opened, %d excluded by the token index",
				listing.TotalFileCount, listing.TotalFileCount-listedCount, schedule.skippedFileCount, e.stats.FilesScanned, e.countExcludedFiles()),
			fmt.Sprintf("workers: %d in the shard, %d tasks, %d object reads", len(e.shard), schedule.taskCount, e.stats.ObjectReads),
		})}, nil
	}
	if err := e.saveSeed(ctx, seed); err != nil {
		return nil, err
	}
	return e.finalizeResult(ctx, listing, e.stats.FilesScanned > 0 || e.countExcludedFiles() > 0)
}

// saveSeed offers the state to the plan's slices, unless it is too large for one worker. seed may be nil.
func (e *execution) saveSeed(ctx context.Context, seed *timeslice.Seed) error {
	if seed == nil {
		return nil
	}
	isGathered, err := e.exchange.gatherGroups(ctx)
	if err != nil {
		return err
	} else if !isGathered {
		seed.Bypass()
		return nil
	}
	return seed.Save(ctx, e.thread, e.executor, e.stats.PresentFields)
}

// finalizeResult renders the state of e.executor and e.exchange. hasFiles reports that e.stats.PresentFields comes from at least one file.
func (e *execution) finalizeResult(ctx context.Context, listing *catalogclient.Listing, hasFiles bool) (_ *queryclient.Response, err error) {
	response := &queryclient.Response{Snapshot: listing.Snapshot, IsStale: listing.IsStale, Stats: e.stats}
	warnings := slices.Clone(e.plan.Warnings)
	if hasFiles {
		warnings = append(warnings, e.plan.ListFieldWarnings(e.stats.PresentFields, !e.executor.IsEmpty() || e.exchange.hasOutputs())...)
	}
	if e.exchange.isLarge() {
		if err = e.exchange.completeStates(ctx); err == nil && !e.keepsGroups {
			err = e.exchange.drainRows(ctx)
		}
		if e.isKeptInPartitions = e.keepsGroups; err != nil {
			return nil, err
		}
	}
	err = e.thread.Run(ctx, func() (err error) {
		if e.keepsGroups && !e.isKeptInPartitions {
			if e.keptGroups, err = e.executor.EncodePartial(); err != nil {
				return err
			}
		}
		result, err := e.executor.Finalize()
		if err == nil {
			response.Result, response.Result.Warnings = *result, slices.Concat(warnings, result.Warnings)
			e.neededRange = e.executor.GetNeededRange()
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return response, nil
}

// estimateRowCount returns the rows of files, or 0 for a plan that is likely to skip most of them.
func (e *execution) estimateRowCount(files []catalogclient.File) int64 {
	if e.plan.TimeOrder != plan.Unordered || scan.IsLookup(e.plan) {
		return 0
	}
	return sumRowCounts(files)
}

// computeDueTime counts only the rows that pruning is likely to leave. A query of a few seconds or of one identifier can list the largest
// files of its table, and would wait behind every scan of fewer rows.
func (e *execution) computeDueTime(files []catalogclient.File) int64 {
	if e.estimateRowCount(files) == 0 || scan.NamesIdentifier(e.plan) {
		return worker.ComputeDueTime(0)
	}
	return worker.ComputeDueTime(timeslice.EstimateRowCount(files, e.plan.TimeRange))
}

// selectShard sets e.shard for a query over byteCount bytes of files, with this node first, and returns the names of its healthy workers.
func (e *execution) selectShard(byteCount int64) (workerNames []string) {
	dependencies := &e.coordinator.dependencies
	e.shard, workerNames = []routing.Node{{Name: dependencies.Name, URL: dependencies.URL, IsLive: true}}, []string{dependencies.Name}
	sortNodes := dependencies.Router.SortByHealth
	if e.isLong {
		sortNodes = dependencies.Router.SortByResponse
	}
	shard, healthyCount := sortNodes(dependencies.Router.SelectShard(e.request.Tenant.Ref(), e.tenant.updateShardSize(byteCount)))
	for i, node := range shard {
		if node.Name == dependencies.Name || slices.Contains(e.lostWorkers, node.Name) {
			continue
		}
		if e.shard = append(e.shard, node); i < healthyCount {
			workerNames = append(workerNames, node.Name)
		}
	}
	e.healthyCount = len(workerNames)
	return workerNames
}

// createSchedule selects the shard, and assigns the files to its healthy workers.
func (e *execution) createSchedule(files []catalogclient.File, isRefresh bool) *schedule {
	// An aggregation of few files would only wait longer for those that a probe defers.
	usesProbes := scan.IsLookup(e.plan) || len(files) > maxProbedFiles && scan.NamesIdentifier(e.plan)
	e.isLong = !usesProbes && e.plan.TimeOrder == plan.Unordered && (e.isFill || !isRefresh && sumSizes(files) >= minLongScanBytes)
	e.exceedsReadBurst = !usesProbes && float64(sumSizes(files)) > float64(e.request.Tenant.Limits.QueryReadBytesPerSecond)*readBurst.Seconds()
	workerNames := e.selectShard(sumSizes(files))
	created := newSchedule(files, e.plan.TimeOrder, workerNames, maxTasksPerWorker, e.request.Tenant.Limits.QueryReadBytesPerSecond)
	created.placedFiles = e.coordinator.placements.placeFiles(&e.request.Tenant, files, workerNames)
	if e.plan.TimeOrder == plan.Unordered && hasManySmallFiles(files) {
		created.spreadSmallFiles()
	}
	if usesProbes {
		created.enableProbes()
	} else if e.isLong {
		created.limitTasksBySpeed()
	}
	return created
}

func sumRowCounts(files []catalogclient.File) (rowCount int64) {
	for index := range files {
		rowCount += files[index].RowCount
	}
	return rowCount
}

func sumSizes(files []catalogclient.File) (byteCount int64) {
	for index := range files {
		byteCount += files[index].Size
	}
	return byteCount
}
