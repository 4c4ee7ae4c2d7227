package exec

import (
	"slices"

	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/plan"
)

// NeedsOnlyRowCount reports whether the result of p depends only on the number of rows in its time range.
func NeedsOnlyRowCount(p *plan.Plan) bool {
	return p.Shape == plan.Groups && len(p.Filter) == 0 && len(p.GroupKeys) == 0 &&
		!slices.ContainsFunc(p.Accumulators, func(a plan.Accumulator) bool { return !a.IsRowCount() })
}

// AddRowCount adds rowCount rows without a scan. REQUIRES: the plan satisfies NeedsOnlyRowCount.
func (e *Executor) AddRowCount(rowCount int64) error {
	if rowCount == 0 {
		return nil
	}
	e.hasInput = true
	return e.runtime.Run(0, func(w *vector.Workspace) {
		defer w.ReleaseArenas()
		e.groups.AddRowCount(w, rowCount)
	})
}
