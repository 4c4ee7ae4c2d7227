package timeslice

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
)

const (
	// sliceOverhead approximates the heap bytes of a slice without its pieces, and pieceOverhead those of a piece without its data.
	sliceOverhead, pieceOverhead = 96, 32
	// maxAppendedCount is the number of partial results that a slice takes before they are merged, unless they double its size first.
	maxAppendedCount = 8
)

// span is a range of event time that a set covers at one snapshot.
type span struct {
	plan.GridSpan
	Snapshot int64
}

// slice is a partial result to which others are appended, since the concatenation of two is their merge.
type slice struct {
	queryresult.Slice
	// appendedCount partial results follow the first mergedSize bytes.
	appendedCount int
	mergedSize    int64
}

func newSlice(source queryresult.Slice) slice {
	return slice{Slice: source, mergedSize: source.Partial.ComputeSize()}
}

// concatenateSlices returns the merge of parts, which it does not modify. REQUIRES: parts is not empty.
func concatenateSlices(parts ...slice) slice {
	result := parts[0]
	result.Partial, result.Rows, result.RowBlocks = slices.Clip(result.Partial), slices.Clip(result.Rows), slices.Clip(result.RowBlocks)
	for _, part := range parts[1:] {
		result.Bounds, result.OldestRevision = result.Bounds.Extend(part.Bounds), min(result.OldestRevision, part.OldestRevision)
		result.Partial, result.appendedCount = append(result.Partial, part.Partial...), result.appendedCount+1+part.appendedCount
		result.Rows, result.RowBlocks = append(result.Rows, part.Rows...), append(result.RowBlocks, part.RowBlocks...)
	}
	return result
}

// newRollup is concatenateSlices without the kept rows.
func newRollup(parts ...slice) slice {
	rollup := concatenateSlices(parts...)
	rollup.Rows, rollup.RowBlocks = nil, nil
	return rollup
}

func (s *slice) needsMerge() bool {
	return s.appendedCount >= maxAppendedCount || s.appendedCount > 0 && s.Partial.ComputeSize() >= 2*s.mergedSize
}

// findOverlapping returns the bounds of the elements of list, which is disjoint and ascending, that overlap bounds.
func findOverlapping(list []slice, bounds plan.TimeRange) (first, end int) {
	first = sort.Search(len(list), func(index int) bool { return list[index].Bounds.Max >= bounds.Min })
	return first, first + sort.Search(len(list)-first, func(index int) bool { return list[first+index].Bounds.Min > bounds.Max })
}

func sumSliceSizes(list []slice) (byteCount int64) {
	for index := range list {
		s := &list[index]
		byteCount += sliceOverhead*int64(1+len(s.RowBlocks)) + pieceOverhead*int64(len(s.Partial)+len(s.Rows)) + s.Partial.ComputeSize() + s.Rows.ComputeSize()
	}
	return byteCount
}

// sliceSet holds the partial results of one plan. A published set is immutable, and is cloned for a change. It does no I/O.
//
// Invariants:
//  1. Each list is disjoint and ascending. A leaf lies in one cell of one span.
//  2. The leaves in a span hold exactly the matching events that the table had there at the span's snapshot. They name no file,
//     so compaction cannot invalidate them.
//  3. A rollup is the merge of the leaves within its bounds, and overlaps no other leaf.
//  4. A leaf in a span with a RowWidth also has each of its events as a kept row. No other slice has kept rows.
type sliceSet struct {
	spans           []span
	leaves, rollups []slice
	// fieldBounds[0] holds the times of the files that were scanned, and fieldBounds[i+1] those of the files with the plan's named field i.
	fieldBounds map[int]plan.TimeRange
	// alignment divides each start of the window in this process. It is 0 before the first.
	alignment int64
	// emptyEnd follows the last end of the window, and had no event at its snapshot. That is 0 if no such times are known.
	emptyEnd span
	// updatedAt is the wall time of the last update, in Unix nanoseconds.
	updatedAt int64
	// cutoff, unless nil, is the time of the last row that a plan with a TimeOrder needs. Its only leaf may lack older ones.
	cutoff *int64
}

func (s *sliceSet) clone() *sliceSet {
	copied := *s
	copied.spans, copied.leaves, copied.rollups = slices.Clone(s.spans), slices.Clone(s.leaves), slices.Clone(s.rollups)
	return &copied
}

func (s *sliceSet) computeSize() int64 {
	return sumSliceSizes(s.leaves) + sumSliceSizes(s.rollups) + sliceOverhead*int64(len(s.spans)+len(s.fieldBounds))
}

// getSnapshots returns the bounds of the spans' snapshots, or zeros.
func (s *sliceSet) getSnapshots() (oldest, newest int64) {
	for _, covered := range s.spans {
		oldest, newest = min(cmp.Or(oldest, covered.Snapshot), covered.Snapshot), max(newest, covered.Snapshot)
	}
	return oldest, newest
}

