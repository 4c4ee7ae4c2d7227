package coordinator

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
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
	lowMemory    bool
	// window is nil unless openWindow has found that the plan can have slices.
	window         *timeslice.Window
	bypassesSlices bool

	// id is new for each execution, so that the memory of an earlier one's cancelled tasks is not charged to it.
	id string
	// isRepeated keeps each task on the worker of its files, so that the panels of a dashboard share their reads.
	isRepeated bool
	// shard lists the tenant's workers; the schedule's worker indexes refer to it.
	shard    []routing.Node
	dueTime  int64
	query    *worker.Query
	thread   *worker.Thread
	executor *exec.Executor
	stats    queryresult.Stats
	// indexSearch is nil unless the query has used token indexes.
	indexSearch *indexsearch.Search
	// neededRange holds the times that decided the result of scanFiles.
	neededRange plan.TimeRange
}

type taskOutcome struct {
	task *scheduledTask
	// workerIndex is where the task was sent first, which may differ from the schedule's choice.
	workerIndex int
	result      *worker.Result
	err         error
}

func (e *execution) execute(ctx context.Context, listing *catalogclient.Listing) (_ *queryclient.Response, err error) {
	defer e.openQuery()()
	defer e.query.RecoverPanic(&err)
	if e.hasStages() {
		return e.executeStages(ctx, listing)
	}
	return e.scanWithWarnings(ctx, listing)
}

// openQuery sets e.id, e.query and e.thread.
func (e *execution) openQuery() (closeQuery func()) {
	e.id = rand.Text()
	e.query = e.coordinator.dependencies.Worker.OpenQuery(e.request.Tenant, e.id)
	e.thread = e.query.NewThread()
	return func() {
		e.progress.addCPUTime(e.query.TakeCPUTime())
		e.query.Close()
	}
}

func (e *execution) hasStages() bool { return e.plan.Input != nil || len(e.plan.PendingSubqueries) > 0 }

