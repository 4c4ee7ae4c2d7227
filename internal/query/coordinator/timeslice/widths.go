package timeslice

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/query/plan"
)

const (
	// A window gets usualLeafCount leaves, which gives the usual ones the buckets of their charts, or as few as minLeafCount if they
	// would exceed usualLeafBytes. If its start is aligned to narrower cells, it gets those instead, which it never has to divide,
	// provided that there are at most usualLeafCount, or that they fit in alignedLeafBytes and maxLeafCount: a day then has its minutes.
	usualLeafBytes, alignedLeafBytes           = 384 << 10, 1 << 20
	minLeafCount, usualLeafCount, maxLeafCount = 16, 100, 1500
	// minLookahead is how far ahead of a sliding start the leaves are narrow. It exceeds the age of a checkpoint.
	minLookahead = int64(2 * time.Minute)
)

// widths lists the widths of cells. Each divides the next, so a wide cell is a union of narrow ones.
var widths = func() (all []int64) {
	for _, width := range []time.Duration{
		10 * time.Second, 30 * time.Second, time.Minute, 5 * time.Minute, 15 * time.Minute, 30 * time.Minute, time.Hour, 2 * time.Hour, 6 * time.Hour, 12 * time.Hour,
	} {
		all = append(all, int64(width))
	}
	for last := all[len(all)-1]; last <= math.MaxInt64/8; last *= 2 {
		all = append(all, 2*last)
	}
	return all
}()

func getDuration(bounds plan.TimeRange) uint64 { return uint64(bounds.Max - bounds.Min) }

// chooseWidth returns the least width that divides bounds into about count cells or fewer.
func chooseWidth(bounds plan.TimeRange, count int) int64 {
	index, _ := slices.BinarySearch(widths, int64(getDuration(bounds)/uint64(max(count, 2))))
	return widths[min(index, len(widths)-1)]
}

// getAlignedCell returns the cell of the given width that holds time.
func getAlignedCell(time, width int64) plan.TimeRange {
	return plan.GridSpan{TimeRange: plan.AllTime(), Width: width}.GetCell(time)
}

// addSaturating returns time + duration, or math.MaxInt64. duration is not negative.
func addSaturating(time, duration int64) int64 { return min(time, math.MaxInt64-duration) + duration }

// noteStart lowers s.alignment to a width that divides start, or to 1 if none does.
func (s *sliceSet) noteStart(start int64) {
	alignment := int64(1)
	for _, width := range widths {
		if start%width == 0 || start == math.MinInt64 {
			alignment = width
		}
	}
	s.alignment = min(cmp.Or(s.alignment, alignment), alignment)
}

// resolution decides the cells of one window. Narrow leaves keep the scan at a sliding start short, and wide ones keep the window small.
type resolution struct {
	bounds plan.TimeRange
	// width divides the times of the window that have events into at most leafCount cells.
	width     int64
	leafCount int
}

// estimateLeafSize returns the mean size of the leaves that keep no rows, or 1.
func (s *sliceSet) estimateLeafSize() int64 {
	kept := s.measureKeptRows()
	return max((sumSliceSizes(s.leaves)-kept.leafBytes)/int64(max(len(s.leaves)-kept.leafCount, 1)), 1)
}

// chooseResolution takes the size of a leaf from set. Its leaves should fit in maxBytes.
func chooseResolution(set *sliceSet, bounds, fileBounds plan.TimeRange, maxBytes int64) resolution {
	leafBytes := set.estimateLeafSize()
	maxCount := int(max(min(maxBytes/leafBytes, max(alignedLeafBytes/leafBytes, usualLeafCount), maxLeafCount), 4))
	occupied := fileBounds.Intersect(bounds)
	if now := time.Now().UnixNano(); now > occupied.Min {
		occupied.Max = min(occupied.Max, now) // A few events with a wrong clock would otherwise widen every cell.
	}
	occupied.Max = max(occupied.Max, occupied.Min)
	r := resolution{bounds: bounds, leafCount: min(maxCount, usualLeafCount, int(max(usualLeafBytes/leafBytes, minLeafCount)))}
	if r.width = chooseWidth(occupied, r.leafCount); set.alignment < r.width && set.alignment >= chooseWidth(occupied, maxCount) {
		r.width, r.leafCount = set.alignment, maxCount
	}
	return r
}

// getNarrowWidth returns the width into which a cell near the start is divided.
func (r resolution) getNarrowWidth(cell plan.TimeRange) int64 {
	return min(chooseWidth(cell, r.leafCount/2), r.width)
}

