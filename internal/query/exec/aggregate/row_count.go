package aggregate

import "github.com/zorvane/zorvane/internal/query/exec/vector"

// AddRowCount adds rowCount rows. REQUIRES: the plan has no group keys, and each of its accumulators satisfies IsRowCount.
func (g *GroupTable) AddRowCount(w *vector.Workspace, rowCount int64) {
	g.States.addRows(w, nil, 1, func(rows *groupedRows) {
		for _, state := range g.States.accumulators {
			state.(*countAccumulator).counts[rows.groups[0]] += rowCount
		}
	})
}