func (e *execution) scanFiles(ctx context.Context, listing *catalogclient.Listing) (_ *queryclient.Response, err error) {
	if response, err := e.readSlices(ctx, listing); response != nil || err != nil {
		return response, err
	}
	listedCount, seed := len(listing.Files), e.window.NewSeed(e.plan, listing)
	if listing = new(*listing); !e.defersIndexes() {
		if listing.Files, err = e.excludeFiles(ctx, listing.Files); err != nil {
			return nil, err
		}
	}
	rowCount := e.estimateRowCount(listing.Files)
	e.dueTime = worker.ComputeDueTime(rowCount)
	// The listing answers most of such a count, which is faster than its slices would be.
	isRefresh := e.countsListedRows(listing.Files) && seed.Bypass()
	e.query.SetPriority(e.dueTime, isRefresh)
	neededRange := plan.AllTime()
	if e.needsCutoff(listing.Files) {
		if neededRange, err = e.applyCutoff(ctx, *listing); err != nil {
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
	e.executor = e.thread.NewExecutor(e.plan)
	defer e.executor.Close()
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
	if err := seed.Save(ctx, e.thread, e.executor, e.stats.PresentFields); err != nil {
		return nil, err
	}
	return e.finalizeResult(ctx, listing, e.stats.FilesScanned > 0 || e.countExcludedFiles() > 0)
}

// finalizeResult renders the state of e.executor. hasFiles reports that e.stats.PresentFields comes from at least one file.
func (e *execution) finalizeResult(ctx context.Context, listing *catalogclient.Listing, hasFiles bool) (_ *queryclient.Response, err error) {
	response := &queryclient.Response{Snapshot: listing.Snapshot, IsStale: listing.IsStale, Stats: e.stats}
	warnings := slices.Clone(e.plan.Warnings)
	if hasFiles {
		warnings = append(warnings, e.plan.ListFieldWarnings(e.stats.PresentFields, !e.executor.IsEmpty())...)
	}
	err = e.thread.Run(ctx, func() error {
		var runParallel exec.ParallelRunner
		if !e.lowMemory {
			runParallel = e.thread.RunParallel
		}
		result, err := e.executor.Finalize(runParallel)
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

// createSchedule selects the shard, with this node first, and assigns the files to its healthy workers.
func (e *execution) createSchedule(files []catalogclient.File) *schedule {
	dependencies := &e.coordinator.dependencies
	e.shard = []routing.Node{{Name: dependencies.Name, IsLive: true}}
	workerNames := []string{dependencies.Name}
	shard, healthyCount := dependencies.Router.SortByHealth(dependencies.Router.SelectShard(e.request.Tenant.Ref(), e.tenant.updateShardSize(sumSizes(files))))
	for i, node := range shard {
		if node.Name == dependencies.Name {
			continue
		}
		if e.shard = append(e.shard, node); i < healthyCount {
			workerNames = append(workerNames, node.Name)
		}
	}
	tasksPerWorker := maxTasksPerWorker
	if e.lowMemory {
		tasksPerWorker = 1
	}
	created := newSchedule(files, e.plan.TimeOrder, workerNames, tasksPerWorker, e.request.Tenant.Limits.QueryReadBytesPerSecond)
	created.placedFiles = e.coordinator.placements.placeFiles(&e.request.Tenant, files, workerNames)
	if e.plan.TimeOrder == plan.Unordered && hasManySmallFiles(files) {
		created.spreadSmallFiles()
	}
	// An aggregation of few files would only wait longer for those that a probe defers.
	if scan.IsLookup(e.plan) || len(files) > maxProbedFiles && scan.NamesIdentifier(e.plan) {
		created.enableProbes()
	}
	return created
}

func (e *execution) runTasks(ctx context.Context, schedule *schedule, isRefresh bool) error {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	loads := e.tenant.loads.openAccount(schedule.workerNames)
	defer loads.close()
	outcomes := make(chan taskOutcome, 1)
	for {
		neededRange := e.executor.GetNeededRange()
		partialTimer := e.scanProgress.publishIfDue(ctx)
		for task := schedule.startTask(neededRange); task != nil; {
			outcome := taskOutcome{task: task, workerIndex: loads.placeTask(task.workerIndex, task.byteCount, !e.isRepeated && !e.lowMemory && !task.isProbe)}
			run := func() {
				outcome.result, outcome.err = e.runTask(ctx, outcome.workerIndex, worker.Task{
					Files: outcome.task.files, NeededRange: neededRange, DueTime: e.dueTime, IsRefresh: isRefresh, IsProbe: outcome.task.isProbe,
					NoReadCache: e.request.NoReadCache, LowMemory: e.lowMemory, BytesPerWorker: schedule.bytesPerWorker,
				})
				select {
				case outcomes <- outcome:
				case <-ctx.Done():
				}
			}
			if task = schedule.startTask(neededRange); schedule.runningCount == 1 && partialTimer == nil {
				run() // No other outcome can arrive meanwhile, so the channel has room.
			} else {
				running.Go(run)
			}
		}
		if schedule.runningCount == 0 {
			return nil
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-partialTimer:
		case outcome := <-outcomes:
			if outcome.err != nil {
				return outcome.err
			}
			if loads.removeTask(outcome.workerIndex, outcome.task.byteCount); outcome.result.IsTenantBusy {
				e.tenant.loads.markBusy()
			}
			if err := e.mergeResult(ctx, outcome.result); err != nil {
				return err
			}
			e.scanProgress.finishFiles(outcome.task.files, outcome.result.DeferredFiles, outcome.result.Stats)
			schedule.finishTask(outcome.task, outcome.result.DeferredFiles...)
		}
	}
}

// runTask runs a task on its worker or, if that fails, on the next ones of the shard. The result is
// charged to the query's memory until mergeResult.
func (e *execution) runTask(ctx context.Context, workerIndex int, task worker.Task) (result *worker.Result, err error) {
	defer e.query.RecoverPanic(&err)
	dependencies := &e.coordinator.dependencies
	request := &worker.TaskRequest{Tenant: e.request.Tenant, QueryID: e.id, Query: e.request.Query, Task: task}
	candidates := slices.Concat(e.shard[workerIndex:], e.shard[:workerIndex])
	// The last attempt is on this node, since workers of another release do not have its task procedure.
	if localIndex := (len(e.shard) - workerIndex) % len(e.shard); localIndex >= routing.MaxAttempts {
		candidates = slices.Insert(slices.Delete(candidates, localIndex, localIndex+1), routing.MaxAttempts-1, e.shard[0])
	}
	if err := e.chargeReads(ctx, 0); err != nil {
		return nil, err
	}
	start := time.Now()
	result, err = routing.Call(ctx, dependencies.Router, candidates, func(ctx context.Context, node routing.Node) (*worker.Result, error) {
		if node.Name != candidates[0].Name {
			e.coordinator.metrics.movedTasks.Inc()
		}
		if node.Name == dependencies.Name {
			return dependencies.Worker.RunLocalTask(ctx, e.plan, request)
		}
		return dependencies.SendTask(ctx, node, request)
	})
	if err != nil {
		if ctx.Err() != nil {
			// Otherwise a client that disconnects before each result would read without limit.
			_ = e.chargeReads(ctx, estimateReadBytes(task.Files, time.Since(start)))
		}
		return nil, err
	}
	e.progress.addCPUTime(result.CPUTime)
	if byteCount := result.Stats.Scan.BytesRead; byteCount > 0 {
		if err := e.chargeReads(ctx, byteCount); err != nil {
			return nil, err
		}
	}
	return result, e.query.Budget().Reserve(result.ComputeSize())
}

// chargeReads charges byteCount to the tenant's read rate, and waits while the tenant is over it.
func (e *execution) chargeReads(ctx context.Context, byteCount int64) error {
	debt := e.tenant.chargeReads(byteCount, e.request.Tenant.Limits.QueryReadBytesPerSecond)
	if debt <= 0 {
		return nil
	}
	return e.progress.measureWait(throttled, func() error {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(debt):
			return nil
		}
	})
}

// estimateReadBytes returns the charge for a cancelled task, which reports nothing: its files, as far as one stream from the
// object store could have read them.
func estimateReadBytes(files []catalogclient.File, elapsed time.Duration) int64 {
	return min(sumSizes(files), int64(elapsed.Seconds()*worker.StreamBytesPerSecond))
}

func (e *execution) mergeResult(ctx context.Context, result *worker.Result) error {
	defer e.query.Budget().Release(result.ComputeSize())
	e.stats.Add(result.Stats)
	return e.thread.Run(ctx, func() error {
		if err := failpoint.Hit("query-worker/merge"); err != nil {
			return err
		}
		for _, partial := range result.Partials {
			if err := e.executor.Merge(partial); err != nil {
				return err
			}
		}
		return nil
	})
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
