package plan

import (
	"slices"

	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/sql"
	"github.com/zorvane/zorvane/internal/query/value"
)

// State is the kind of data that an Accumulator keeps for each group.
type State uint8

// The values of State.
const (
	// CountState counts values other than NULL.
	CountState State = iota
	// SumState holds the count and the sum of numbers.
	SumState
	// VarianceState holds the count, mean and squared deviation of numbers.
	VarianceState
	// MinState and MaxState hold the extreme of the last argument, and the first argument in that row. Up to
	// MaxTieRankCount arguments between those are integers that break ties, with NULL as zero.
	MinState
	MaxState
	// SampleState holds all values.
	SampleState
	// HistogramState holds the bins of a DDSketch.
	HistogramState
	// HyperLogLogState holds a HyperLogLog sketch.
	HyperLogLogState
)

// MaxTieRankCount is the largest number of arguments that break the ties of MinState or MaxState.
const MaxTieRankCount = 2

// Accumulator is per-group state that one or more Aggregates read.
type Accumulator struct {
	State     State
	Arguments []*Expression
	// Filter, if set, selects the rows that the accumulator sees.
	Filter *Expression
	// Distinct makes the accumulator see each value once in each group.
	Distinct bool
}

// IsRowCount reports whether the accumulator is that of count(*), without a filter.
func (a Accumulator) IsRowCount() bool {
	return a.State == CountState && a.Filter == nil && !a.Distinct && a.Arguments[0].Constant.IsTrue()
}

// NeedsOnlyPresence reports whether the state depends only on which values of the argument are NULL.
func (a Accumulator) NeedsOnlyPresence() bool { return a.State == CountState && !a.Distinct }

func (a Accumulator) appendIdentity(data []byte) []byte {
	data = appendDigests(value.NewBool(a.Distinct).AppendEncoded(append(data, byte(a.State))), a.Arguments...)
	if a.Filter == nil {
		return appendDigests(data)
	}
	return appendDigests(data, a.Filter)
}

// Statistic is a result computed from a State.
type Statistic uint8

// The values of Statistic.
const (
	Count Statistic = iota
	Sum
	Average
	Extreme
	SampleVariance
	PopulationVariance
	SampleDeviation
	PopulationDeviation
	// ItemList and JoinedItems are the array and the concatenation of the values in ordered items.
	ItemList
	JoinedItems
	DiscreteQuantile
	ContinuousQuantile
)

// Aggregate is one aggregate call.
type Aggregate struct {
	// AccumulatorIndex is an index into Plan.Accumulators.
	AccumulatorIndex int
	Statistic        Statistic
	// Quantile is in [0, 1], for the two quantile statistics.
	Quantile float64
	// Separator is that of JoinedItems.
	Separator string
	// SkipsRepeats is DISTINCT for ItemList and JoinedItems.
	SkipsRepeats bool
}

var aggregateFunctions = map[string]struct {
	state         State
	statistic     Statistic
	argumentCount int
}{
	"count": {CountState, Count, 1}, "count_if": {CountState, Count, 1},
	"sum": {SumState, Sum, 1}, "avg": {SumState, Average, 1}, "mean": {SumState, Average, 1},
	"min": {MinState, Extreme, 1}, "max": {MaxState, Extreme, 1}, "any_value": {MinState, Extreme, 1},
	"bool_and": {MinState, Extreme, 1}, "bool_or": {MaxState, Extreme, 1},
	"arg_min": {MinState, Extreme, 2}, "min_by": {MinState, Extreme, 2}, "arg_max": {MaxState, Extreme, 2}, "max_by": {MaxState, Extreme, 2},
	"var_samp": {VarianceState, SampleVariance, 1}, "variance": {VarianceState, SampleVariance, 1}, "var_pop": {VarianceState, PopulationVariance, 1},
	"stddev_samp": {VarianceState, SampleDeviation, 1}, "stddev": {VarianceState, SampleDeviation, 1}, "stddev_pop": {VarianceState, PopulationDeviation, 1},
	"median": {SampleState, ContinuousQuantile, 1}, "quantile_cont": {SampleState, ContinuousQuantile, 2},
	"quantile_disc": {SampleState, DiscreteQuantile, 2}, "quantile": {SampleState, DiscreteQuantile, 2},
	"list": {SampleState, ItemList, 1}, "array_agg": {SampleState, ItemList, 1}, "first": {MinState, Extreme, 1}, "last": {MaxState, Extreme, 1},
	"string_agg": {SampleState, JoinedItems, 2}, "group_concat": {SampleState, JoinedItems, 2}, "listagg": {SampleState, JoinedItems, 2},
	"approx_quantile":       {HistogramState, DiscreteQuantile, 2},
	"approx_count_distinct": {HyperLogLogState, Count, 1},
}

