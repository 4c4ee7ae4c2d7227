package timeslice

import (
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/query/exec/aggregate"
	"github.com/zorvane/zorvane/internal/query/plan"
)

// A start that is not aligned cuts a cell at each refresh, and the rows of that cell are spread over whole row groups. So the cells
// just ahead of it keep their matching rows, which a refresh restricts and aggregates without a read (journal/time-slices.md).
const (
	// maxKeptDuration bounds the times that one division keeps. It exceeds a cell of 5 minutes.
	maxKeptDuration = int64(6 * time.Minute)
	// Rows are kept if they last for keptMoveCount moves of the start, and for minKeptDuration. The next division starts that long
	// before they end or, if they last for twice as long, checkpointLead before. A new worker then finds them in the checkpoint.
	keptMoveCount, minKeptDuration, checkpointLead = 3, int64(30 * time.Second), int64(100 * time.Second)
	// minBytesPerRow is what a row of the table is assumed to take, unless the plan's rows have taken more. So the usual panels of a
	// dashboard keep equal ranges, and share the scans for them.
	minBytesPerRow = 12
	// A division should keep 1/rowBudgetDivisor of the store's capacity, and a window that has twice as much loses its rows.
	rowBudgetDivisor = 64
)

// keepsRows reports whether leaf, an element of s.leaves, is in a span that keeps rows.
func (s *sliceSet) keepsRows(leaf *slice) bool { return s.spans[s.findSpan(leaf.Bounds.Min)].KeepsRows }

// measureKeptRows returns the number and the size of the leaves that keep rows.
func (s *sliceSet) measureKeptRows() (leafCount int, byteCount int64) {
	for _, covered := range s.spans {
		if covered.KeepsRows {
			first, end := findOverlapping(s.leaves, covered.TimeRange)
			leafCount, byteCount = leafCount+end-first, byteCount+sumSliceSizes(s.leaves[first:end])
		}
	}
	return leafCount, byteCount
}

// restrictKeptRows removes the rows before start from the leaf that it cuts, if that keeps rows.
func (s *sliceSet) restrictKeptRows(start int64) {
	first, end := findOverlapping(s.leaves, plan.TimeRange{Min: start, Max: start})
	if first == end || s.leaves[first].Bounds.Min == start || !s.keepsRows(&s.leaves[first]) {
		return
	}
	leaf := &s.leaves[first]
	first, end = findOverlapping(s.rollups, leaf.Bounds)
	s.rollups = slices.Delete(s.rollups, first, end)
	leaf.Bounds.Min, leaf.Partial = start, aggregate.RestrictRows(leaf.Partial, start)
}

// withoutKeptRows returns s, or a copy with gaps in place of the spans that keep rows.
func (s *sliceSet) withoutKeptRows() *sliceSet {
	result := s
	for _, covered := range s.spans {
		if covered.KeepsRows {
			if result == s {
				result = s.clone()
			}
			result.removeRange(covered.TimeRange)
		}
	}
	return result
}

// getKeptRowLimitLocked returns the number of the table's rows whose matches w may keep at once. Kept rows use only the capacity that
// slices leave. Under memory pressure, it is divided equally among this worker's own tenants with sliding windows, and then among those windows.
// A tenant's other windows divide one more such share.
func (s *Store) getKeptRowLimitLocked(w *window) float64 {
	budget := s.capacity / rowBudgetDivisor
	if limit := s.getPressureThreshold(); s.size >= limit {
		tenantCount := 0
		for _, t := range s.tenants {
			if t.slidingCount > 0 && !t.isFallback {
				tenantCount++
			}
		}
		windowCount := w.owner.slidingCount
		if !w.isSliding {
			windowCount = w.owner.byUse.Len()
		}
		budget = min(budget, (limit-(s.size-s.keptRowBytes))/int64(max(tenantCount, 1)*max(windowCount, 1)))
	}
	return float64(budget) / max(w.bytesPerRow, minBytesPerRow)
}

// getKeptDuration returns how many nanoseconds of rows to keep at once, or 0 if they would not last for keptMoveCount refreshes.
func (u *update) getKeptDuration() int64 {
	set := u.set
	if set.alignment >= widths[0] || set.rowsPerSecond == 0 || u.keptRowLimit <= 0 || u.Plan.ListInputFields() == nil {
		return 0
	}
	duration := min(int64(min(u.keptRowLimit/set.rowsPerSecond*float64(time.Second), float64(maxKeptDuration))), clipToPast(u.bounds, time.Now())/3)
	if duration < u.getMinKeptDuration() {
		return 0
	}
	return duration
}

func (u *update) getMinKeptDuration() int64 {
	return max(keptMoveCount*min(u.startMove, maxKeptDuration), minKeptDuration)
}

// divideGap returns the spans that cover gap. A long gap at a start that is likely to slide begins with kept rows.
func (u *update) divideGap(gap plan.TimeRange) plan.Grid {
	if u.width != 0 {
		return plan.Grid{{TimeRange: gap, Width: u.width, KeepsRows: u.keepsRows}}
	}
	r := u.resolution
	if gap.Min == u.bounds.Min && isLikelyToSlide(u.bounds, time.Now()) {
		if duration := u.getKeptDuration(); duration > 0 && getDuration(gap) > 2*uint64(duration) {
			r.bounds.Min = getAlignedCell(gap.Min+duration, widths[0]).Min
			kept := plan.GridSpan{TimeRange: plan.TimeRange{Min: gap.Min, Max: r.bounds.Min - 1}, Width: widths[0], KeepsRows: true}
			return append(plan.Grid{kept}, r.divideGap(u.set, plan.TimeRange{Min: r.bounds.Min, Max: gap.Max})...)
		}
	}
	return r.divideGap(u.set, gap)
}

// findRowsToKeep returns the cells, of up to duration in all, that follow the kept rows, unless those extend lead beyond start.
// REQUIRES: s covers the times from start to start + lead + duration.
func (s *sliceSet) findRowsToKeep(start, lead, duration int64) (cells plan.GridSpan, exists bool) {
	cells.Min, cells.Width, cells.KeepsRows = start, widths[0], true
	for index := s.findSpan(start); index < len(s.spans) && s.spans[index].KeepsRows; index++ {
		cells.Min = s.spans[index].Max + 1
	}
	if cells.Min-start >= lead {
		return cells, false
	}
	end := cells.Min + duration
	cells.Max = s.spans[s.findSpan(end)].GetCell(end).Min - 1
	return cells, cells.Max >= cells.Min
}

// noteKeptRowsLocked records what the rows of a division have cost, for the length of the next.
func (w *window) noteKeptRowsLocked(divided *sliceSet) {
	var duration float64
	for _, covered := range divided.spans {
		duration += float64(getDuration(covered.TimeRange)) + 1
	}
	_, byteCount := divided.measureKeptRows()
	w.bytesPerRow = float64(byteCount) / max(divided.rowsPerSecond*duration/float64(time.Second), 1)
}
