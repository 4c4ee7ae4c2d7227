package exec

import (
	"slices"

	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/value"
)

// typedStates have loops over the rows for integers and for floats.
var typedStates = []plan.State{plan.SumState, plan.VarianceState, plan.MinState, plan.MaxState, plan.SampleState}

// groupTable evaluates the GROUP BY keys and the aggregates of a plan.
//
// A DISTINCT aggregate is computed in two levels. Its set is a table without accumulators, whose keys are the
// plan's and the argument. The accumulator stays empty until drainTable adds each group of the set to it as one row.
type groupTable struct {
	plan   *plan.Plan
	states *stateTable
	// distinctSets has an element for each accumulator, which is nil unless that is Distinct.
	distinctSets []*stateTable
}

func newGroupTable(p *plan.Plan, r *runtime) *groupTable {
	g := &groupTable{plan: p, states: newStateTable(r, 0, len(p.GroupKeys)), distinctSets: make([]*stateTable, len(p.Accumulators))}
	for index, definition := range p.Accumulators {
		if g.states.accumulators = append(g.states.accumulators, newAccumulator(r, definition.State)); definition.Distinct {
			g.distinctSets[index] = newStateTable(r, index+1, len(p.GroupKeys)+1)
		}
	}
	return g
}

// addRows adds the selected rows of f.
func (g *groupTable) addRows(f *frame) {
	temporary := &f.stepArena
	defer temporary.releaseTo(temporary.getMark())
	keys := make([]*vector, len(g.plan.GroupKeys))
	for index, key := range g.plan.GroupKeys {
		keys[index] = f.evaluate(key).requireSuccess()
	}
	g.states.addRows(f.workspace, keys, len(f.selection), func(rows *groupedRows) {
		if slices.ContainsFunc(g.plan.Accumulators, func(a plan.Accumulator) bool { return !a.Distinct && !a.IsRowCount() }) {
			rows.resolveGroups(temporary)
		}
		for index := range g.plan.Accumulators {
			mark := temporary.getMark()
			g.accumulateRows(f, index, keys, rows)
			temporary.releaseTo(mark)
			f.meter.Charge(5 * len(f.selection))
		}
	})
}

// accumulateRows adds the rows of f to one accumulator.
func (g *groupTable) accumulateRows(f *frame, index int, keys []*vector, rows *groupedRows) {
	definition, state, temporary := g.plan.Accumulators[index], g.states.accumulators[index], &f.stepArena
	if counter, isCounter := state.(*countAccumulator); isCounter && definition.IsRowCount() {
		counter.addCounts(rows.groups, rows.rowCounts)
		return
	}
	if source, ok := f.input.(*rowGroup); ok {
		if extreme, isKnown := source.findTimeExtreme(definition); isKnown {
			state.addRows(temporary, zeroCodes[:1], []*vector{newConstantVector(extreme, 1)})
			return
		}
	}
	positions := identityCodes[:len(f.selection)]
	if definition.Filter != nil {
		if positions = f.findTrueRows(definition.Filter); len(positions) == 0 {
			return
		}
	}
	arguments := make([]*vector, len(definition.Arguments))
	evaluate := f.evaluate
	if definition.NeedsOnlyPresence() {
		evaluate = f.evaluatePresence
	}
	for i, argument := range definition.Arguments {
		arguments[i] = evaluate(argument).selectRows(temporary, positions).requireSuccess()
	}
	if !definition.Distinct || len(keys) > 0 {
		// Every accumulator skips absent values. Dropping them here spares a sparse column an unpredictable branch per row.
		present := arguments[len(arguments)-1].keepPresentRows(temporary, identityCodes[:len(positions)])
		arguments, positions = selectRows(temporary, arguments, present), selectCodes(temporary, positions, present)
	}
	switch {
	case len(positions) == 0:
	case definition.Distinct:
		g.distinctSets[index].addRows(f.workspace, append(selectRows(temporary, keys, positions), arguments[0]), len(positions), func(*groupedRows) {})
	default:
		hasTypedLoops := len(arguments) == 1 && slices.Contains(typedStates, definition.State)
		if groups := selectCodes(temporary, rows.rowGroups, positions); !hasTypedLoops || !f.addMixedNumbers(state, groups, arguments[0]) {
			state.addRows(temporary, groups, arguments)
		}
	}
}

// listTables returns the sets, and then states.
func (g *groupTable) listTables() []*stateTable {
	return slices.DeleteFunc(append(slices.Clip(g.distinctSets), g.states), func(t *stateTable) bool { return t == nil })
}

func (g *groupTable) encode(w *workspace) (partial Partial) {
	for _, table := range g.listTables() {
		partial = table.appendPieces(w, partial)
	}
	return partial
}

func (g *groupTable) merge(w *workspace, partial Partial) {
	for _, piece := range partial {
		in := w.openPiece(piece)
		table := g.getTable(in.readIndex(len(g.distinctSets) + 1))
		in.require(table != nil)
		table.merge(w, in, piece)
	}
	for _, table := range g.listTables() {
		table.compactIfDue(w)
	}
}

// groupInput presents a batch of groups as the input of a frame.
type groupInput struct {
	*workspace
	table  *groupTable
	keys   []*vector
	groups []uint32
}

func (g groupInput) loadVector(leaf *plan.Expression, selection []uint32) *vector {
	if leaf.Operation == plan.GroupKey {
		return g.keys[leaf.Index].selectRows(&g.stepArena, selection).dropUnusedEntries(&g.stepArena)
	}
	aggregate, groups := g.table.plan.Aggregates[leaf.Index], selectCodes(&g.stepArena, g.groups, selection)
	state := g.table.states.accumulators[aggregate.AccumulatorIndex]
	if counter, isCounter := state.(*countAccumulator); isCounter {
		return newIntVector(value.Int, gather(g.stepArena.newInts(len(groups)), counter.counts, groups), identityCodes[:len(groups)])
	}
	results, kinds := g.stepArena.newValues(len(groups)), uint(0)
	for position, group := range groups {
		results[position] = state.getResult(&g.stepArena, aggregate, group)
		kinds |= getKindBits(results[position])
		g.meter.Charge(20)
	}
	return g.unboxEntries(newBoxedVector(results, identityCodes[:len(groups)]), kinds)
}

// getTable returns the table with the given number, or nil. number is at most the number of accumulators.
func (g *groupTable) getTable(number int) *stateTable {
	if number == 0 {
		return g.states
	}
	return g.distinctSets[number-1]
}

// drainTable empties one of the tables. It adds the groups of a set to their accumulator, and passes those of states that satisfy HAVING to rows.
func (g *groupTable) drainTable(w *workspace, table *stateTable, rows *rowCollector) {
	if table == g.states {
		table.drain(w, func(keys []*vector, groups []uint32) {
			defer w.frameArena.releaseTo(w.frameArena.getMark())
			f := frame{w, groupInput{w, g, keys, groups}, identityCodes[:len(groups)]}
			if g.plan.Having != nil {
				f.filterRows(g.plan.Having)
			}
			rows.addRows(&f, nil)
		})
		return
	}
	table.drain(w, func(keys []*vector, groups []uint32) {
		for i, key := range keys {
			keys[i] = key.dropUnusedEntries(&w.stepArena)
		}
		last := len(keys) - 1
		g.states.addRows(w, keys[:last], len(groups), func(rows *groupedRows) {
			rows.resolveGroups(&w.stepArena)
			g.states.accumulators[table.number-1].addRows(&w.stepArena, rows.rowGroups, keys[last:])
		})
	})
}