// divideGap returns the spans that cover gap. The cell that the window's start cuts gets narrower cells, and so on.
func (r resolution) divideGap(set *sliceSet, gap plan.TimeRange) (grid plan.Grid) {
	width := r.getNarrowWidth(gap)
	if last := len(set.spans) - 1; last >= 0 && set.spans[last].Max < gap.Min && gap.Min-1 == set.spans[last].Max && set.spans[last].Width != 0 {
		width = min(set.spans[last].Width, r.width) // An advancing end continues the last span.
	} else if getDuration(gap) >= uint64(r.width) {
		width = r.width
	}
	for gap.Min == r.bounds.Min && gap.Min > math.MinInt64 && width > widths[0] {
		cell := getAlignedCell(gap.Min, width)
		if cell.Min == gap.Min {
			break
		} else if cell.Max < gap.Max {
			grid, gap.Max = append(grid, plan.GridSpan{TimeRange: plan.TimeRange{Min: cell.Max + 1, Max: gap.Max}, Width: width}), cell.Max
		}
		width = min(r.getNarrowWidth(gap), widths[slices.Index(widths, width)-1])
	}
	grid = append(grid, plan.GridSpan{TimeRange: gap, Width: width})
	slices.Reverse(grid)
	return grid
}

// narrowLastSpan gives the empty end of the last span the width of r, so that no leaf that grows there outlasts the window.
func (r resolution) narrowLastSpan(set *sliceSet) {
	last := len(set.spans) - 1
	if last < 0 || set.spans[last].RowWidth != 0 || set.spans[last].Width != 0 && set.spans[last].Width <= r.width {
		return
	}
	if count := len(set.leaves); count > 0 && set.leaves[count-1].Bounds.Max >= set.spans[last].Min {
		if set.leaves[count-1].Bounds.Max == set.spans[last].Max {
			return
		}
		set.splitSpan(set.leaves[count-1].Bounds.Max + 1)
	}
	set.spans[len(set.spans)-1].Width = r.width
}

// getLookahead returns how long before the start reaches a cell of the given width it is divided.
func getLookahead(width int64) int64 { return max(width/4, minLookahead) }

// estimateCellCount returns about the most cells of set in which files have rows.
func estimateCellCount(set *sliceSet, files []catalogclient.File) (cellCount float64) {
	fileBounds := getFileBounds(files)
	for _, covered := range set.spans {
		if covered.Width != 0 && covered.Overlaps(fileBounds) {
			bounds := covered.Intersect(fileBounds)
			cellCount += min(estimateRowCount(files, bounds), float64(getDuration(bounds))/float64(covered.Width))
		}
	}
	return cellCount
}

// widenCells merges the leaves into cells of r.width, except those near the start, once there are twice as many as r allows.
// It counts addedCount leaves that a scan is about to add. REQUIRES: all spans have one snapshot.
func (r resolution) widenCells(set *sliceSet, addedCount int) {
	boundary := getAlignedCell(addSaturating(r.bounds.Min, getLookahead(r.width)), r.width).Max
	if boundary == math.MaxInt64 {
		return
	}
	first, _ := findOverlapping(set.leaves, plan.TimeRange{Min: boundary + 1, Max: math.MaxInt64})
	if min(len(set.leaves)-first, len(set.leaves)-set.measureKeptRows().leafCount)+addedCount <= 2*r.leafCount {
		return
	}
	isNarrow := func(covered span) bool { return covered.Width != 0 && covered.Width < r.width && covered.RowWidth == 0 }
	if index := set.findSpan(boundary); index < len(set.spans) && isNarrow(set.spans[index]) {
		set.splitSpan(boundary + 1)
	}
	hasChanged := false
	for index := range set.spans {
		if covered := &set.spans[index]; covered.Min > boundary && isNarrow(*covered) {
			covered.Width, hasChanged = r.width, true
		}
	}
	if set.joinSpans(); !hasChanged {
		return
	}
	remaining := set.leaves[first:]
	set.leaves, set.rollups = slices.Clone(set.leaves[:first]), nil
	for len(remaining) > 0 {
		start := remaining[0].Bounds.Min
		_, end := findOverlapping(remaining, set.spans[set.findSpan(start)].GetCell(start))
		set.leaves, remaining = append(set.leaves, concatenateSlices(remaining[:end]...)), remaining[end:]
	}
}

// findCellToDivide returns the next wide cell that the start will cut, with the width for its parts. It ignores cells of up to maxIgnoredWidth.
func (r resolution) findCellToDivide(set *sliceSet, maxIgnoredWidth int64) (cell plan.GridSpan, exists bool) {
	for index := range set.leaves {
		bounds := set.leaves[index].Bounds
		covered := set.spans[set.findSpan(bounds.Min)]
		if bounds.Min > addSaturating(r.bounds.Min, getLookahead(max(covered.Width, r.width))) {
			break
		}
		if covered.Width > max(widths[0], maxIgnoredWidth) && covered.RowWidth == 0 && r.bounds.Min%covered.Width != 0 && bounds.Min <= addSaturating(r.bounds.Min, getLookahead(covered.Width)) {
			cell.TimeRange = covered.GetCell(bounds.Min)
			cell.Width = min(r.getNarrowWidth(cell.TimeRange), widths[slices.Index(widths, covered.Width)-1])
			return cell, true
		}
	}
	return cell, false
}
