package coordinator

import (
	"context"
	"crypto/rand"
	"slices"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/exec/aggregate"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/query/routing"
	"github.com/zorvane/zorvane/internal/query/worker"
)

// MergeLimits decides when groups are merged on the workers. The limits affect speed and memory, and never the result.
type MergeLimits struct {
	// MaxLocalBytes is the size of all partial results that the coordinator merges sooner than several workers could.
	MaxLocalBytes int64
	// MinHeldBytes is the size of a partial result below which partitioning it costs more than merging it.
	MinHeldBytes int64
	// MinTaskBytes is the size of the groups that pays for one more merge task.
	MinTaskBytes int64
	// MinCompactionBytes is the size of one worker's outputs below which repeated keys are left in them.
	MinCompactionBytes int64
}

var defaultMergeLimits = MergeLimits{MaxLocalBytes: 4 << 20, MinHeldBytes: 64 << 10, MinTaskBytes: 2 << 20, MinCompactionBytes: 64 << 20}

// exchange holds the groups of one execution that are too large for the coordinator. They stay on the workers whose tasks produced them,
// divided into hash partitions. A merge task fetches a range of partitions from all of those, so it has all states of its keys.
// The methods are for the goroutine that merges, and those that every execution calls accept the nil exchange of a plan that cannot be partitioned.
//
// Invariants:
//  1. The state of the execution is the merge of its executor and of outputs.
//  2. outputs has those of exactly one attempt of each task. An output is immutable, and a merge task names each of its inputs, so
//     no retry and no hedge changes what counts.
//  3. A merge task whose input is gone fails. The query then starts again without that worker.
type exchange struct {
	execution *execution
	limits    *MergeLimits
	leases    *outputLeases
	outputs   []heldOutput
	// isUsed is set once there has been an output.
	isUsed bool
	// heldBytes is the size of outputs, and compactedBytes what that was after the last attempt to compact them.
	heldBytes, compactedBytes int64
	// addedBytes has, by worker name, the size of the outputs since that attempt.
	addedBytes map[string]int64
	// hasRepeatedKeys is set once outputs were compacted.
	hasRepeatedKeys bool
}

type heldOutput struct {
	worker.Output
	holder routing.Node
}

func (o *heldOutput) sumSizes(partitions aggregate.PartitionRange) (byteCount int64) {
	for _, size := range o.Sizes[partitions.First:partitions.End] {
		byteCount += size
	}
	return byteCount
}

var allPartitions = aggregate.PartitionRange{End: aggregate.PartitionCount}

func sumOutputSizes(outputs []heldOutput, partitions aggregate.PartitionRange) (byteCount int64) {
	for index := range outputs {
		byteCount += outputs[index].sumSizes(partitions)
	}
	return byteCount
}

// newExchange returns nil unless the groups of the plan can be partitioned. The caller must call close.
func (e *execution) newExchange() *exchange {
	if !e.plan.CanPartition() {
		return nil
	}
	key := worker.ExchangeKey{Tenant: e.request.Tenant.Ref(), ID: rand.Text()}
	return &exchange{execution: e, limits: &e.coordinator.dependencies.MergeLimits, leases: newOutputLeases(e.coordinator, key)}
}

// close drops all outputs.
func (x *exchange) close() {
	if x != nil {
		x.leases.end(x.execution.shard)
	}
}

func (x *exchange) hasOutputs() bool { return x != nil && x.isUsed }

// getHoldPolicy returns the policy for a task that has the given share of the execution's input. Its groups are held if all tasks
// together would return too much for the coordinator.
func (x *exchange) getHoldPolicy(share float64) worker.HoldPolicy {
	if x == nil {
		return worker.HoldPolicy{}
	}
	return worker.HoldPolicy{ExchangeID: x.leases.key.ID, MinBytes: max(x.limits.MinHeldBytes, int64(share*float64(x.limits.MaxLocalBytes)))}
}

// sumHeldBytes returns the size of the outputs on each of workerNames.
func (x *exchange) sumHeldBytes(workerNames []string) []int64 {
	byteCounts := make([]int64, len(workerNames))
	if x == nil {
		return byteCounts
	}
	for _, output := range x.outputs {
		if index := slices.Index(workerNames, output.holder.Name); index >= 0 {
			byteCounts[index] += output.sumSizes(allPartitions)
		}
	}
	return byteCounts
}

