package timeslice

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/platform/spill"
	"github.com/zorvane/zorvane/internal/query/exec"
	"github.com/zorvane/zorvane/internal/query/exec/aggregate"
	"github.com/zorvane/zorvane/internal/query/exec/codec"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/query/worker"
)

// A start that is not aligned cuts a leaf at each refresh, and the rows of that leaf are spread over whole row groups. So the leaves
// ahead of it also keep their matching rows, in the spill file, and a refresh aggregates those of the cut leaf (journal/kept-rows.md).
// Each leaf has its partial result too, so its rows can be dropped at any time.

// SpillRows moves the Rows of source to the spill file, unless they are few.
func (s *Store) SpillRows(source *queryresult.Slice) error {
	size := source.Rows.ComputeSize()
	if size < minSpilledBytes {
		return nil
	}
	data := make([]byte, 0, size+int64(binary.MaxVarintLen32*len(source.Rows)+2*spill.PageSize))
	for _, piece := range source.Rows {
		data = append(binary.AppendUvarint(data, uint64(len(piece))), piece...)
	}
	block, err := s.spillFile.Write(data)
	if err == nil {
		source.Rows, source.RowBlocks = nil, append(slices.Clip(source.RowBlocks), block)
	}
	return err
}

// spillLeaves calls SpillRows for each leaf of set, which is not shared.
func (s *Store) spillLeaves(set *sliceSet) error {
	for index := range set.leaves {
		if err := s.SpillRows(&set.leaves[index].Slice); err != nil {
			return err
		}
	}
	return nil
}

// readRows returns all kept rows of s.
func (s *slice) readRows() (queryresult.Partial, error) {
	rows := slices.Clip(s.Rows)
	for _, block := range s.RowBlocks {
		data, err := block.Read()
		if err != nil {
			return nil, err
		}
		for len(data) > 0 {
			length, size := binary.Uvarint(data)
			rows, data = append(rows, data[size:][:length]), data[size:][length:]
		}
	}
	return rows, nil
}

func (s *slice) sumRowBytes() int64 {
	byteCount := s.Rows.ComputeSize()
	for _, block := range s.RowBlocks {
		byteCount += block.GetSize()
	}
	return byteCount
}

// keptUsage describes the spans of a set that keep rows.
type keptUsage struct {
	leafCount int
	// leafBytes is the memory of their leaves, and rowBytes the size of their rows, wherever those are.
	leafBytes, rowBytes int64
	duration            float64
}

func (s *sliceSet) measureKeptRows() (usage keptUsage) {
	for _, covered := range s.spans {
		if covered.RowWidth != 0 {
			first, end := findOverlapping(s.leaves, covered.TimeRange)
			usage.leafCount, usage.leafBytes = usage.leafCount+end-first, usage.leafBytes+sumSliceSizes(s.leaves[first:end])
			for usage.duration += float64(getDuration(covered.TimeRange)) + 1; first < end; first++ {
				usage.rowBytes += s.leaves[first].sumRowBytes()
			}
		}
	}
	return usage
}

// findKeptRange returns the longest range around time in which all spans keep rows. If there is none, it is empty and ends just before time.
// REQUIRES: time is not math.MinInt64.
func (s *sliceSet) findKeptRange(time int64) plan.TimeRange {
	kept, index := plan.TimeRange{Min: time, Max: time - 1}, s.findSpan(time)
	for next := index; next < len(s.spans) && s.spans[next].RowWidth != 0 && s.spans[next].Min-1 <= kept.Max; next++ {
		kept = kept.Extend(s.spans[next].TimeRange)
	}
	for ; kept.Max >= time && index > 0 && s.spans[index-1].RowWidth != 0 && s.spans[index-1].Max == kept.Min-1; index-- {
		kept.Min = s.spans[index-1].Min
	}
	return kept
}

// findRetainedStart returns the time from which s serves a window that begins at start: that of the cell which is retention earlier,
// if the rows are kept from there on.
func (s *sliceSet) findRetainedStart(start, retention int64) int64 {
	if start == math.MinInt64 {
		return start
	}
	kept := s.findKeptRange(start)
	if kept.Max < start {
		return start
	}
	time := max(kept.Min, subtractSaturating(start, retention))
	return s.spans[s.findSpan(time)].GetCell(time).Min
}

