package exec

import (
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/value"
)

// accumulator holds one plan.Accumulator for all groups.
type accumulator interface {
	// extend adds empty states up to groupCount.
	extend(groupCount int)
	// addRows adds row i of arguments to group groups[i]. No row is an Error.
	addRows(temporary *arena, groups []uint32, arguments []*vector)
	encode(out *encoder)
	// merge adds the encoded state of group i to group groups[i].
	merge(in *decoder, groups []uint32)
	// getResult may be called only after the last addRows or merge.
	getResult(aggregate plan.Aggregate, group uint32) value.Value
}

// groupTable assigns a dense number to each combination of key values, and holds the accumulators.
//
// keys[i] numbers the values of key i. pairs[i] numbers the combinations of
// keys 0 to i+1, as pairs of a combination of keys 0 to i and a value of key i+1.
// With no keys there is always exactly one group.
type groupTable struct {
	plan         *plan.Plan
	keys, pairs  []valueTable
	accumulators []accumulator
}

func newGroupTable(p *plan.Plan, r *runtime) *groupTable {
	keyCount := len(p.GroupKeys)
	tables := fill(make([]valueTable, max(2*keyCount-1, 0)), valueTable{runtime: r})
	g := &groupTable{plan: p, keys: tables[:keyCount], pairs: tables[keyCount:], accumulators: make([]accumulator, len(p.Accumulators))}
	for index, definition := range p.Accumulators {
		switch definition.State {
		case plan.CountState:
			g.accumulators[index] = &countAccumulator{runtime: r}
		case plan.SumState:
			g.accumulators[index] = &sumAccumulator{runtime: r}
		case plan.VarianceState:
			g.accumulators[index] = &varianceAccumulator{runtime: r}
		case plan.MinState:
			g.accumulators[index] = &extremeAccumulator{runtime: r, sign: -1}
		case plan.MaxState:
			g.accumulators[index] = &extremeAccumulator{runtime: r, sign: 1}
		case plan.MultisetState:
			g.accumulators[index] = newMultisetAccumulator(r, keyCount > 0)
		case plan.HistogramState:
			g.accumulators[index] = histogramAccumulator{newMultisetAccumulator(r, keyCount > 0)}
		case plan.HyperLogLogState:
			g.accumulators[index] = &hyperLogLogAccumulator{runtime: r}
		}
	}
	return g
}

func (g *groupTable) getGroupCount() int { return g.countCombinations(len(g.keys)) }

// countCombinations returns the number of combinations of the first keyCount keys.
func (g *groupTable) countCombinations(keyCount int) int {
	switch keyCount {
	case 0:
		return 1
	case 1:
		return g.keys[0].getCount()
	}
	return g.pairs[keyCount-2].getCount()
}

func (g *groupTable) extendAccumulators() {
	for _, state := range g.accumulators {
		state.extend(g.getGroupCount())
	}
}

// addRows adds the selected rows of f.
func (g *groupTable) addRows(f *frame) {
	temporary := &f.stepArena
	groups := f.frameArena.newCodes(len(f.selection))
	if len(g.keys) == 0 {
		groups = zeroCodes[:len(f.selection)]
	}
	mark := temporary.getMark()
	for index, key := range g.plan.GroupKeys {
		ids := g.keys[index].internVector(temporary, f.evaluate(key).requireSuccess())
		if index > 0 {
			ids = g.pairs[index-1].internPairs(temporary, groups, ids, g.countCombinations(index), g.keys[index].getCount())
		}
		copy(groups, ids)
		temporary.releaseTo(mark)
	}
	g.extendAccumulators()
	for index, definition := range g.plan.Accumulators {
		if source, ok := f.input.(*rowGroup); ok {
			if extreme, isKnown := source.findTimeExtreme(definition); isKnown {
				g.accumulators[index].addRows(temporary, groups[:1], []*vector{newConstantVector(extreme, 1)})
				continue
			}
		}
		var positions []uint32
		targets := groups
		if definition.Filter != nil {
			positions = f.findTrueRows(definition.Filter)
			targets = gather(temporary.newCodes(len(positions)), groups, positions)
		}
		if len(targets) > 0 {
			arguments := make([]*vector, len(definition.Arguments))
			for i, argument := range definition.Arguments {
				if arguments[i] = f.evaluate(argument); definition.Filter != nil {
					arguments[i] = arguments[i].withCodes(gather(temporary.newCodes(len(positions)), arguments[i].codes, positions))
				}
				arguments[i].requireSuccess()
			}
			g.accumulators[index].addRows(temporary, targets, arguments)
			f.meter.Charge(5 * len(targets))
		}
		temporary.releaseTo(mark)
	}
}

func (g *groupTable) encode(out *encoder) {
	g.extendAccumulators()
	for index := range g.keys {
		if g.keys[index].encodeValues(out); index > 0 {
			g.pairs[index-1].encodePairs(out)
		}
	}
	for _, state := range g.accumulators {
		state.encode(out)
	}
}

func (g *groupTable) merge(in *decoder) {
	groups := zeroCodes[:1]
	for index := range g.keys {
		ids := g.keys[index].mergeValues(in)
		if index > 0 {
			ids = g.pairs[index-1].mergePairs(in, groups, ids)
		}
		groups = ids
	}
	g.extendAccumulators()
	for _, state := range g.accumulators {
		state.merge(in, groups)
	}
}

func (g *groupTable) getKey(keyIndex int, group uint32) value.Value {
	for index := len(g.keys) - 1; index > 0; index-- {
		var id uint32
		if group, id = g.pairs[index-1].getPair(group); index == keyIndex {
			return g.keys[index].getValue(id)
		}
	}
	return g.keys[0].getValue(group)
}

// groupInput presents the groups from number first on as the input of a frame.
type groupInput struct {
	*workspace
	groups *groupTable
	first  uint32
}

func (g groupInput) loadVector(leaf *plan.Expression, selection []uint32) *vector {
	result := newBoxedVector(nil, identityCodes[:len(selection)])
	result.entryCount, result.codeLimit = len(selection), len(selection)
	if leaf.Operation == plan.AggregateResult {
		if state, isCount := g.groups.accumulators[g.groups.plan.Aggregates[leaf.Index].AccumulatorIndex].(*countAccumulator); isCount {
			result.layout, result.kind, result.ints = layoutInts, value.Int, gather(g.stepArena.newInts(len(selection)), state.counts[g.first:], selection)
			return result
		}
	}
	result.boxed = g.stepArena.newValues(len(selection))
	for position, row := range selection {
		if leaf.Operation == plan.GroupKey {
			result.boxed[position] = g.groups.getKey(leaf.Index, g.first+row)
		} else {
			aggregate := g.groups.plan.Aggregates[leaf.Index]
			result.boxed[position] = g.groups.accumulators[aggregate.AccumulatorIndex].getResult(aggregate, g.first+row)
		}
		g.meter.Charge(20)
	}
	return result
}

// emitRows passes the groups that satisfy HAVING to rows, in batches, so that its threshold discards most of them early.
func (g *groupTable) emitRows(w *workspace, rows *rowCollector) {
	const batchSize = 8192
	g.extendAccumulators()
	for first := 0; first < g.getGroupCount(); first += batchSize {
		f := frame{w, groupInput{w, g, uint32(first)}, identityCodes[:min(batchSize, g.getGroupCount()-first)]}
		if g.plan.Having != nil {
			f.filterRows(g.plan.Having)
		}
		rows.addRows(&f, nil)
		w.releaseArenas()
	}
}