// addOutputs adds the outputs of an accepted attempt.
func (x *exchange) addOutputs(outputs []heldOutput) {
	for _, output := range outputs {
		byteCount := output.sumSizes(allPartitions)
		x.outputs, x.isUsed, x.heldBytes = append(x.outputs, output), true, x.heldBytes+byteCount
		if x.addedBytes == nil {
			x.addedBytes = map[string]int64{}
		}
		x.addedBytes[output.holder.Name] += byteCount
	}
}

// releaseOutputs frees outputs that are not among those of x.
func (x *exchange) releaseOutputs(ctx context.Context, outputs []heldOutput) {
	if len(outputs) > 0 {
		x.leases.releaseOutputs(ctx, outputs)
	}
}

// takeOutputs removes the sets of DISTINCT aggregates, or else the states, from outputs and returns them.
func (x *exchange) takeOutputs(isSets bool) (taken []heldOutput) {
	x.outputs = slices.DeleteFunc(x.outputs, func(output heldOutput) bool {
		if output.IsSets == isSets {
			taken = append(taken, output)
		}
		return output.IsSets == isSets
	})
	x.heldBytes -= sumOutputSizes(taken, allPartitions)
	x.compactedBytes, x.addedBytes = x.heldBytes, nil
	return taken
}

// holdLocalGroups moves the groups of the coordinator's executor to outputs.
func (x *exchange) holdLocalGroups(ctx context.Context) error {
	e := x.execution
	if e.shard == nil {
		e.selectShard(0)
	}
	return e.thread.Run(ctx, func() error {
		outputs, err := e.query.HoldGroups(e.executor, x.leases.key.ID)
		if len(outputs) > 0 {
			x.leases.addHolder(e.shard[0])
		}
		x.addOutputs((&taskOutcome{node: e.shard[0], result: &worker.Result{Outputs: outputs}}).listOutputs())
		return err
	})
}

// limitGrowth keeps the memory of the groups near that of their distinct keys, divided by the number of workers. It is called after
// each merged result. No task starts meanwhile, so scans cannot outrun the merges. finishedShare is the part of the input that the
// results so far cover.
func (x *exchange) limitGrowth(ctx context.Context, finishedShare float64) error {
	if x == nil {
		return nil
	}
	e := x.execution
	if err := x.leases.checkHolders(); err != nil {
		return err
	}
	memoryLimit := e.query.GetMemoryLimit()
	if e.executor.GetSpilledBytes() > min(x.limits.MaxLocalBytes/2, memoryLimit/16) {
		if err := x.holdLocalGroups(ctx); err != nil {
			return err
		}
	}
	var mostAddedBytes int64
	for _, byteCount := range x.addedBytes {
		mostAddedBytes = max(mostAddedBytes, byteCount)
	}
	// Waiting until the outputs have doubled costs a constant for each group, but the memory may not allow it.
	hasDoubled := x.heldBytes >= 2*x.compactedBytes && mostAddedBytes >= min(x.limits.MinCompactionBytes, memoryLimit/16)
	if !hasDoubled && mostAddedBytes < memoryLimit/5 {
		return x.checkFinalSize(finishedShare)
	}
	for _, isSets := range []bool{false, true} {
		if err := x.compactOutputs(ctx, isSets); err != nil {
			return err
		}
	}
	x.compactedBytes, x.addedBytes = x.heldBytes, nil
	return x.checkFinalSize(finishedShare)
}

// checkFinalSize fails if groups whose keys hardly repeat take half of the memory that the shard has for them, and will not fit at that
// rate. They would otherwise fill the rest one task at a time, which takes several times as long as the whole scan. A quarter of the
// memory is for the tasks that scan and merge.
func (x *exchange) checkFinalSize(finishedShare float64) error {
	e := x.execution
	memoryLimit, workerCount := e.query.GetMemoryLimit(), int64(e.healthyCount)
	availableBytes, expectedBytes := memoryLimit/4*3*workerCount-e.otherInputBytes, int64(float64(x.heldBytes)/finishedShare)
	if x.hasRepeatedKeys || finishedShare >= 1 || 2*x.heldBytes < availableBytes || expectedBytes <= max(availableBytes, 0) {
		return nil
	}
	return apierror.New(apierror.Invalid, queryclient.CodeMemoryLimit,
		"the query's groups would need about %d bytes on each of %d workers, more than 3/4 of its memory limit of %d bytes (query_memory_bytes): narrow the time range or group by fewer values",
		(e.otherInputBytes+expectedBytes)/workerCount, workerCount, memoryLimit)
}

