package planner

import (
	"cmp"
	"slices"

	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

const (
	// inputOverhead is the fixed cost of opening one segment, expressed in input bytes.
	inputOverhead = 2 << 10
	// minRowSize is the least cost of a row, in input bytes.
	minRowSize = 4
	// minJobCost is the cost below which splitting a job adds more requests than it saves time.
	minJobCost = 1 << 20
	// minIndexedRowCount is about the row count from which a segment gets token filters.
	minIndexedRowCount = 700
)

type merge struct {
	inputs []candidate
	tier   packmeta.Tier
}

// isCopy reports whether encoding would gain nothing. Segments below the hour tier use a cheap encoding without token
// filters, so a lone one is encoded once when it leaves those tiers, unless it is too small for a filter.
func (m merge) isCopy() bool {
	first := m.inputs[0]
	return len(m.inputs) == 1 && (first.pack.Tier >= packmeta.TierHour || m.tier < packmeta.TierHour || first.RowCount < minIndexedRowCount)
}

func (m merge) computeCost() int64 {
	return sumSizes(m.inputs) + int64(len(m.inputs))*inputOverhead
}

// builder collects merges and cuts them into jobs.
type builder struct {
	policy Policy
	// merges are not yet in a job. They are in stream order.
	merges []merge
	plan   Plan
}

// measureRun returns the length of the shortest prefix of candidates that reaches size or a job's pack limit.
func (b *builder) measureRun(candidates []candidate, size int64) int {
	length := 0
	for ; length < min(len(candidates), b.policy.MaxJobPackCount) && size > 0; length++ {
		size -= candidates[length].getPlannedSize()
	}
	return length
}

// addMerges merges all candidates, which belong to one stream, in runs of about runSize bytes.
func (b *builder) addMerges(candidates []candidate, tier packmeta.Tier, runSize int64) {
	sortByEventTime(candidates)
	for len(candidates) > 0 {
		length := b.measureRun(candidates, runSize)
		b.addMerge(candidates[:length], tier)
		candidates = candidates[length:]
	}
}

func (b *builder) addMerge(inputs []candidate, tier packmeta.Tier) {
	if sumSizes(inputs) >= b.policy.TargetFileSize/2 {
		tier = packmeta.TierFinal
	}
	switch {
	case len(inputs) > 1 || !inputs[0].isFinished() && inputs[0].pack.Tier != tier:
		b.merges = append(b.merges, merge{inputs: inputs, tier: tier})
	case inputs[0].pack.Tier != tier:
		b.plan.Promotions = append(b.plan.Promotions, Promotion{Object: inputs[0].pack.Object, Tier: tier})
	}
}

// flushJobs cuts the pending merges into about parallelism jobs, or more if the policy's limits require that.
//
// Packs are in stream order, so a job that is a range of streams reads one range of each pack, and no byte is read by
// two jobs. Where one job could not name all packs, the streams that start in the same pack stay together instead:
// they have the same writers, and so share their later packs too.
func (b *builder) flushJobs(parallelism int) {
	packs := map[*packmeta.Pack]struct{}{}
	totalCost := int64(0)
	for _, m := range b.merges {
		totalCost += m.computeCost()
		for _, input := range m.inputs {
			packs[input.pack] = struct{}{}
		}
	}
	if len(packs) > b.policy.MaxJobPackCount {
		slices.SortStableFunc(b.merges, func(x, y merge) int { return cmp.Compare(x.inputs[0].pack.Object, y.inputs[0].pack.Object) })
	}
	costLimit := min(b.policy.JobSize, max(totalCost/int64(max(parallelism, 1)), minJobCost))

	var job *jobBuilder
	for _, m := range b.merges {
		if job == nil || !job.hasRoom(m, b.policy, costLimit) {
			job = &jobBuilder{job: &compactorclient.Job{}, packIndexes: map[*packmeta.Pack]int{}}
			b.plan.Jobs = append(b.plan.Jobs, job.job)
		}
		job.addMerge(m)
	}
	b.merges = b.merges[:0]
}

type jobBuilder struct {
	job         *compactorclient.Job
	packIndexes map[*packmeta.Pack]int
	inputCount  int
	cost        int64
}

func (j *jobBuilder) hasRoom(m merge, policy Policy, costLimit int64) bool {
	packCount := len(j.packIndexes)
	if packCount+len(m.inputs) > policy.MaxJobPackCount {
		for _, input := range m.inputs {
			if _, exists := j.packIndexes[input.pack]; !exists {
				packCount++
			}
		}
	}
	return packCount <= policy.MaxJobPackCount && len(j.job.Merges) < policy.MaxJobMergeCount &&
		j.inputCount+len(m.inputs) <= policy.MaxJobInputCount && j.cost+m.computeCost() <= costLimit
}

func (j *jobBuilder) addMerge(m merge) {
	inputs := make([]compactorclient.Input, len(m.inputs))
	for index, c := range m.inputs {
		packIndex, exists := j.packIndexes[c.pack]
		if !exists {
			packIndex = len(j.job.Packs)
			j.packIndexes[c.pack] = packIndex
			j.job.Packs = append(j.job.Packs, objstore.Object{Name: c.pack.Object, Locations: c.pack.Locations})
		}
		inputs[index] = compactorclient.NewInput(packIndex, c.item, c.Segment)
	}
	j.job.Merges = append(j.job.Merges, compactorclient.Merge{Stream: m.inputs[0].Stream(), Tier: m.tier, IsCopy: m.isCopy(), Inputs: inputs})
	j.inputCount += len(inputs)
	j.cost += m.computeCost()
}
