package exec

import (
	"slices"

	"github.com/zorvane/zorvane/internal/query/exec/aggregate"
	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/queryresult"
)

const (
	// maxParallelDrains bounds the executors that drain one table. Each has its own hash tables and first rows, which cost CPU.
	maxParallelDrains = 4
	// maxParallelRowCount is the largest LIMIT for which the groups are drained in parallel. Each executor renders that many rows.
	maxParallelRowCount = 2000
)

// ParallelRunner calls run for each index below count, in any number of goroutines and with Options for an executor of that
// call. It returns the first error, after all calls have returned.
type ParallelRunner func(count int, run func(index int, options Options) error) error

// Finalize applies HAVING, ORDER BY, OFFSET and LIMIT and renders the rows. Afterwards only GetStats and Close are valid.
// If runParallel is not nil, it is used to merge many groups.
func (e *Executor) Finalize(runParallel ParallelRunner) (result *queryresult.Result, err error) {
	err = e.runtime.Run(int(e.runtime.Memory.Used), func(w *vector.Workspace) {
		if e.groups != nil {
			for _, table := range e.groups.ListTables() {
				count := min(table.SpilledBytes/e.spillLimits.MinParallelBytes, maxParallelDrains)
				if runParallel == nil || count < 2 || table == e.groups.States && e.rows.RetainedCount > maxParallelRowCount {
					e.groups.DrainTable(w, table, &e.rows)
				} else {
					e.drainInParallel(w, table, count, runParallel)
				}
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

// drainInParallel is GroupTable.DrainTable by count executors. Each gets some of the partitions, which have no key in common.
func (e *Executor) drainInParallel(w *vector.Workspace, table *aggregate.StateTable, count int, runParallel ParallelRunner) {
	table.SpillLiveGroups(w)
	partials := make([]queryresult.Partial, count)
	drainShare := func(index int, options Options) error {
		options.spillLimits = e.spillLimits
		child := NewExecutor(e.plan, options)
		defer child.Close()
		share := child.groups.GetTable(table.Number)
		share.Partitions = table.Partitions[index*aggregate.PartitionCount/count : (index+1)*aggregate.PartitionCount/count]
		return child.runtime.Run(table.SpilledBytes, func(w *vector.Workspace) {
			if child.groups.DrainTable(w, share, &child.rows); share == child.groups.States {
				partials[index] = child.rows.Encode(w)
			} else {
				partials[index] = child.groups.States.AppendPieces(w, nil)
			}
		})
	}
	w.WaitWithoutScratch(func() { vector.AbortOnError(runParallel(count, drainShare)) })
	if table.ReleasePartitions(); table == e.groups.States {
		e.rows.Merge(w, slices.Concat(partials...))
	} else {
		e.groups.Merge(w, slices.Concat(partials...))
	}
}

// GetSortBound returns the value for Request.SortBound. REQUIRES: the plan has FindsSortBound, and Finalize has succeeded.
// Like GetNeededRange, it remains valid after Close.
func (e *Executor) GetSortBound() int64 { return e.bounds.Bound }
