package worker

import (
	"context"
	"errors"
	"math"
	"strings"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/tenant"
)

// Task is a set of files to scan for one query.
type Task struct {
	Files []catalogclient.File
	// NeededRange holds the timestamps that can still change the query's result.
	NeededRange plan.TimeRange
	// DueTime orders the long queries of a tenant, equally on all workers. It is from ComputeDueTime.
	DueTime int64
	// BytesPerWorker is the size of all the query's files, divided by the number of its workers.
	BytesPerWorker int64
	// NoReadCache bypasses the footer and byte range caches.
	NoReadCache bool
	// LowMemory scans one row group at a time, so that the memory of the task does not depend on timing.
	LowMemory bool
	// IsRefresh reports that the task adds the new events of a repeated query, for which a client waits.
	IsRefresh bool
	// IsProbe scans only the files in which token filters leave few row groups, and lists the others in Result.DeferredFiles.
	// All files satisfy CanProbe.
	IsProbe bool
	Hold    HoldPolicy
}

// TaskRequest is a task with the query that it belongs to.
type TaskRequest struct {
	Tenant  tenant.Tenant
	QueryID string
	Query   plan.Request
	Task    Task
}

// Result is the outcome of a task.
type Result struct {
	DeferredFiles []int
	Stats         queryresult.Stats
	// CPUTime is what the query has used on the worker since its previous result.
	CPUTime time.Duration
	// IsTenantBusy reports that the tenant had used up its credit on the worker.
	IsTenantBusy bool
	// LostHolder, if set, names a worker whose outputs a merge task could not fetch. The task then has no result.
	LostHolder string
	Outputs    []Output
	// Partials and Outputs together cover the task's files, each once, except those whose indexes are in DeferredFiles.
	Partials []queryresult.Partial
}

// SplitLastField implements rpc.SplitResponse.
func (r Result) SplitLastField() (*Result, [][]byte) {
	parts := queryresult.AppendCBOR(nil, r.Partials)
	r.Partials = nil
	return &r, parts
}

// ComputeSize returns the bytes of the partial results.
func (r *Result) ComputeSize() int64 { return sumSizes(r.Partials) }

func sumSizes(partials []queryresult.Partial) (byteCount int64) {
	for _, partial := range partials {
		byteCount += partial.ComputeSize()
	}
	return byteCount
}

// getParallelism returns how many files of the task, and how many row groups of one file, may be in progress.
func (t *Task) getParallelism() (fileCount, rowGroupCount int) {
	if t.LowMemory {
		return 1, 1
	}
	return 64, maxFileScans
}

// ServeTask is RunTask for an RPC handler, whose ctx ends once the reply is sent. The result counts toward the worker's and the
// tenant's memory until then, because it waits for as long as the coordinator reads other results.
func (w *Worker) ServeTask(ctx context.Context, request *TaskRequest) (*Result, error) {
	result, err := w.RunTask(ctx, request)
	if err == nil {
		query := w.OpenQuery(request.Tenant, request.QueryID)
		defer query.Close()
		err = query.reserveResultMemory(ctx, result.ComputeSize())
	}
	if err != nil {
		return nil, err
	}
	return result, nil
}

// reserveResultMemory holds byteCount until ctx ends, outside the limit of the query.
func (q *Query) reserveResultMemory(ctx context.Context, byteCount int64) error {
	query := q.worker.OpenQuery(q.tenant, q.id)
	memory := &queryMemory{pool: q.worker.memory, tenant: query.memory.tenant, limit: math.MaxInt64, weight: q.memory.weight, startKey: q.memory.startKey}
	if err := memory.Reserve(byteCount); err != nil {
		query.Close()
		return err
	}
	context.AfterFunc(ctx, func() {
		memory.releaseAll()
		query.Close()
	})
	return nil
}

// RunTask runs a task for a coordinator on another node.
func (w *Worker) RunTask(ctx context.Context, request *TaskRequest) (result *Result, err error) {
	query := w.OpenQuery(request.Tenant, request.QueryID)
	defer query.Close()
	defer query.RecoverPanic(&err)
	ctx, finishWatch := query.WatchPreemption(ctx)
	defer finishWatch(&err)
	query.SetPriority(request.Task.DueTime, request.Task.IsRefresh)
	p, releasePlan, err := query.compileShared(ctx, request.Query)
	if err != nil {
		return nil, err
	}
	defer releasePlan()
	if result, err = query.scanFiles(ctx, p, request.Task); err != nil {
		return nil, err
	}
	if result.Partials, err = query.mergePartials(ctx, p, result.Partials); err != nil {
		return nil, err
	}
	return query.holdScanResult(ctx, p, request.Task.Hold, result)
}