// compactOutputs replaces the sets or the states by outputs in which each key occurs once, unless few keys repeat.
func (x *exchange) compactOutputs(ctx context.Context, isSets bool) error {
	outputs := slices.DeleteFunc(slices.Clone(x.outputs), func(output heldOutput) bool { return output.IsSets != isSets })
	if ratio, err := x.sampleCompaction(ctx, outputs); err != nil || ratio > 0.75 {
		return err
	}
	x.hasRepeatedKeys = true
	return x.execution.mergePartitions(ctx, worker.CompactGroups, x, x.takeOutputs(isSets), func(outcome *taskOutcome) error {
		x.addOutputs(outcome.listOutputs())
		return nil
	})
}

// sampleCompaction compacts the largest partition of outputs, and returns the fraction of its size that remains.
func (x *exchange) sampleCompaction(ctx context.Context, outputs []heldOutput) (ratio float64, err error) {
	var sample mergeTask
	for first := range aggregate.PartitionCount {
		partition := aggregate.PartitionRange{First: first, End: first + 1}
		if byteCount := sumOutputSizes(outputs, partition); byteCount > sample.byteCount {
			sample = mergeTask{partitions: partition, byteCount: byteCount}
		}
	}
	if sample.byteCount == 0 {
		return 1, nil
	}
	round := mergeRound{execution: x.execution, step: worker.CompactGroups, inputs: []mergeInput{{x, outputs}}, keepsInputs: true}
	err = round.runTasks(ctx, []mergeTask{sample}, func(outcome *taskOutcome) error {
		ratio = float64(sumOutputSizes(outcome.listOutputs(), allPartitions)) / float64(sample.byteCount)
		x.releaseOutputs(ctx, outcome.listOutputs())
		return nil
	})
	return ratio, err
}

// gatherGroups moves all outputs to the executor, if they have so few distinct keys that they suit the coordinator after all.
func (x *exchange) gatherGroups(ctx context.Context) (isGathered bool, err error) {
	if x == nil || len(x.outputs) == 0 {
		return true, nil
	}
	if x.heldBytes > x.limits.MaxLocalBytes {
		if ratio, err := x.sampleCompaction(ctx, x.outputs); err != nil || ratio*float64(x.heldBytes) > float64(x.limits.MaxLocalBytes) {
			return false, err
		}
	}
	e := x.execution
	return true, e.mergePartitions(ctx, worker.GatherGroups, x, slices.Concat(x.takeOutputs(false), x.takeOutputs(true)), func(outcome *taskOutcome) error {
		return e.mergeResult(ctx, outcome)
	})
}

// isLarge reports whether the state is too large to be finalized by the coordinator alone.
func (x *exchange) isLarge() bool {
	return x != nil && (len(x.outputs) > 0 || x.execution.executor.GetSpilledBytes() > x.limits.MaxLocalBytes)
}

// completeStates moves all groups to outputs, and adds the sets of DISTINCT aggregates to the states.
func (x *exchange) completeStates(ctx context.Context) error {
	e := x.execution
	if err := x.holdLocalGroups(ctx); err != nil {
		return err
	}
	sets := x.takeOutputs(true)
	if len(sets) == 0 {
		return nil
	}
	if err := e.mergePartitions(ctx, worker.DrainSets, x, sets, func(outcome *taskOutcome) error { return e.mergeResult(ctx, outcome) }); err != nil {
		return err
	}
	return x.holdLocalGroups(ctx)
}

// drainRows prepares the executor for Finalize: it gives it the first rows of each range of partitions. REQUIRES: completeStates has succeeded.
func (x *exchange) drainRows(ctx context.Context) error {
	e := x.execution
	return e.mergePartitions(ctx, worker.DrainRows, x, x.takeOutputs(false), func(outcome *taskOutcome) error {
		return e.thread.Run(ctx, func() error { return e.executor.MergeRows(outcome.result.Partials[0]) })
	})
}