// selectGrid returns the spans that have snapshot.
func (s *sliceSet) selectGrid(snapshot int64) (grid plan.Grid) {
	for _, covered := range s.spans {
		if covered.Snapshot == snapshot {
			grid = append(grid, covered.GridSpan)
		}
	}
	return grid
}

// listSnapshots returns the distinct snapshots of the spans.
func (s *sliceSet) listSnapshots() (snapshots []int64) {
	for _, covered := range s.spans {
		if !slices.Contains(snapshots, covered.Snapshot) {
			snapshots = append(snapshots, covered.Snapshot)
		}
	}
	return snapshots
}

// findSpan returns the index of the first span that ends at or after time.
func (s *sliceSet) findSpan(time int64) int {
	return sort.Search(len(s.spans), func(index int) bool { return s.spans[index].Max >= time })
}

// addSpan covers a range that has no span.
func (s *sliceSet) addSpan(added span) {
	s.spans = slices.Insert(s.spans, s.findSpan(added.Min), added)
}

// splitSpan makes time the start of a span, if it is covered. REQUIRES: no leaf has times on both sides.
func (s *sliceSet) splitSpan(time int64) {
	if index := s.findSpan(time); index < len(s.spans) && s.spans[index].Min < time {
		s.spans = slices.Insert(s.spans, index, s.spans[index])
		s.spans[index].Max, s.spans[index+1].Min = time-1, time
	}
}

// joinSpans joins adjacent spans that differ only in their range.
func (s *sliceSet) joinSpans() {
	joined := s.spans[:0]
	for _, next := range s.spans {
		if last := len(joined) - 1; last >= 0 && joined[last].Max+1 == next.Min && joined[last].Width == next.Width && next.Width != 0 &&
			joined[last].RowWidth == next.RowWidth && joined[last].Snapshot == next.Snapshot {
			joined[last].Max = next.Max
		} else {
			joined = append(joined, next)
		}
	}
	s.spans = joined
}

// removeRange ends the coverage of bounds, and of each leaf that overlaps it.
func (s *sliceSet) removeRange(bounds plan.TimeRange) {
	if first, end := findOverlapping(s.leaves, bounds); first < end {
		bounds = bounds.Extend(s.leaves[first].Bounds).Extend(s.leaves[end-1].Bounds)
		s.leaves = slices.Delete(s.leaves, first, end)
		first, end = findOverlapping(s.rollups, bounds)
		s.rollups = slices.Delete(s.rollups, first, end)
	}
	if s.splitSpan(bounds.Min); bounds.Max < math.MaxInt64 {
		s.splitSpan(bounds.Max + 1)
	}
	s.spans = slices.DeleteFunc(s.spans, func(covered span) bool { return bounds.Contains(covered.TimeRange) })
}

// restrictRange removes what is outside bounds, and the leaves that it cuts.
func (s *sliceSet) restrictRange(bounds plan.TimeRange) {
	if bounds.Min > math.MinInt64 {
		s.removeRange(plan.TimeRange{Min: math.MinInt64, Max: bounds.Min - 1})
	}
	if bounds.Max < math.MaxInt64 {
		s.removeRange(plan.TimeRange{Min: bounds.Max + 1, Max: math.MaxInt64})
	}
}

// listGaps returns the parts of bounds that no span covers. REQUIRES: bounds contains all spans.
func (s *sliceSet) listGaps(bounds plan.TimeRange) (gaps []plan.TimeRange) {
	for _, covered := range s.spans {
		if covered.Min > bounds.Min {
			gaps = append(gaps, plan.TimeRange{Min: bounds.Min, Max: covered.Min - 1})
		}
		if covered.Max == bounds.Max {
			return gaps
		}
		bounds.Min = covered.Max + 1
	}
	return append(gaps, bounds)
}

// invalidate removes what history shows to have changed, and reports whether there was any.
func (s *sliceSet) invalidate(history catalogclient.TableHistory) bool {
	var invalid []plan.TimeRange
	for _, covered := range s.spans {
		if covered.Snapshot < history.Epoch {
			invalid = append(invalid, covered.TimeRange)
		} else if expiredRevision := history.FindExpiredRevision(covered.Snapshot); expiredRevision > 0 {
			first, end := findOverlapping(s.leaves, covered.TimeRange)
			for index := first; index < end; index++ {
				if s.leaves[index].OldestRevision <= expiredRevision {
					invalid = append(invalid, covered.GetCell(s.leaves[index].Bounds.Min))
				}
			}
		}
	}
	for _, bounds := range invalid {
		s.removeRange(bounds)
	}
	return len(invalid) > 0
}

