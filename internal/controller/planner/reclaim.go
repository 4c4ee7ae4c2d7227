package planner

import (
	"cmp"
	"math"
	"slices"

	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

// PlanReclaim plans one job that merges every live segment of at most packCount of entries into the hour tier, which is
// compressed. Unlike a regular job, it lets its packs be deleted without waiting for other jobs. The packs with the fewest live
// bytes go first, since their outputs are the likeliest to fit. It returns nil if there is no live segment.
// REQUIRES: entries are below the hour tier, and packCount is positive.
func (p Policy) PlanReclaim(entries []packmeta.Entry, packCount int) *compactorclient.Job {
	var packs [][]candidate
	for _, entry := range entries {
		var candidates []candidate
		for item, segment := range entry.LiveSegments {
			candidates = append(candidates, candidate{segment, entry.Pack, item})
		}
		if len(candidates) > 0 {
			packs = append(packs, candidates)
		}
	}
	if len(packs) == 0 {
		return nil
	}
	sizes := make(map[*packmeta.Pack]int64, len(packs))
	for _, candidates := range packs {
		sizes[candidates[0].pack] = sumSizes(candidates)
	}
	slices.SortFunc(packs, func(a, b []candidate) int { return cmp.Compare(sizes[a[0].pack], sizes[b[0].pack]) })
	streams, size, inputCount := streamSet{}, int64(0), 0
	for index, candidates := range packs[:min(len(packs), packCount, p.MaxJobPackCount)] {
		if size, inputCount = size+sizes[candidates[0].pack], inputCount+len(candidates); index > 0 && (size > p.JobSize || inputCount > p.MaxJobMergeCount) {
			break
		}
		for _, c := range candidates {
			streams.add(c)
		}
	}
	b := builder{policy: p}
	for _, candidates := range streams.listSorted() {
		b.addMerges(candidates, packmeta.TierHour, math.MaxInt64)
	}
	job := &jobBuilder{job: &compactorclient.Job{IsReclaim: true}, packIndexes: map[*packmeta.Pack]int{}}
	for _, m := range b.merges {
		job.addMerge(m)
	}
	for index := range job.job.Merges {
		job.job.Merges[index].IsCopy = false // A copy of a small segment is not compressed, and so frees nothing.
	}
	return job.job
}
