package exec

import (
	"math"
	"strings"

	"github.com/zorvane/zorvane/internal/query/exec/aggregate"
	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/query/relation"
	"github.com/zorvane/zorvane/internal/query/value"
)

// The methods in this file let several executors each merge some of the hash partitions of a plan's groups. They require that the
// plan satisfies CanPartition, except for those that take the rows of its input.

// NewPartitionExecutor is NewExecutor for an executor that merges partitions only when it is told to.
func NewPartitionExecutor(p *plan.Plan, options Options) *Executor {
	e := NewExecutor(p, options)
	e.spillLimits.MinCompactionBytes = math.MaxInt
	return e
}

// TakePartitions removes the groups that have keys, and returns their states and the sets of their DISTINCT aggregates. What remains
// is small.
func (e *Executor) TakePartitions() (states, sets *aggregate.PartitionedGroups, err error) {
	err = e.runtime.Run(int(e.runtime.Memory.Used), func(w *vector.Workspace) { states, sets = e.groups.TakePartitions(w) })
	return states, sets, err
}

// GetSpilledBytes returns the size of the groups that are in partitions. Any plan may call it.
func (e *Executor) GetSpilledBytes() int64 {
	if e.groups == nil {
		return 0
	}
	return int64(e.groups.GetSpilledBytes())
}

// CompactGroups merges the partitions, so that each key occurs once.
func (e *Executor) CompactGroups() error {
	return e.runtime.Run(int(e.runtime.Memory.Used), e.groups.Compact)
}

// DrainSets adds the values in the sets of the DISTINCT aggregates to the states. REQUIRES: no other executor has one of those values.
func (e *Executor) DrainSets() error {
	return e.runtime.Run(int(e.runtime.Memory.Used), func(w *vector.Workspace) {
		for _, table := range e.groups.ListTables() {
			if table != e.groups.States {
				e.groups.DrainTable(w, table, nil)
			}
		}
	})
}

// DrainRows returns the first rows that the groups give, for MergeRows. REQUIRES: the plan has keys, and no other executor has a
// part of one of the groups.
func (e *Executor) DrainRows() (rows queryresult.Partial, err error) {
	err = e.runtime.Run(int(e.runtime.Memory.Used), func(w *vector.Workspace) {
		e.groups.DrainTable(w, e.groups.States, &e.rows)
		rows = e.rows.Encode(w)
	})
	return rows, err
}

// MergeRows adds a result of DrainRows to those that Finalize renders.
func (e *Executor) MergeRows(rows queryresult.Partial) error {
	return e.runtime.Run(4*int(rows.ComputeSize()), func(w *vector.Workspace) { e.rows.Merge(w, rows) })
}

// AddPartitionedInput adds the rows of the plan's Input. inputs has an executor for each of Input.ListStages, with the same
// partitions of that stage's states. REQUIRES: the plan has ReadsPartitions.
func (e *Executor) AddPartitionedInput(inputs []*Executor) error {
	tables := make([]*aggregate.GroupTable, len(inputs))
	for index, input := range inputs {
		tables[index] = input.groups
	}
	run := func(index int, operation func(*vector.Workspace)) error {
		return inputs[index].runtime.Run(vector.MaxWorkspaceSize, operation)
	}
	return aggregate.VisitKeyBatches(tables, run, func(batches []aggregate.KeyBatch) error {
		budget := &vector.CountingBudget{Budget: e.options.Budget}
		defer budget.ReleaseAll()
		outputs := map[int][][]value.Value{}
		for index, input := range inputs {
			err := run(index, func(w *vector.Workspace) {
				outputs[input.plan.Stage] = input.evaluateOutputs(w, batches[index], budget)
			})
			if err != nil {
				return err
			}
		}
		table, err := relation.BuildFromOutputs(e.plan.Input, outputs, budget.Reserve, e.options.Yield)
		if err != nil {
			return err
		}
		return e.AddColumns(table.Columns, table.Counts, table.RowCount)
	})
}

// evaluateOutputs returns each output of the plan for the groups of batch. It charges them to budget.
func (e *Executor) evaluateOutputs(w *vector.Workspace, batch aggregate.KeyBatch, budget vector.Budget) [][]value.Value {
	columns := make([][]value.Value, len(e.plan.Outputs))
	e.groups.VisitBatch(w, batch, func(f *vector.Frame) {
		if len(f.Selection) == 0 {
			return
		}
		for index, output := range e.plan.Outputs {
			mark := w.StepArena.GetMark()
			evaluated, textSize := f.Evaluate(output).RequireSuccess(), 0
			vector.AbortOnError(budget.Reserve(int64(len(f.Selection) * vector.GetSize[value.Value]())))
			added := make([]value.Value, len(f.Selection))
			for row := range added {
				added[row] = evaluated.GetRow(row)
				textSize += len(added[row].Text)
			}
			// The text belongs to the table of groups, which the next batch reuses.
			vector.AbortOnError(budget.Reserve(int64(textSize)))
			var text strings.Builder
			text.Grow(textSize)
			for row := range added {
				start := text.Len()
				text.WriteString(added[row].Text)
				added[row].Text = text.String()[start:]
				w.Meter.Charge(20 + (text.Len()-start)/4)
			}
			if columns[index] == nil {
				columns[index] = added
			} else {
				columns[index] = append(columns[index], added...)
			}
			w.StepArena.ReleaseTo(mark)
		}
	})
	return columns
}
