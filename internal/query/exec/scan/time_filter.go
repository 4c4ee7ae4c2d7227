package scan

import (
	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/plan"
)

const (
	// A bit of a TimeFilter stands for 2^timeFilterShift nanoseconds, or 17 s. The bits repeat every 10 hours.
	timeFilterShift    = 34
	timeFilterBitCount = 2048
)

// TimeFilter marks the periods in which a row group has rows. One late event extends the time range of its row group by minutes, and
// a row group of outliers spans hours. The start of a sliding window would otherwise cut those at every refresh.
type TimeFilter [timeFilterBitCount / 64]uint64

// TimeFilterCache is a Source that keeps the time filters of its row groups.
type TimeFilterCache interface {
	// GetTimeFilter returns nil if there is none. isAdmitted then asks for PutTimeFilter.
	GetTimeFilter(rowGroupIndex int) (filter *TimeFilter, isAdmitted bool)
	PutTimeFilter(rowGroupIndex int, filter *TimeFilter)
}

func getTimeFilter(source Source, rowGroupIndex int) (filter *TimeFilter, isAdmitted bool) {
	if cache, isCache := source.(TimeFilterCache); isCache {
		return cache.GetTimeFilter(rowGroupIndex)
	}
	return nil, false
}

// newTimeFilter returns the filter of the rows of f.
func newTimeFilter(f *vector.Frame) *TimeFilter {
	defer f.StepArena.ReleaseTo(f.StepArena.GetMark())
	filter, times, previous := new(TimeFilter), LoadTimes(f), uint64(timeFilterBitCount)
	for _, code := range times.Codes {
		if bit := uint64(times.Ints[code]>>timeFilterShift) % timeFilterBitCount; bit != previous {
			filter[bit/64] |= 1 << (bit % 64)
			previous = bit
		}
	}
	f.Meter.Charge(len(times.Codes))
	return filter
}

// mayOverlap reports whether a row may be within bounds, which are not empty.
func (t *TimeFilter) mayOverlap(bounds plan.TimeRange) bool {
	first, last := bounds.Min>>timeFilterShift, bounds.Max>>timeFilterShift
	for period := first; period <= min(last, first+timeFilterBitCount); period++ {
		if bit := uint64(period) % timeFilterBitCount; t[bit/64]>>(bit%64)&1 != 0 {
			return true
		}
	}
	return false
}

// mayHaveRows reports whether the row group with the given index and bounds may have a row that is within needed, and in the plan's grid.
func (s *Scanner) mayHaveRows(source Source, index int, bounds, needed plan.TimeRange) bool {
	grid, common := s.Plan.Grid, needed.Intersect(bounds)
	if common.Min > common.Max || len(grid) > 0 && !grid.Overlaps(common) {
		return false
	} else if len(grid) == 0 || common == bounds && !grid.Divides(bounds) {
		return true
	}
	filter, _ := getTimeFilter(source, index)
	if filter == nil {
		return true
	}
	for _, span := range grid {
		if span.Overlaps(common) && filter.mayOverlap(span.Intersect(common)) {
			return true
		}
	}
	return false
}
