package exec

import (
	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/queryresult"
)

// Finalize applies HAVING, ORDER BY, OFFSET and LIMIT and renders the rows. Afterwards only GetStats and Close are valid.
func (e *Executor) Finalize() (result *queryresult.Result, err error) {
	err = e.runtime.Run(int(e.runtime.Memory.Used), func(w *vector.Workspace) {
		if e.groups != nil {
			for _, table := range e.groups.ListTables() {
				e.groups.DrainTable(w, table, &e.rows)
			}
		} else if e.bounds != nil {
			e.bounds.Trim()
		}
		if result = e.rows.RenderResult(); e.groups != nil {
			result.Warnings = e.groups.ListWarnings()
		}
	})
	return result, err
}

// GetSortBound returns the value for Request.SortBound. REQUIRES: the plan has FindsSortBound, and Finalize has succeeded.
// Like GetNeededRange, it remains valid after Close.
func (e *Executor) GetSortBound() int64 { return e.bounds.Bound }
