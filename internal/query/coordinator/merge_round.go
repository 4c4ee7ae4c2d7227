package coordinator

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/zorvane/zorvane/internal/query/exec/aggregate"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/routing"
	"github.com/zorvane/zorvane/internal/query/worker"
)

// groupBytesPerRenderedRow is the size of the groups that cost as much to merge as one row does to render.
const groupBytesPerRenderedRow = 128

// mergeInput is outputs that have been taken from their exchange.
type mergeInput struct {
	exchange *exchange
	outputs  []heldOutput
}

// mergeRound runs one step over the partitions of inputs, for an execution that takes the results.
type mergeRound struct {
	execution *execution
	step      worker.MergeStep
	inputs    []mergeInput
	// keepsInputs prevents the release of each output once all its partitions are merged.
	keepsInputs bool
}

type mergeTask struct {
	partitions  aggregate.PartitionRange
	workerIndex int
	byteCount   int64
}

// estimateMemory counts the fetched groups, what is made of them, and the hash tables of one partition.
func (t *mergeTask) estimateMemory() int64 {
	const tableBytesPerGroupByte = 8
	partitionBytes := t.byteCount / int64(t.partitions.End-t.partitions.First)
	return 2*t.byteCount + tableBytesPerGroupByte*min(partitionBytes, int64(aggregate.DefaultSpillLimits.MaxLoadedBytes))
}

// mergePartitions runs step over all partitions of outputs, which it releases, and calls consume with the outcome of each task.
func (e *execution) mergePartitions(ctx context.Context, step worker.MergeStep, owner *exchange, outputs []heldOutput, consume func(*taskOutcome) error) error {
	round := mergeRound{execution: e, step: step, inputs: []mergeInput{{owner, outputs}}}
	return round.runTasks(ctx, round.dividePartitions(), consume)
}

func (r *mergeRound) sumSizes(partitions aggregate.PartitionRange) (byteCount int64) {
	for _, input := range r.inputs {
		byteCount += sumOutputSizes(input.outputs, partitions)
	}
	return byteCount
}

// dividePartitions returns tasks for all partitions that have groups. A partition goes to about the same worker in every round, where
// the last one has left its groups. A single task runs on the coordinator.
func (r *mergeRound) dividePartitions() (tasks []mergeTask) {
	e := r.execution
	if e.shard == nil {
		e.selectShard(0)
	}
	taskBytes, totalBytes := e.coordinator.dependencies.MergeLimits.MinTaskBytes, r.sumSizes(allPartitions)
	if r.step == worker.DrainRows && e.plan.Limit != plan.NoLimit {
		taskBytes = max(taskBytes, e.plan.GetRetainedRowCount()*groupBytesPerRenderedRow) // Each task renders that many rows.
	}
	taskCount := int(totalBytes/min(taskBytes, e.query.GetMemoryLimit()/32+1)) + 1
	if taskCount > e.healthyCount {
		taskCount = (taskCount + e.healthyCount - 1) / e.healthyCount * e.healthyCount
	}
	taskCount = min(taskCount, aggregate.PartitionCount)
	for index := range taskCount {
		partitions := aggregate.PartitionRange{First: index * aggregate.PartitionCount / taskCount, End: (index + 1) * aggregate.PartitionCount / taskCount}
		if byteCount := r.sumSizes(partitions); byteCount > 0 {
			tasks = append(tasks, mergeTask{partitions, index * e.healthyCount / taskCount, byteCount})
		}
	}
	return tasks
}

// runTasks runs tasks, as many at once as fit in half of the memory that the outputs leave on their workers. After one has run out
// of memory all the same, each worker gets one at a time.
func (r *mergeRound) runTasks(ctx context.Context, tasks []mergeTask, consume func(*taskOutcome) error) error {
	type mergeOutcome struct {
		taskOutcome
		task    mergeTask
		isAlone bool
	}
	e := r.execution
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	for _, input := range r.inputs {
		defer input.exchange.leases.cancelOnLoss(cancel)()
	}
	outcomes, totalBytes := make(chan *mergeOutcome, len(tasks)), r.sumSizes(allPartitions)
	window, usedBytes := (e.query.GetMemoryLimit()-totalBytes/int64(e.healthyCount))/2, make([]int64, e.healthyCount)
	var isSequential bool
	var isMerged [aggregate.PartitionCount]bool
	// A compaction interrupts a scan, whose files show the progress.
	progress := e.progress
	if r.step == worker.CompactGroups {
		progress = nil
	}
	progress.addMerges(0, len(tasks))
	for remainingCount := len(tasks); remainingCount > 0; {
		tasks = slices.DeleteFunc(tasks, func(task mergeTask) bool {
			if used := usedBytes[task.workerIndex]; used > 0 && (isSequential || used+task.estimateMemory() > window) {
				return false
			}
			usedBytes[task.workerIndex] += task.estimateMemory()
			request, outcome := r.newRequest(task, totalBytes), &mergeOutcome{task: task, isAlone: isSequential}
			running.Go(func() {
				outcome.err = e.runMerge(ctx, task.workerIndex, request, &outcome.taskOutcome)
				outcomes <- outcome
			})
			return true
		})
		outcome := <-outcomes
		usedBytes[outcome.task.workerIndex] -= outcome.task.estimateMemory()
		if isMemoryError(outcome.err) && !outcome.isAlone {
			e.abandonOutcome(ctx, &outcome.taskOutcome)
			tasks, isSequential = append(tasks, outcome.task), true
			continue
		} else if lost, isLost := errors.AsType[*lostWorkerError](context.Cause(ctx)); isLost && outcome.err != nil {
			return lost
		} else if outcome.err != nil {
			return outcome.err
		}
		remainingCount--
		progress.addMerges(1, 0)
		for partition := outcome.task.partitions.First; partition < outcome.task.partitions.End; partition++ {
			isMerged[partition] = true
		}
		r.releaseInputs(ctx, &isMerged)
		err := consume(&outcome.taskOutcome)
		if e.query.Budget().Release(outcome.result.ComputeSize()); err != nil {
			return err
		}
	}
	return nil
}

