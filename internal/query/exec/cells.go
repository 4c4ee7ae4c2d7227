package exec

import (
	"cmp"
	"maps"
	"slices"

	"github.com/zorvane/zorvane/internal/query/exec/aggregate"
	"github.com/zorvane/zorvane/internal/query/exec/codec"
	"github.com/zorvane/zorvane/internal/query/exec/scan"
	"github.com/zorvane/zorvane/internal/query/exec/sort"
	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
)

// cellOverhead approximates the bytes of a cell with empty tables.
const cellOverhead = 1024

// cellTables is the state of a plan with a Grid. It has an element for each of Plan.ListMembers.
//
// Each piece of its Partial holds the index of a member, and the bounds, the oldest revision, the number of pieces of the state,
// those pieces and the kept rows of one of its cells.
type cellTables []*cellTable

func newCellTables(e *Executor) (tables cellTables) {
	for _, member := range e.plan.ListMembers() {
		tables = append(tables, &cellTable{executor: e, plan: member, cells: map[int64]*cell{}})
	}
	return tables
}

// cellTable has one state for each cell of plan that has a matching row.
type cellTable struct {
	executor *Executor
	plan     *plan.Plan
	// cells is keyed by the start of the cell.
	cells map[int64]*cell
}

type cell struct {
	bounds         plan.TimeRange
	oldestRevision int64
	// Only one of these is set.
	groups *aggregate.GroupTable
	rows   *sort.RowCollector
	// kept is nil outside a span with a RowWidth. keptGrid then has the cells of its pieces.
	kept     *aggregate.KeptRows
	keptGrid plan.Grid
}

func (c *cell) getState() scanState {
	if c.groups != nil {
		return c.groups
	}
	return c.rows
}

// extendCell returns the cell with the given times, after it has extended its bounds and its oldest revision.
func (t *cellTable) extendCell(times, bounds plan.TimeRange, oldestRevision int64) *cell {
	c, e := t.cells[times.Min], t.executor
	if c == nil {
		e.runtime.Memory.Charge(cellOverhead)
		if c = (&cell{bounds: bounds, oldestRevision: oldestRevision}); t.plan.Shape == plan.Events {
			c.rows = new(sort.NewRowCollector(t.plan, &e.runtime))
		} else {
			c.groups = aggregate.NewGroupTable(t.plan, &e.runtime, &e.spillLimits)
		}
		if width := t.plan.Grid.GetRowWidth(times.Min); width != 0 {
			c.keptGrid = plan.Grid{{TimeRange: times, Width: width}}
			c.kept = aggregate.NewKeptRows(t.plan, c.keptGrid[0], &e.runtime)
		}
		t.cells[times.Min] = c
	}
	c.bounds, c.oldestRevision = c.bounds.Extend(bounds), min(c.oldestRevision, oldestRevision)
	return c
}

// cellRows is the rows of one row group in one cell, or between two spans.
type cellRows struct {
	cell, bounds plan.TimeRange
	isInGrid     bool
	rowCount     int
	selection    []uint32
}

// addRows adds the rows of f, whose times are within bounds, to their cells.
func (t *cellTable) addRows(f *vector.Frame, g *scan.RowGroup, bounds plan.TimeRange, oldestRevision int64) {
	grid, bounds := t.plan.Grid, bounds.Intersect(t.plan.TimeRange)
	first, isInGrid := grid.FindCell(bounds.Min)
	parts := []cellRows{{cell: first, bounds: bounds, isInGrid: isInGrid, selection: f.Selection}}
	if !first.Contains(bounds) {
		parts = splitByCell(f, grid)
	}
	if len(parts) > 1 || grid.GetRowWidth(parts[0].cell.Min) != 0 {
		g.ShareFields(f.Selection)
	}
	for _, part := range parts {
		if !part.isInGrid {
			continue
		}
		mark, frame := f.StepArena.GetMark(), &vector.Frame{Workspace: f.Workspace, Input: g, Selection: part.selection}
		switch c := t.extendCell(part.cell, part.bounds, oldestRevision); {
		case c.rows != nil:
			c.rows.AddRows(frame, g)
		case c.kept != nil:
			c.groups.AddRows(frame)
			for _, kept := range splitByCell(frame, c.keptGrid) {
				c.kept.AddRows(&vector.Frame{Workspace: f.Workspace, Input: g, Selection: kept.selection})
			}
		case t.plan.Shape == plan.Groups:
			c.groups.AddRows(frame)
		default:
			g.SummarizeFields(part.selection, c.groups.AddRows)
		}
		f.StepArena.ReleaseTo(mark)
	}
}

