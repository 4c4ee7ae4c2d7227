package coordinator

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/routing"
	"github.com/zorvane/zorvane/internal/query/worker"
)

// stallTimeout is less than one read from the object store takes, and more than most tasks do whose files are cached.
const stallTimeout = 10 * time.Millisecond

// taskOutcome is the result of the one attempt of a task that counts, and the node that ran it.
type taskOutcome struct {
	node   routing.Node
	result *worker.Result
	err    error
}

func (o *taskOutcome) listOutputs() (outputs []heldOutput) {
	for _, output := range o.result.Outputs {
		outputs = append(outputs, heldOutput{output, o.node})
	}
	return outputs
}

type scanOutcome struct {
	taskOutcome
	task windowedTask
	// workerIndex is where the task was sent first, which may differ from the schedule's choice.
	workerIndex int
	// cancel ends the task, and isSkipped is set if that was because the result no longer needs its files.
	cancel    context.CancelFunc
	isSkipped bool
}

// skipUnneededTasks cancels those of tasks that have no file in neededRange, so that the query does not wait for their reads.
func skipUnneededTasks(tasks []*scanOutcome, neededRange plan.TimeRange) {
	for _, outcome := range tasks {
		if !slices.ContainsFunc(outcome.task.files, func(file catalogclient.File) bool { return neededRange.Overlaps(worker.GetTimeRange(&file)) }) {
			outcome.isSkipped = true
			outcome.cancel()
		}
	}
}

// runTasks runs all tasks of schedule, and merges their results.
func (e *execution) runTasks(ctx context.Context, schedule *schedule, isRefresh bool) error {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	loads := e.tenant.loads.openAccount(schedule.workerNames)
	defer loads.close()
	var backlog *backlogAccount
	if e.isFill && e.isLong {
		backlog = e.coordinator.tenants.fillBacklog.openAccount(schedule.workerNames)
		defer backlog.close()
	}
	outcomes, window := make(chan *scanOutcome, 1), newTaskWindow(schedule)
	var started []*scanOutcome
	for {
		neededRange := e.executor.GetNeededRange()
		if schedule.order != plan.Unordered {
			skipUnneededTasks(started, neededRange)
		}
		partialTimer := e.scanProgress.publishIfDue(ctx)
		for task, exists := window.startTask(neededRange); exists; {
			taskCtx, cancelTask := context.WithCancel(ctx)
			outcome := &scanOutcome{task: task, workerIndex: task.workerIndex, cancel: cancelTask}
			started = append(started, outcome)
			isShortOfMemory := task.reductionCount > 0
			if isShortOfMemory {
				outcome.workerIndex = window.chooseWorker(e.exchange.sumHeldBytes(schedule.workerNames))
			}
			if backlog != nil {
				outcome.workerIndex = backlog.placeTask(outcome.workerIndex, task.scheduledTask, !isShortOfMemory)
			}
			outcome.workerIndex = loads.placeTask(outcome.workerIndex, task.byteCount, !e.isRepeated && !isShortOfMemory && !task.isProbe)
			window.runningCounts[outcome.workerIndex]++
			scan := worker.Task{
				Files: task.files, NeededRange: neededRange, DueTime: e.dueTime, IsRefresh: isRefresh, IsProbe: task.isProbe, NoReadCache: e.request.NoReadCache,
				LowMemory: task.isAlone, BytesPerWorker: schedule.bytesPerWorker, Hold: e.exchange.getHoldPolicy(float64(sumSizes(task.files)) / float64(window.totalBytes)),
			}
			run := func() {
				outcome.err = e.runScan(taskCtx, outcome.workerIndex, scan, &outcome.taskOutcome)
				select {
				case outcomes <- outcome:
				case <-ctx.Done():
				}
			}
			if task, exists = window.startTask(neededRange); window.runningCount == 1 && partialTimer == nil && !e.canWiden(schedule) {
				run() // No other outcome can arrive meanwhile, so the channel has room.
			} else {
				running.Go(run)
			}
		}
		if window.runningCount == 0 {
			return nil
		}
		var stallTimer <-chan time.Time
		if e.canWiden(schedule) {
			stallTimer = time.After(stallTimeout)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-partialTimer:
		case <-stallTimer:
			schedule.widenRowWindow()
		case outcome := <-outcomes:
			outcome.cancel()
			started = slices.DeleteFunc(started, func(other *scanOutcome) bool { return other == outcome })
			loads.removeTask(outcome.workerIndex, outcome.task.byteCount)
			if window.runningCounts[outcome.workerIndex]--; backlog != nil {
				backlog.removeTask(outcome.workerIndex, outcome.task.scheduledTask)
			}
			if err := e.finishScan(ctx, window, outcome); err != nil {
				return err
			}
		}
	}
}

// canWiden reports whether the schedule should start further files if its tasks stall. Without a filter, those tasks fill the LIMIT.
func (e *execution) canWiden(schedule *schedule) bool {
	return len(e.plan.Filter) > 0 && schedule.computeWiderRowWindow() > 0
}

