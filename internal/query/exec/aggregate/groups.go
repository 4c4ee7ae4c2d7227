// Package aggregate implements GROUP BY: the tables of groups, their spilling and merging, and the accumulators.
package aggregate

import (
	"slices"

	"github.com/zorvane/zorvane/internal/query/exec/codec"
	"github.com/zorvane/zorvane/internal/query/exec/scan"
	"github.com/zorvane/zorvane/internal/query/exec/sort"
	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/query/value"
)

// typedStates have loops over the rows for integers and for floats.
var typedStates = []plan.State{plan.SumState, plan.VarianceState, plan.MinState, plan.MaxState, plan.SampleState}

// GroupTable evaluates the GROUP BY keys and the aggregates of a plan.
//
// A DISTINCT aggregate is computed in two levels. Its set is a table without accumulators, whose keys are the
// plan's and the argument. The accumulator stays empty until DrainTable adds each group of the set to it as one row.
type GroupTable struct {
	plan   *plan.Plan
	States *StateTable
	// distinctSets has an element for each accumulator, which is nil unless that is Distinct.
	distinctSets []*StateTable
	// tallies has an element for each accumulator.
	tallies []numberTally
	// inputFields is nil until a piece of KeptRows is merged.
	inputFields []*plan.Expression
}

// NewGroupTable returns an empty table that charges r.
func NewGroupTable(p *plan.Plan, r *vector.Runtime, limits *SpillLimits) *GroupTable {
	g := &GroupTable{plan: p, States: newStateTable(r, limits, 0, len(p.GroupKeys)), distinctSets: make([]*StateTable, len(p.Accumulators))}
	g.States.hasJoinHash = p.HasJoinHash
	g.tallies = make([]numberTally, len(p.Accumulators))
	for index, definition := range p.Accumulators {
		if g.States.accumulators = append(g.States.accumulators, newAccumulator(r, definition.State, &g.tallies[index])); definition.Distinct {
			g.distinctSets[index] = newStateTable(r, limits, index+1, len(p.GroupKeys)+1)
		}
	}
	return g
}

// AddRows adds the selected rows of f.
func (g *GroupTable) AddRows(f *vector.Frame) {
	temporary := &f.StepArena
	defer temporary.ReleaseTo(temporary.GetMark())
	keys := make([]*vector.Vector, len(g.plan.GroupKeys))
	for index, key := range g.plan.GroupKeys {
		keys[index] = f.Evaluate(key).RequireSuccess()
	}
	g.States.addRows(f.Workspace, keys, len(f.Selection), func(rows *groupedRows) {
		if slices.ContainsFunc(g.plan.Accumulators, func(a plan.Accumulator) bool { return !a.Distinct && !a.IsRowCount() }) {
			rows.resolveGroups(temporary)
		}
		for index := range g.plan.Accumulators {
			mark := temporary.GetMark()
			g.accumulateRows(f, index, keys, rows)
			temporary.ReleaseTo(mark)
			f.Meter.Charge(5 * len(f.Selection))
		}
	})
}

// accumulateRows adds the rows of f to one accumulator.
func (g *GroupTable) accumulateRows(f *vector.Frame, index int, keys []*vector.Vector, rows *groupedRows) {
	definition, state, temporary := g.plan.Accumulators[index], g.States.accumulators[index], &f.StepArena
	if source, ok := f.Input.(*scan.RowGroup); ok {
		if extreme, isKnown := source.FindTimeExtreme(definition); isKnown {
			state.addRows(temporary, vector.ZeroCodes[:1], []*vector.Vector{vector.NewConstantVector(extreme, 1)})
			return
		}
	}
	positions := vector.IdentityCodes[:len(f.Selection)]
	if definition.Filter != nil {
		if positions = f.FindTrueRows(definition.Filter); len(positions) == 0 {
			return
		}
	}
	unfiltered := definition
	unfiltered.Filter = nil
	if counter, isCounter := state.(*countAccumulator); isCounter && unfiltered.IsRowCount() && len(positions) == len(f.Selection) {
		counter.addCounts(rows.groups, rows.rowCounts)
		return
	}
	arguments := make([]*vector.Vector, len(definition.Arguments))
	evaluate := f.Evaluate
	if definition.NeedsOnlyPresence() {
		evaluate = f.EvaluatePresence
	}
	for i, argument := range definition.Arguments {
		arguments[i] = evaluate(argument).SelectRows(temporary, positions).RequireSuccess()
	}
	if !definition.Distinct || len(keys) > 0 {
		// Every accumulator skips absent values. Dropping them here avoids an unpredictable branch per row of a sparse column.
		present := arguments[len(arguments)-1].KeepPresentRows(temporary, vector.IdentityCodes[:len(positions)])
		arguments, positions = vector.SelectRows(temporary, arguments, present), vector.SelectCodes(temporary, positions, present)
	}
	switch {
	case len(positions) == 0:
	case definition.Distinct:
		arguments[0] = g.tallies[index].readNumbers(f.Workspace, definition.State, arguments[0])
		g.distinctSets[index].addRows(f.Workspace, append(vector.SelectRows(temporary, keys, positions), arguments[0]), len(positions), func(*groupedRows) {})
	default:
		groups, last := vector.SelectCodes(temporary, rows.rowGroups, positions), len(arguments)-1
		if last == 0 && slices.Contains(typedStates, definition.State) && addMixedNumbers(f.Workspace, state, groups, arguments[0]) {
			g.tallies[index].numberCount += int64(len(groups))
			return
		}
		arguments[last] = g.tallies[index].readNumbers(f.Workspace, definition.State, arguments[last])
		state.addRows(temporary, groups, arguments)
	}
}

