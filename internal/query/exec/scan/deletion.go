package scan

import (
	"context"
	"slices"

	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

// DeletionMatcher finds the rows of one file that match any of some deletions. Query workers hide and compactors remove the rows that
// it finds, so both agree. It is not safe for concurrent use.
type DeletionMatcher struct {
	deletions []deletionScan
}

type deletionScan struct {
	Scanner
	// fallible is the conjunct that can fail, or nil. A row for which it does is no match, since an error would fail every query.
	fallible *plan.Expression
	// rowGroups ascends, and has those that no index excludes. It is nil before the first call.
	rowGroups []int
}

// NewDeletionMatcher returns a matcher of the TimeRange and the Filter of each plan, or nil if there is none.
func NewDeletionMatcher(plans []*plan.Plan) *DeletionMatcher {
	if len(plans) == 0 {
		return nil
	}
	m := &DeletionMatcher{deletions: make([]deletionScan, len(plans))}
	for index, p := range plans {
		deletion := &m.deletions[index]
		if last := len(p.Filter) - 1; last >= 0 && p.Filter[last].CanFail() {
			deletion.fallible, p = p.Filter[last], new(*p)
			p.Filter = p.Filter[:last]
		}
		deletion.Plan = p
	}
	return m
}

// RowRange is the rows of a row group from First to before End.
type RowRange struct{ First, End int }

// SelectRowGroups returns, in ascending order, the row groups that the indexes do not exclude. It releases the arenas of w.
func (m *DeletionMatcher) SelectRowGroups(ctx context.Context, w *vector.Workspace, footer *segment.Footer, source Source) (indexes []int) {
	for position := range m.deletions {
		indexes = append(indexes, m.deletions[position].listRowGroups(ctx, w, footer, source)...)
		w.ReleaseArenas()
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

func (d *deletionScan) listRowGroups(ctx context.Context, w *vector.Workspace, footer *segment.Footer, source Source) []int {
	if d.rowGroups == nil {
		d.rowGroups = d.SelectRowGroups(ctx, w, footer, source, d.Plan.TimeRange)
	}
	return d.rowGroups
}

// FindRows returns the matching rows of the row group with the given index, or nil if there is none. It releases the arenas of w, and
// adds the bytes that it reads to stats.
func (m *DeletionMatcher) FindRows(ctx context.Context, w *vector.Workspace, footer *segment.Footer, source Source, index int, stats *queryresult.ScanStats) (rows batch.RowSet) {
	m.AddRows(ctx, w, footer, source, index, RowRange{End: footer.RowGroups[index].RowCount}, &rows, stats)
	return rows
}

// AddRows is FindRows for the rows in selected. It adds them to rows, and evaluates no condition on a row that is already there.
func (m *DeletionMatcher) AddRows(ctx context.Context, w *vector.Workspace, footer *segment.Footer, source Source, index int, selected RowRange, rows *batch.RowSet, stats *queryresult.ScanStats) {
	for position := range m.deletions {
		deletion := &m.deletions[position]
		deletion.Stats = queryresult.ScanStats{}
		if _, mayMatch := slices.BinarySearch(deletion.listRowGroups(ctx, w, footer, source), index); mayMatch {
			rowCount := footer.RowGroups[index].RowCount
			if deletion.skippedRows = addOtherRows(w, *rows, selected, rowCount); deletion.skippedRows.CountRows() < rowCount {
				deletion.addRows(ctx, w, footer, source, index, rows)
			}
		}
		w.ReleaseArenas()
		stats.BytesRead += deletion.Stats.BytesRead
	}
}

// addOtherRows returns rows with those below rowCount that are not in selected. It does not modify rows.
func addOtherRows(w *vector.Workspace, rows batch.RowSet, selected RowRange, rowCount int) batch.RowSet {
	if selected == (RowRange{End: rowCount}) {
		return rows
	}
	w.Meter.Charge(rowCount)
	rows = slices.Clone(rows)
	for row := range rowCount {
		if row < selected.First || row >= selected.End {
			rows.Add(row)
		}
	}
	return rows
}

func (d *deletionScan) addRows(ctx context.Context, w *vector.Workspace, footer *segment.Footer, source Source, index int, rows *batch.RowSet) {
	g, selection := d.FilterRowGroup(ctx, w, footer, source, index, d.Plan.TimeRange)
	var condition *vector.Vector
	if f := (&vector.Frame{Workspace: w, Input: g, Selection: selection}); d.fallible != nil && len(selection) > 0 {
		condition = f.ConvertToTruths(f.Evaluate(d.fallible))
	}
	for position, row := range selection {
		if condition == nil || condition.Truths[condition.Codes[position]] == vector.TruthTrue {
			rows.Add(int(row))
		}
	}
}

// removeRows drops the elements of rows from the selection of f.
func removeRows(f *vector.Frame, rows batch.RowSet) {
	remaining := f.FrameArena.NewCodes(len(f.Selection))[:0]
	for _, row := range f.Selection {
		if !rows.Contains(int(row)) {
			remaining = append(remaining, row)
		}
	}
	f.Meter.Charge(len(f.Selection))
	f.Selection = remaining
}