// dropRows removes the rows of the cell of time and of all later ones. Their leaves remain.
func (s *sliceSet) dropRows(time int64) {
	if index := s.findSpan(time); index < len(s.spans) && s.spans[index].RowWidth != 0 && s.spans[index].Min < time {
		time = s.spans[index].GetCell(time).Min
		s.splitSpan(time)
	}
	for index := s.findSpan(time); index < len(s.spans); index++ {
		s.spans[index].RowWidth = 0
		for first, end := findOverlapping(s.leaves, s.spans[index].TimeRange); first < end; first++ {
			s.leaves[first].Rows, s.leaves[first].RowBlocks = nil, nil
		}
	}
}

// withoutKeptSpans returns a copy of s with gaps in place of the spans that keep rows.
func (s *sliceSet) withoutKeptSpans() *sliceSet {
	result := s.clone()
	for _, covered := range s.spans {
		if covered.RowWidth != 0 {
			result.removeRange(covered.TimeRange)
		}
	}
	return result
}

// findCutLeaf returns the index of the leaf that has times before and from start, or -1.
func (s *sliceSet) findCutLeaf(start int64) int {
	if first, end := findOverlapping(s.leaves, plan.TimeRange{Min: start, Max: start}); first < end && s.leaves[first].Bounds.Min < start {
		return first
	}
	return -1
}

// readCutRows sets u.cutRows. REQUIRES: u.set covers u.bounds.
func (u *update) readCutRows(ctx context.Context) (err error) {
	u.cutRows = nil
	index := u.set.findCutLeaf(u.start)
	if index < 0 {
		return nil
	}
	leaf, covered := u.set.leaves[index], u.set.spans[u.set.findSpan(u.start)]
	if leaf.sumRowBytes() == 0 {
		return fmt.Errorf("%w: the start %d cuts a leaf without rows", codec.ErrMalformedPartial, u.start)
	}
	isSplit := covered.Width > covered.RowWidth && leaf.sumRowBytes() > maxUnsplitBytes
	if isSplit {
		// A cell has several leaves if its spans were joined.
		first, end := findOverlapping(u.set.leaves, covered.GetCell(u.start))
		leaf = concatenateSlices(u.set.leaves[first:end]...)
	}
	query := u.store.Worker.OpenQuery(u.Tenant, worker.NewQueryID(time.Now()))
	defer query.Close()
	size := 2 * leaf.sumRowBytes() // A split copies the rows.
	if err := query.Budget().Reserve(size); err != nil {
		return err
	}
	defer query.Budget().Release(size)
	if u.cutRows, err = leaf.readRows(); err != nil || !isSplit {
		return err
	}
	parts := &sliceSet{spans: []span{covered}}
	parts.spans[0].TimeRange, parts.spans[0].Width = covered.GetCell(u.start), covered.RowWidth
	if parts.leaves, err = u.splitRows(ctx, u.cutRows, parts.spans[0].GridSpan, leaf.OldestRevision); err != nil {
		return err
	}
	if u.cutRows, index = nil, parts.findCutLeaf(u.start); index >= 0 {
		u.cutRows = parts.leaves[index].Rows
	}
	u.set.replaceRange(parts.spans[0].TimeRange, parts)
	return nil
}

// splitRows returns a leaf for each cell of cells that has pieces of rows.
func (u *update) splitRows(ctx context.Context, rows queryresult.Partial, cells plan.GridSpan, oldestRevision int64) (leaves []slice, err error) {
	parts := map[int64]*queryresult.Slice{}
	for _, piece := range rows {
		bounds, err := aggregate.GetRowBounds(piece)
		if err != nil || !cells.Contains(bounds) || !cells.GetCell(bounds.Min).Contains(bounds) {
			return nil, codec.ErrMalformedPartial
		}
		cellStart := cells.GetCell(bounds.Min).Min
		if parts[cellStart] == nil {
			parts[cellStart] = &queryresult.Slice{Bounds: bounds, OldestRevision: oldestRevision}
		}
		// A copy does not retain the other cells' rows.
		part := parts[cellStart]
		part.Bounds, part.Rows = part.Bounds.Extend(bounds), append(part.Rows, slices.Clone(piece))
	}
	whole := *u.Plan
	whole.TimeRange = cells.TimeRange
	err = u.compute(ctx, func(thread *worker.Thread) error {
		for _, cellStart := range slices.Sorted(maps.Keys(parts)) {
			part := parts[cellStart]
			err := mergePartial(thread, &whole, part.Rows, func(executor *exec.Executor) (err error) {
				part.Partial, err = executor.EncodePartial()
				return err
			})
			if err != nil {
				return err
			}
			leaves = append(leaves, newSlice(*part))
		}
		return nil
	})
	return leaves, err
}
