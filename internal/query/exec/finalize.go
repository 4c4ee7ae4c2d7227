package exec

import "slices"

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
func (e *Executor) Finalize(runParallel ParallelRunner) (result *Result, err error) {
	err = e.runtime.run(int(e.runtime.memory.used), func(w *workspace) {
		if e.groups != nil {
			for _, table := range e.groups.listTables() {
				count := min(table.spilledBytes/e.runtime.spillLimits.minParallelBytes, maxParallelDrains)
				if runParallel == nil || count < 2 || table == e.groups.states && e.rows.retainedCount > maxParallelRowCount {
					e.groups.drainTable(w, table, &e.rows)
				} else {
					e.drainInParallel(w, table, count, runParallel)
				}
			}
		} else if e.bounds != nil {
			e.bounds.trim()
		}
		result = e.rows.renderResult()
	})
	return result, err
}

// drainInParallel is groupTable.drainTable by count executors. Each gets some of the partitions, which have no key in common.
func (e *Executor) drainInParallel(w *workspace, table *stateTable, count int, runParallel ParallelRunner) {
	table.spillLiveGroups(w)
	partials := make([]Partial, count)
	drainShare := func(index int, options Options) error {
		options.spillLimits = e.runtime.spillLimits
		child := NewExecutor(e.plan, options)
		defer child.Close()
		share := child.groups.getTable(table.number)
		share.partitions = table.partitions[index*partitionCount/count : (index+1)*partitionCount/count]
		return child.runtime.run(table.spilledBytes, func(w *workspace) {
			if child.groups.drainTable(w, share, &child.rows); share == child.groups.states {
				partials[index] = child.rows.encode(w)
			} else {
				partials[index] = child.groups.states.appendPieces(w, nil)
			}
		})
	}
	w.waitWithoutScratch(func() { abortOnError(runParallel(count, drainShare)) })
	if table.releasePartitions(); table == e.groups.states {
		e.rows.merge(w, slices.Concat(partials...))
	} else {
		e.groups.merge(w, slices.Concat(partials...))
	}
}