// RunLocalTask runs a task for the coordinator in this process, which has compiled the query to p.
func (w *Worker) RunLocalTask(ctx context.Context, p *plan.Plan, request *TaskRequest) (result *Result, err error) {
	query := w.OpenQuery(request.Tenant, request.QueryID)
	defer query.Close()
	defer query.RecoverPanic(&err)
	ctx, finishWatch := query.WatchPreemption(ctx)
	defer finishWatch(&err)
	query.SetPriority(request.Task.DueTime, request.Task.IsRefresh)
	if result, err = query.scanFiles(ctx, p, request.Task); err != nil {
		return nil, err
	}
	if request.Task.Hold.appliesTo(result) { // It may no longer, once the keys that repeat in its files are merged.
		if result.Partials, err = query.mergePartials(ctx, p, result.Partials); err != nil {
			return nil, err
		}
	}
	return query.holdScanResult(ctx, p, request.Task.Hold, result)
}

func (q *Query) holdScanResult(ctx context.Context, p *plan.Plan, policy HoldPolicy, result *Result) (*Result, error) {
	if err := q.holdPartials(ctx, q.NewThread(), p, policy, result); err != nil {
		return nil, err
	}
	result.CPUTime += q.TakeCPUTime()
	return result, nil
}

// scanFiles returns one partial result for each file that has matching rows.
func (q *Query) scanFiles(ctx context.Context, p *plan.Plan, task Task) (*Result, error) {
	var (
		result        Result
		totalBytes    int64
		mutex         sync.Mutex // guards result, reservedBytes and task.NeededRange
		reservedBytes int64
	)
	for index := range task.Files {
		totalBytes += task.Files[index].Size
	}
	defer func() { q.memory.Release(reservedBytes) }()
	q.rank.setMemberCount(len(p.ListMembers()))
	q.isSliced.Store(len(p.Grid) > 0)
	if task.LowMemory {
		q.memory.isSequential.Store(true)
	}
	fileCount, _ := task.getParallelism()
	group := q.newLazyGroup(len(task.Files), fileCount)
	group.slots = q.getScanResources().files
	err := group.runItems(ctx, func(ctx context.Context, position int) error {
		file := new(task.Files[position])
		file.Object = strings.Clone(file.Object) // It becomes part of cache keys.
		mutex.Lock()
		fileTask := task
		mutex.Unlock()
		partial, stats, err := q.scanFile(ctx, p, file, &fileTask, q.countTables(&fileTask, float64(file.Size)/float64(totalBytes)), group)
		isDeferred := errors.Is(err, errDeferred)
		switch {
		case isDeferred:
			stats = queryresult.Stats{ObjectReads: stats.ObjectReads, Scan: queryresult.ScanStats{BytesRead: stats.Scan.BytesRead}}
		case err != nil:
			return err
		}
		if err := q.memory.Reserve(partial.ComputeSize()); err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		reservedBytes += partial.ComputeSize()
		task.NeededRange = task.NeededRange.Intersect(fileTask.NeededRange)
		if result.add(partial, stats); isDeferred {
			result.DeferredFiles = append(result.DeferredFiles, position)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	q.worker.metrics.recordTask(result.Stats)
	result.CPUTime, result.IsTenantBusy = q.TakeCPUTime(), !q.elasticJobs.cpu.HasBurstCredit()
	return &result, nil
}

// countTables returns the number of tables of groups for a file that has the given share of its task's bytes.
func (q *Query) countTables(task *Task, share float64) int {
	if task.LowMemory {
		return 1
	}
	return max(1, int(math.Round(share*float64(q.worker.config.CPUSlots))))
}

func (r *Result) add(partial queryresult.Partial, stats queryresult.Stats) {
	if len(partial) > 0 {
		r.Partials = append(r.Partials, partial)
	}
	r.Stats.Add(stats)
}

// GetTimeRange returns the bounds of _time in a file.
func GetTimeRange(file *catalogclient.File) plan.TimeRange {
	return plan.TimeRange{Min: file.MinTime, Max: file.MaxTime}
}

// mergePartials returns the merge of partials, which is cheaper to send and to merge again. A few large tables of groups are
// returned as they are: they have few keys in common, so merging them here would only hash every key once more.
func (q *Query) mergePartials(ctx context.Context, p *plan.Plan, partials []queryresult.Partial) ([]queryresult.Partial, error) {
	const maxUnmergedCount, minUnmergedBytes = 8, 64 << 10
	if len(partials) < 2 || p.Shape != plan.Events && len(partials) <= maxUnmergedCount && sumSizes(partials) >= minUnmergedBytes*int64(len(partials)) {
		return partials, nil
	}
	var merged queryresult.Partial
	thread := q.NewThread()
	err := thread.Run(ctx, func() (err error) {
		executor := thread.NewExecutor(p)
		defer executor.Close()
		for _, partial := range partials {
			if err := executor.Merge(partial); err != nil {
				return err
			}
		}
		merged, err = executor.EncodePartial()
		return err
	})
	return []queryresult.Partial{merged}, err
}
