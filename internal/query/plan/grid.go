package plan

import (
	"math"
	"sort"
)

// Grid divides event time into cells. Its spans are disjoint and ascending, and a time outside them is in no cell.
type Grid []GridSpan

// GridSpan is a range of equal cells. They start at multiples of Width, except that the range cuts the first and the last.
// A Width of 0 makes the range one cell.
type GridSpan struct {
	TimeRange
	Width int64
	// RowWidth, if not 0, makes each cell also keep its rows, in pieces that do not cross a multiple of it. It requires a plan with ListInputFields.
	RowWidth int64 `cbor:",omitempty"`
}

// GetCell returns the cell of time. REQUIRES: time is in s.
func (s GridSpan) GetCell(time int64) TimeRange {
	if s.Width == 0 {
		return s.TimeRange
	}
	offset := time % s.Width
	if offset < 0 {
		offset += s.Width
	}
	// The differences are unsigned, since a span can be longer than math.MaxInt64.
	return TimeRange{time - int64(min(uint64(offset), uint64(time-s.Min))), time + int64(min(uint64(s.Width-1-offset), uint64(s.Max-time)))}
}

// FindCell returns the cell of time. If there is none, it returns the range between spans that holds time.
func (g Grid) FindCell(time int64) (cell TimeRange, exists bool) {
	index := sort.Search(len(g), func(index int) bool { return g[index].Max >= time })
	if index < len(g) && g[index].Min <= time {
		return g[index].GetCell(time), true
	}
	cell = TimeRange{math.MinInt64, math.MaxInt64}
	if index > 0 {
		cell.Min = g[index-1].Max + 1
	}
	if index < len(g) {
		cell.Max = g[index].Min - 1
	}
	return cell, false
}

// Overlaps reports whether a time of bounds is in a cell.
func (g Grid) Overlaps(bounds TimeRange) bool {
	cell, exists := g.FindCell(bounds.Min)
	return exists || cell.Max < bounds.Max
}

// GetRowWidth returns the RowWidth of the span of time, or 0.
func (g Grid) GetRowWidth(time int64) int64 {
	if index := sort.Search(len(g), func(index int) bool { return g[index].Max >= time }); index < len(g) && g[index].Min <= time {
		return g[index].RowWidth
	}
	return 0
}

// Divides reports whether the times of rows within bounds matter: bounds has times on both sides of a cell's edge, or its cell keeps
// rows. It is false for an empty grid.
func (g Grid) Divides(bounds TimeRange) bool {
	cell, _ := g.FindCell(bounds.Min)
	return cell.Max < bounds.Max || g.GetRowWidth(bounds.Min) != 0
}

// WithGrid returns a copy of p that reads the times of grid in place of its TimeRange. A plan with a TimeOrder reads all times
// from the first cell to the last, and has one result. Any other has a partial result for each cell, and cannot be finalized.
// REQUIRES: grid is not empty.
func (p *Plan) WithGrid(grid Grid) *Plan {
	copied := *p
	if copied.TimeRange = (TimeRange{grid[0].Min, grid[len(grid)-1].Max}); p.TimeOrder == Unordered {
		copied.Grid = grid
	}
	return &copied
}