// splitByCell partitions the selection of f. Neighbouring rows are mostly in one cell, so it works on runs.
func splitByCell(f *vector.Frame, grid plan.Grid) (parts []cellRows) {
	defer f.StepArena.ReleaseTo(f.StepArena.GetMark())
	times, partIndexes := scan.LoadTimes(f), map[int64]int{}
	runEnds, runParts := f.StepArena.NewCodes(len(f.Selection))[:0], f.StepArena.NewCodes(len(f.Selection))[:0]
	for start, index, previousIndex := 0, -1, -1; start < len(times.Codes); {
		// Rows near an edge alternate between its two cells.
		time := times.Ints[times.Codes[start]]
		if index, previousIndex = previousIndex, index; index < 0 || !parts[index].cell.Contains(plan.TimeRange{Min: time, Max: time}) {
			cell, isInGrid := grid.FindCell(time)
			var exists bool
			if index, exists = partIndexes[cell.Min]; !exists {
				index, partIndexes[cell.Min] = len(parts), len(parts)
				parts = append(parts, cellRows{cell: cell, bounds: plan.TimeRange{Min: time, Max: time}, isInGrid: isInGrid})
			}
		}
		part, end := &parts[index], start
		lowest, highest := part.bounds.Min, part.bounds.Max
		for ; end < len(times.Codes); end++ {
			time := times.Ints[times.Codes[end]]
			if uint64(time-part.cell.Min) > uint64(part.cell.Max-part.cell.Min) {
				break
			}
			lowest, highest = min(lowest, time), max(highest, time)
		}
		part.bounds, part.rowCount = plan.TimeRange{Min: lowest, Max: highest}, part.rowCount+end-start
		runEnds, runParts, start = append(runEnds, uint32(end)), append(runParts, uint32(index)), end
	}
	f.Meter.Charge(3*len(f.Selection) + 30*len(runEnds))
	if len(parts) == 1 {
		parts[0].selection = f.Selection
		return parts
	}
	for index := range parts {
		parts[index].selection = f.FrameArena.NewCodes(parts[index].rowCount)[:0]
	}
	start := uint32(0)
	for run, end := range runEnds {
		part := &parts[runParts[run]]
		part.selection, start = append(part.selection, f.Selection[start:end]...), end
	}
	return parts
}

// encodeSlices returns the cells in order of time.
func (t *cellTable) encodeSlices(w *vector.Workspace) (encoded []queryresult.Slice) {
	for _, c := range slices.SortedFunc(maps.Values(t.cells), func(a, b *cell) int { return cmp.Compare(a.bounds.Min, b.bounds.Min) }) {
		encoded = append(encoded, queryresult.Slice{Bounds: c.bounds, OldestRevision: c.oldestRevision, Partial: c.getState().Encode(w)})
		if c.kept != nil {
			encoded[len(encoded)-1].Rows = c.kept.Encode(w)
		}
	}
	return encoded
}

// Encode implements scanState.
func (tables cellTables) Encode(w *vector.Workspace) (partial queryresult.Partial) {
	for memberIndex, t := range tables {
		for _, slice := range t.encodeSlices(w) {
			partial = append(partial, codec.EncodePiece(w, func(out *codec.Encoder) {
				out.WriteCount(memberIndex)
				for _, word := range []int64{slice.Bounds.Min, slice.Bounds.Max, slice.OldestRevision} {
					out.WriteWord(uint64(word))
				}
				out.WriteCount(len(slice.Partial))
				for _, piece := range slices.Concat(slice.Partial, slice.Rows) {
					out.AttachBytes(piece)
				}
			}))
		}
	}
	return partial
}

// Merge implements scanState.
func (tables cellTables) Merge(w *vector.Workspace, partial queryresult.Partial) {
	for _, piece := range partial {
		in := codec.OpenPiece(w, piece)
		t := tables[in.ReadIndex(len(tables))]
		bounds, oldestRevision := plan.TimeRange{Min: int64(in.ReadWord()), Max: int64(in.ReadWord())}, int64(in.ReadWord())
		cell, exists := t.plan.Grid.FindCell(bounds.Min)
		in.Require(exists && cell.Contains(bounds))
		stateCount, pieces := in.ReadIndex(len(in.Data)), queryresult.Partial(nil)
		for len(in.Data) > 0 {
			pieces = append(pieces, in.ReadBytes())
		}
		c := t.extendCell(cell, bounds, oldestRevision)
		in.Require(stateCount == len(pieces) || stateCount < len(pieces) && c.kept != nil)
		if c.getState().Merge(w, pieces[:stateCount]); c.kept != nil {
			c.kept.Merge(w, pieces[stateCount:])
		}
	}
}

// EncodeSlices returns, for each of Plan.ListMembers, the partial result of each cell that has a matching row, in order of time.
// They are not charged to the budget. A plan without a Grid has one cell, whose OldestRevision is not set.
func (e *Executor) EncodeSlices() (encoded [][]queryresult.Slice, err error) {
	if encoded = make([][]queryresult.Slice, len(e.plan.ListMembers())); !e.hasInput {
		return encoded, nil
	}
	err = e.runtime.Run(int(e.runtime.Memory.Used), func(w *vector.Workspace) {
		for memberIndex, t := range e.cells {
			encoded[memberIndex] = t.encodeSlices(w)
		}
		if e.cells == nil {
			encoded[0] = []queryresult.Slice{{Bounds: e.plan.TimeRange, Partial: e.getState().Encode(w)}}
		}
	})
	return encoded, err
}

// EncodeNewestRows is EncodePartial for a NewestFirst plan. If the result needs no more rows, cutoff is the time of its last. The
// partial result has every row after that time.
func (e *Executor) EncodeNewestRows() (partial queryresult.Partial, cutoff *int64, err error) {
	err = e.runtime.Run(int(e.runtime.Memory.Used), func(w *vector.Workspace) {
		cutoff = e.rows.FindCutoff()
		partial = e.rows.Encode(w)
	})
	return partial, cutoff, err
}
