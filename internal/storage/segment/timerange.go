package segment

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// minOutlierDistance is the distance from the typical times within which no row is an outlier.
const minOutlierDistance = uint64(10 * time.Minute)

// timeRange is an inclusive range of Unix nanoseconds.
type timeRange struct {
	first, last int64
}

func (r timeRange) containsTime(value int64) bool { return r.first <= value && value <= r.last }

func (r timeRange) getDuration() uint64 { return uint64(r.last) - uint64(r.first) }

// estimateTypicalTimes returns the range of a sample of times without its
// lowest and highest eighth. bounds is the exact range of times.
func estimateTypicalTimes(times []int64, bounds timeRange) timeRange {
	if bounds.getDuration() <= minOutlierDistance {
		return bounds
	}
	var buffer [64]int64
	sample := buffer[:min(len(buffer), len(times))]
	for index := range sample {
		// The offset within each stride varies, so that periodic outliers are not sampled in phase.
		start, end := index*len(times)/len(sample), (index+1)*len(times)/len(sample)
		sample[index] = times[start+index*index*31%(end-start)]
	}
	slices.Sort(sample)
	return timeRange{sample[len(sample)/8], sample[len(sample)-1-len(sample)/8]}
}

// findMainTimes returns the range outside of which a row of groups is an
// outlier: the typical times of the central 80% of rows, extended on each side
// by their own duration. It contains at least one row.
func findMainTimes(groups []inputRowGroup) timeRange {
	typical := timeRange{
		first: findTrimmedMinimum(groups, func(group inputRowGroup) int64 { return group.typicalTimes.first }),
		last:  ^findTrimmedMinimum(groups, func(group inputRowGroup) int64 { return ^group.typicalTimes.last }),
	}
	distance := max(typical.getDuration(), minOutlierDistance)
	return timeRange{
		first: typical.first - int64(min(distance, timeRange{math.MinInt64, typical.first}.getDuration())),
		last:  typical.last + int64(min(distance, timeRange{typical.last, math.MaxInt64}.getDuration())),
	}
}

// findTrimmedMinimum returns the 10th percentile of getKey, weighted by rows. It reorders groups.
func findTrimmedMinimum(groups []inputRowGroup, getKey func(inputRowGroup) int64) int64 {
	slices.SortFunc(groups, func(left, right inputRowGroup) int { return cmp.Compare(getKey(left), getKey(right)) })
	skippedRowCount := 0
	for _, group := range groups {
		skippedRowCount += group.RowCount
	}
	for skippedRowCount /= 10; skippedRowCount >= groups[0].RowCount; groups = groups[1:] {
		skippedRowCount -= groups[0].RowCount
	}
	return getKey(groups[0])
}