// bindAggregate adds the call to the plan unless an equal one is there, and returns a reference to it.
func (b *binder) bindAggregate(node *sql.Node) *Expression {
	definition := aggregateFunctions[node.Text]
	accumulator := Accumulator{State: definition.state}
	aggregate := Aggregate{Statistic: definition.statistic, Quantile: 0.5}
	if node.Text == "count" && !node.Distinct && (len(node.Arguments) == 0 || node.Arguments[0].Kind == sql.Star) {
		accumulator.Arguments = []*Expression{newConstant(value.NewBool(true), node.Offset)}
	} else {
		for _, argument := range node.Arguments {
			accumulator.Arguments = append(accumulator.Arguments, b.bindRowExpression(argument, "another aggregate"))
		}
	}
	if len(accumulator.Arguments) != definition.argumentCount {
		panic(sql.Errorf(node.Offset, "%s takes %d arguments, not %d", node.Text, definition.argumentCount, len(accumulator.Arguments)))
	}
	if node.Filter != nil {
		accumulator.Filter = b.coerceCondition(b.bindRowExpression(node.Filter, "FILTER"))
	}
	if node.Text == "count_if" {
		accumulator.Arguments[0] = b.newCall("case", node.Offset, accumulator.Arguments[0], newConstant(value.NewBool(true), node.Offset), newConstant(value.Value{}, node.Offset))
	}
	if (node.Text == "bool_and" || node.Text == "bool_or") && accumulator.Arguments[0].staticType != function.Boolean {
		accumulator.Arguments[0] = b.newCall(function.AsCondition, node.Offset, accumulator.Arguments[0])
	}
	if definition.statistic >= DiscreteQuantile && definition.argumentCount == 2 {
		quantile, fraction := accumulator.Arguments[1], accumulator.Arguments[1].Constant.AsNumber()
		aggregate.Quantile, accumulator.Arguments = fraction.Float(), accumulator.Arguments[:1]
		if isInRange := aggregate.Quantile >= 0 && aggregate.Quantile <= 1; !fraction.IsNumber() && quantile.Operation != Placeholder || !isInRange {
			panic(sql.Errorf(quantile.offset, "the quantile must be a constant from 0 to 1"))
		} else if len(node.OrderBy) > 0 && node.OrderBy[0].Descending {
			panic(sql.Errorf(node.Offset, "a quantile in descending order is not supported; subtract the fraction from 1"))
		}
	}
	if node.Distinct && definition.statistic != Extreme && definition.state != HyperLogLogState {
		if definition.statistic > Average || node.Text == "count_if" {
			panic(sql.Errorf(node.Offset, "%s does not support DISTINCT", node.Text))
		}
		accumulator.Distinct = true
	}
	if accumulator.Distinct || definition.state == HyperLogLogState {
		rejectAmbiguousKey(accumulator.Arguments[0])
	}
	if definition.statistic == Extreme && definition.argumentCount == 2 {
		accumulator.Arguments = slices.Insert(accumulator.Arguments, 1, b.listTieRanks(accumulator.Arguments[1])...)
	}
	if definition.statistic == ContinuousQuantile {
		accumulator.Arguments[0] = b.requireTimeInRange(accumulator.Arguments[0])
	}
	argument := accumulator.Arguments[0]
	if accumulator.State == HistogramState && argument.IsTime() {
		// The error of a histogram is relative to the value, and 1% of a Unix time is half a year.
		accumulator.State = SampleState
	}
	switch accumulator.State {
	case SumState, VarianceState, HistogramState:
		return b.bindNumericAggregate(node.Text, node.Offset, argument, func(numbers *Expression) *Expression {
			accumulator.Arguments[0] = numbers
			return b.addAggregate(node, accumulator, aggregate, function.Unknown)
		})
	case MinState, MaxState, SampleState:
		return b.addAggregate(node, accumulator, aggregate, argument.staticType)
	}
	return b.addAggregate(node, accumulator, aggregate, function.Unknown)
}

// bindNumericAggregate applies aggregateNumbers, which skips other kinds, to argument. A predicate counts as 0 or 1, and a time
// or an interval as its seconds.
func (b *binder) bindNumericAggregate(name string, offset int, argument *Expression, aggregateNumbers func(*Expression) *Expression) *Expression {
	switch known := argument.staticType; {
	case known == function.Boolean:
		return aggregateNumbers(b.newCall("boolean to integer", offset, argument))
	case !known.IsTemporal():
		return aggregateNumbers(argument)
	case known.IsTime() && name == "sum":
		panic(sql.Errorf(offset, "timestamps have no sum"))
	case aggregateFunctions[name].state == VarianceState:
		panic(sql.Errorf(offset, "%s needs numbers; convert a timestamp or an interval to seconds with epoch", name))
	}
	seconds := aggregateNumbers(b.newCall("epoch", offset, argument))
	if argument.IsTime() {
		return b.newCall("to_timestamp", offset, seconds)
	}
	return b.newCall("*", offset, seconds, newConstant(value.Value{Kind: value.Interval, Bits: 1e9}, offset))
}

func (b *binder) addAggregate(node *sql.Node, accumulator Accumulator, aggregate Aggregate, resultType function.Type) *Expression {
	aggregate.AccumulatorIndex = intern(b.accumulatorIndexes, &b.plan.Accumulators, string(accumulator.appendIdentity(nil)), accumulator)
	subject, returnsSubject := accumulator.Arguments[0], aggregate.Statistic == Extreme || aggregate.Statistic == DiscreteQuantile
	return (&Expression{
		Operation: AggregateResult, Name: node.Text, Index: intern(b.aggregateIndexes, &b.plan.Aggregates, aggregate, aggregate), offset: node.Offset,
		staticType: resultType, maySaturate: returnsSubject && subject.maySaturate,
	}).seal()
}

// intern returns the index in list of the item with key, and appends item if there is none.
func intern[Key comparable, Item any](indexes map[Key]int, list *[]Item, key Key, item Item) int {
	index, found := indexes[key]
	if !found {
		index, *list = len(*list), append(*list, item)
		indexes[key] = index
	}
	return index
}