func (e *execution) finishScan(ctx context.Context, window *taskWindow, outcome *scanOutcome) error {
	switch {
	case outcome.err != nil && outcome.isSkipped:
		window.finishTask(outcome.task, new(worker.Result))
		window.schedule.skippedFileCount += len(outcome.task.files)
		return nil
	case isMemoryError(outcome.err) && !outcome.task.isAlone:
		e.abandonOutcome(ctx, &outcome.taskOutcome)
		window.retryTask(outcome.task)
		return nil
	case outcome.err != nil:
		return outcome.err
	}
	result := outcome.result
	if result.IsTenantBusy {
		e.tenant.loads.markBusy()
	}
	e.scanProgress.finishFiles(outcome.task.files, result.DeferredFiles, result.Stats)
	window.finishTask(outcome.task, result)
	err := e.mergeResult(ctx, &outcome.taskOutcome)
	if e.query.GetScanBudget().Release(result.ComputeSize()); err != nil {
		return err
	}
	return e.exchange.limitGrowth(ctx, window.computeScannedShare())
}

// abandonOutcome prepares another attempt of a task that ran out of memory. It has a result if only the coordinator had no room for that.
func (e *execution) abandonOutcome(ctx context.Context, outcome *taskOutcome) {
	if e.coordinator.metrics.memoryRetries.Inc(); outcome.result != nil {
		e.exchange.releaseOutputs(ctx, outcome.listOutputs())
	}
}

// runScan runs a task that scans files. After a nil error, the result is charged to the query's scan budget.
func (e *execution) runScan(ctx context.Context, workerIndex int, task worker.Task, outcome *taskOutcome) (err error) {
	defer e.query.RecoverPanic(&err)
	dependencies := &e.coordinator.dependencies
	request := &worker.TaskRequest{Tenant: e.request.Tenant, QueryID: e.id, Query: e.request.Query, Task: task}
	if err := e.chargeReads(ctx, 0); err != nil {
		return err
	}
	start := time.Now()
	err = e.callWorker(ctx, workerIndex, outcome, func(ctx context.Context, node routing.Node) (*worker.Result, error) {
		if node.Name == dependencies.Name {
			return dependencies.Worker.RunLocalTask(ctx, e.plan, request)
		}
		return dependencies.Peers.SendTask(ctx, node, request)
	})
	if err != nil {
		if ctx.Err() != nil {
			// Otherwise a client that disconnects before each result would read without limit.
			_ = e.chargeReads(ctx, estimateReadBytes(task.Files, time.Since(start)))
		}
		return err
	}
	if byteCount := outcome.result.Stats.Scan.BytesRead; byteCount > 0 {
		if err := e.chargeReads(ctx, byteCount); err != nil {
			return err
		}
	}
	return e.query.GetScanBudget().Reserve(outcome.result.ComputeSize())
}

// callWorker runs a task with send, on its worker or, if that fails, on the next ones of the shard. It sets the node and the result of outcome.
func (e *execution) callWorker(ctx context.Context, workerIndex int, outcome *taskOutcome, send func(context.Context, routing.Node) (*worker.Result, error)) (err error) {
	candidates := slices.Concat(e.shard[workerIndex:], e.shard[:workerIndex])
	// The last attempt is on this node, since workers of another release do not have its procedures.
	if localIndex := (len(e.shard) - workerIndex) % len(e.shard); localIndex >= routing.MaxAttempts {
		candidates = slices.Insert(slices.Delete(candidates, localIndex, localIndex+1), routing.MaxAttempts-1, e.shard[0])
	}
	call := routing.Call[taskOutcome]
	if e.isFill || e.isLong {
		call = routing.CallForThroughput[taskOutcome]
	}
	accepted, err := call(ctx, e.coordinator.dependencies.Router, candidates, func(ctx context.Context, node routing.Node) (taskOutcome, error) {
		if node.Name != candidates[0].Name {
			e.coordinator.metrics.movedTasks.Inc()
		}
		result, err := send(ctx, node)
		return taskOutcome{node: node, result: result}, err
	})
	if err != nil {
		return err
	}
	*outcome = accepted
	e.progress.addCPUTime(outcome.result.CPUTime)
	if len(outcome.result.Outputs) > 0 {
		e.exchange.leases.addHolder(outcome.node)
	}
	return nil
}

// chargeReads charges byteCount to the tenant's read rate, and waits while the tenant is over it.
func (e *execution) chargeReads(ctx context.Context, byteCount int64) error {
	debt := e.tenant.chargeReads(byteCount, e.request.Tenant.Limits.QueryReadBytesPerSecond, !e.exceedsReadBurst)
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

// mergeResult adds the partial results of outcome to the executor, and its outputs to the exchange.
func (e *execution) mergeResult(ctx context.Context, outcome *taskOutcome) error {
	e.stats.Add(outcome.result.Stats)
	e.exchange.addOutputs(outcome.listOutputs())
	return e.thread.Run(ctx, func() error {
		if err := failpoint.Hit("query-worker/merge"); err != nil {
			return err
		}
		for _, partial := range outcome.result.Partials {
			if err := e.executor.Merge(partial); err != nil {
				return err
			}
		}
		return nil
	})
}