// addSlice adds events that the set lacks. REQUIRES: their bounds lie in one cell.
func (s *sliceSet) addSlice(source queryresult.Slice) {
	added := newSlice(source)
	first, end := findOverlapping(s.leaves, s.spans[s.findSpan(added.Bounds.Min)].GetCell(added.Bounds.Min))
	leaf := concatenateSlices(append(slices.Clone(s.leaves[first:end]), added)...)
	firstRollup, rollupEnd := findOverlapping(s.rollups, leaf.Bounds)
	if firstRollup == len(s.rollups) && firstRollup > 0 && first == end && s.rollups[firstRollup-1].Bounds.Max >= s.leaves[first-1].Bounds.Max {
		firstRollup-- // The last rollup takes the new leaves that follow it.
	}
	if rollupEnd == firstRollup+1 && (first == end || s.rollups[firstRollup].Bounds.Contains(s.leaves[first].Bounds.Extend(s.leaves[end-1].Bounds))) {
		s.rollups[firstRollup] = newRollup(s.rollups[firstRollup], added)
	} else {
		s.rollups = slices.Delete(s.rollups, firstRollup, rollupEnd)
	}
	s.leaves = slices.Replace(s.leaves, first, end, leaf)
}

// addRollups groups each run of leaves that has no rollup into 1, 2, 4 and so on. A refresh then merges a logarithmic number of
// partial results, and a sliding start dissolves a large rollup only after it has passed as many leaves. Those that begin before start get none.
func (s *sliceSet) addRollups(start int64) {
	const maxRollupCount = 32
	if len(s.rollups) > maxRollupCount {
		s.rollups = nil
	}
	s.rollups = slices.DeleteFunc(s.rollups, func(rollup slice) bool { return rollup.Bounds.Min < start })
	var rollups []slice
	s.visitRuns(start, func(run []slice) {
		for count := 1; len(run) > 0; count, run = 2*count, run[min(count, len(run)):] {
			if group := run[:min(count, len(run))]; len(group) > 1 {
				rollup := newRollup(group...)
				rollup.appendedCount = maxAppendedCount
				rollups = append(rollups, rollup)
			}
		}
	}, func(rollup slice) { rollups = append(rollups, rollup) })
	s.rollups = rollups
}

// visitRuns passes each leaf that begins at start or later, in order of time, either in a run to visitLeaves or as a part of its rollup.
// REQUIRES: no rollup begins before start.
func (s *sliceSet) visitRuns(start int64, visitLeaves func([]slice), visitRollup func(slice)) {
	leaves := s.leaves[sort.Search(len(s.leaves), func(index int) bool { return s.leaves[index].Bounds.Min >= start }):]
	for _, rollup := range s.rollups {
		first, end := findOverlapping(leaves, rollup.Bounds)
		visitLeaves(leaves[:first])
		visitRollup(rollup)
		leaves = leaves[end:]
	}
	visitLeaves(leaves)
}

// listPartials returns partial results whose merge is that of the leaves of visitRuns.
func (s *sliceSet) listPartials(start int64) (partials []queryresult.Partial) {
	s.visitRuns(start, func(run []slice) {
		for index := range run {
			partials = append(partials, run[index].Partial)
		}
	}, func(rollup slice) { partials = append(partials, rollup.Partial) })
	return partials
}

// recordFields notes that files within bounds have the fields of present.
func (s *sliceSet) recordFields(present plan.FieldSet, bounds plan.TimeRange) {
	recorded := map[int]plan.TimeRange{0: bounds}
	for index := 1; present != 0; index, present = index+1, present>>1 {
		if present&1 != 0 {
			recorded[index] = bounds
		}
	}
	for index, previous := range s.fieldBounds {
		if _, isPresent := recorded[index]; isPresent {
			previous = previous.Extend(bounds)
		}
		recorded[index] = previous
	}
	s.fieldBounds = recorded
}

// findFields returns the fields that files within bounds may have, and whether there may be any such file.
func (s *sliceSet) findFields(bounds plan.TimeRange) (present plan.FieldSet, hasFiles bool) {
	for index, recorded := range s.fieldBounds {
		if recorded.Overlaps(bounds) {
			if hasFiles = true; index > 0 {
				present |= 1 << (index - 1)
			}
		}
	}
	return present, hasFiles
}

// replaceRange replaces what s has in bounds by other, whose spans lie in bounds.
func (s *sliceSet) replaceRange(bounds plan.TimeRange, other *sliceSet) {
	s.removeRange(bounds)
	s.spans = slices.Insert(s.spans, s.findSpan(bounds.Min), other.spans...)
	first, _ := findOverlapping(s.leaves, bounds)
	s.leaves = slices.Insert(s.leaves, first, other.leaves...)
	first, end := findOverlapping(s.rollups, bounds)
	s.rollups = slices.Delete(s.rollups, first, end)
}