func (r *mergeRound) newRequest(task mergeTask, totalBytes int64) *worker.MergeRequest {
	e := r.execution
	request := &worker.MergeRequest{Tenant: e.request.Tenant, QueryID: e.id, Query: e.request.Query, DueTime: e.dueTime, Step: r.step}
	if r.step != worker.DrainRows && r.step != worker.GatherGroups {
		request.Hold = e.exchange.getHoldPolicy(float64(task.byteCount) / float64(totalBytes))
	}
	for _, input := range r.inputs {
		sourceIndexes := map[string]int{}
		for index := range input.outputs {
			output := &input.outputs[index]
			byteCount := output.sumSizes(task.partitions)
			if byteCount == 0 {
				continue
			}
			sourceIndex, exists := sourceIndexes[output.holder.Name]
			if !exists {
				sourceIndex, sourceIndexes[output.holder.Name] = len(request.Sources), len(request.Sources)
				request.Sources = append(request.Sources, worker.MergeSource{
					Stage: input.exchange.execution.plan.Stage, Holder: output.holder,
					Fetch: worker.FetchRequest{Exchange: input.exchange.leases.key, Partitions: task.partitions},
				})
			}
			fetch := &request.Sources[sourceIndex].Fetch
			fetch.OutputIDs, fetch.ByteCount = append(fetch.OutputIDs, output.ID), fetch.ByteCount+byteCount
		}
	}
	// Otherwise all tasks would start at the same holder.
	first := task.partitions.First % len(request.Sources)
	request.Sources = slices.Concat(request.Sources[first:], request.Sources[:first])
	return request
}

// releaseInputs releases the outputs that have groups only in merged partitions.
func (r *mergeRound) releaseInputs(ctx context.Context, isMerged *[aggregate.PartitionCount]bool) {
	if r.keepsInputs {
		return
	}
	for index := range r.inputs {
		input, released := &r.inputs[index], []heldOutput(nil)
		input.outputs = slices.DeleteFunc(input.outputs, func(output heldOutput) bool {
			for partition, size := range output.Sizes {
				if size > 0 && !isMerged[partition] {
					return false
				}
			}
			released = append(released, output)
			return true
		})
		input.exchange.releaseOutputs(ctx, released)
	}
}

// runMerge is runScan for a merge task.
func (e *execution) runMerge(ctx context.Context, workerIndex int, request *worker.MergeRequest, outcome *taskOutcome) (err error) {
	defer e.query.RecoverPanic(&err)
	c := e.coordinator
	err = e.callWorker(ctx, workerIndex, outcome, func(ctx context.Context, node routing.Node) (*worker.Result, error) {
		if node.Name == c.dependencies.Name {
			return c.ServeMerge(ctx, request)
		}
		return c.dependencies.Peers.SendMerge(ctx, node, request)
	})
	switch {
	case err != nil:
		return err
	case outcome.result.LostHolder == c.dependencies.Name && outcome.node.Name != c.dependencies.Name:
		return &lostWorkerError{outcome.node.Name} // It cannot reach the coordinator, which the query cannot do without.
	case outcome.result.LostHolder != "":
		return &lostWorkerError{outcome.result.LostHolder}
	}
	return e.query.Budget().Reserve(outcome.result.ComputeSize())
}

// ServeMerge runs a merge task on this node.
func (c *Coordinator) ServeMerge(ctx context.Context, request *worker.MergeRequest) (*worker.Result, error) {
	dependencies := &c.dependencies
	c.metrics.mergeTasks.Inc()
	return dependencies.Worker.RunMerge(ctx, request, func(ctx context.Context, holder routing.Node, fetch *worker.FetchRequest) (*worker.Result, error) {
		return routing.Call(ctx, dependencies.Router, []routing.Node{holder}, func(ctx context.Context, holder routing.Node) (*worker.Result, error) {
			if holder.Name == dependencies.Name {
				return dependencies.Worker.FetchOutputs(ctx, fetch)
			}
			return dependencies.Peers.FetchOutputs(ctx, holder, fetch)
		})
	})
}