// ListTables returns the sets, and then states.
func (g *GroupTable) ListTables() []*StateTable {
	return slices.DeleteFunc(append(slices.Clip(g.distinctSets), g.States), func(t *StateTable) bool { return t == nil })
}

// Encode returns the groups of all tables as a partial result.
func (g *GroupTable) Encode(w *vector.Workspace) (partial queryresult.Partial) {
	for _, table := range g.ListTables() {
		partial = table.AppendPieces(w, partial)
	}
	return g.appendTallies(w, partial)
}

// Merge adds a result of Encode, or of KeptRows.Encode. It may retain pieces of partial.
func (g *GroupTable) Merge(w *vector.Workspace, partial queryresult.Partial) {
	for _, piece := range partial {
		in := codec.OpenPiece(w, piece)
		switch number := in.ReadIndex(getRowsNumber(g.plan) + 1); number {
		case getRowsNumber(g.plan):
			g.mergeKeptRows(w, in)
		case g.getTalliesNumber():
			g.mergeTallies(in)
		default:
			table := g.GetTable(number)
			in.Require(table != nil)
			table.merge(w, in, piece)
		}
	}
	for _, table := range g.ListTables() {
		table.compactIfDue(w)
	}
}

// groupInput presents a batch of groups as the input of a frame.
type groupInput struct {
	*vector.Workspace
	table  *GroupTable
	keys   []*vector.Vector
	groups []uint32
}

func (g groupInput) LoadVector(leaf *plan.Expression, selection []uint32) *vector.Vector {
	if leaf.Operation == plan.GroupKey {
		return g.keys[leaf.Index].SelectRows(&g.StepArena, selection).DropUnusedEntries(&g.StepArena)
	}
	aggregate, groups := g.table.plan.Aggregates[leaf.Index], vector.SelectCodes(&g.StepArena, g.groups, selection)
	state := g.table.States.accumulators[aggregate.AccumulatorIndex]
	if counter, isCounter := state.(*countAccumulator); isCounter {
		return vector.NewIntVector(value.Int, vector.Gather(g.StepArena.NewInts(len(groups)), counter.counts, groups), vector.IdentityCodes[:len(groups)])
	}
	results, kinds := g.StepArena.NewValues(len(groups)), uint(0)
	for position, group := range groups {
		results[position] = state.getResult(&g.StepArena, aggregate, group)
		kinds |= vector.GetKindBits(results[position])
		g.Meter.Charge(20)
	}
	return g.UnboxEntries(vector.NewBoxedVector(results, vector.IdentityCodes[:len(groups)]), kinds)
}

// GetTable returns the table with the given number, or nil. number is at most the number of accumulators.
func (g *GroupTable) GetTable(number int) *StateTable {
	if number == 0 {
		return g.States
	}
	return g.distinctSets[number-1]
}

// DrainTable empties one of the tables. It adds the groups of a set to their accumulator, and passes those of states that satisfy HAVING to rows.
func (g *GroupTable) DrainTable(w *vector.Workspace, table *StateTable, rows *sort.RowCollector) {
	if table == g.States {
		table.drain(w, func(keys []*vector.Vector, groups []uint32) {
			g.visitFrame(w, keys, groups, func(f *vector.Frame) { rows.AddRows(f, nil) })
		})
		return
	}
	table.drain(w, func(keys []*vector.Vector, groups []uint32) {
		for i, key := range keys {
			keys[i] = key.DropUnusedEntries(&w.StepArena)
		}
		last := len(keys) - 1
		g.States.addRows(w, keys[:last], len(groups), func(rows *groupedRows) {
			rows.resolveGroups(&w.StepArena)
			g.States.accumulators[table.Number-1].addRows(&w.StepArena, rows.rowGroups, keys[last:])
		})
	})
}

// visitFrame calls visit with a frame that selects those of groups that satisfy HAVING.
func (g *GroupTable) visitFrame(w *vector.Workspace, keys []*vector.Vector, groups []uint32, visit func(*vector.Frame)) {
	defer w.FrameArena.ReleaseTo(w.FrameArena.GetMark())
	f := vector.Frame{Workspace: w, Input: groupInput{w, g, keys, groups}, Selection: vector.IdentityCodes[:len(groups)]}
	if g.plan.Having != nil {
		f.FilterRows(g.plan.Having)
	}
	visit(&f)
}

// addMixedNumbers is state.AddRows for one argument of mixed numbers, as its integers and then its floats. It reports false for
// another argument. REQUIRES: every row has an entry.
func addMixedNumbers(w *vector.Workspace, state accumulator, groups []uint32, argument *vector.Vector) bool {
	numbers, temporary := w.UnboxNumbers(argument), &w.StepArena
	if numbers == nil {
		return false
	}
	for isFloat, part := range []*vector.Vector{numbers.Ints, numbers.Floats} {
		rows, count := temporary.NewCodes(len(groups)), 0
		for row, code := range argument.Codes {
			rows[count] = uint32(row)
			count += int(vector.ToByte(numbers.IsFloat[code] == uint8(isFloat)))
		}
		if count > 0 {
			state.addRows(temporary, vector.SelectCodes(temporary, groups, rows[:count]), []*vector.Vector{part.SelectRows(temporary, rows[:count])})
		}
	}
	return true
}
