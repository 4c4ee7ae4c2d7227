package plan

import "slices"

// IsOutputMeasure reports whether p.Outputs[index] depends on an aggregate, a window function or a scalar subquery, other than
// through a group key that tells groups apart. The other outputs identify a row.
// REQUIRES: p is stage 0, and was compiled without GroupDistinctRows and PartitionInputs, which add group keys.
func (p *Plan) IsOutputMeasure(index int) bool {
	finder := newMeasureFinder(p)
	return finder.isMeasure(p, p.Outputs[index])
}

// IsOutputStatistic reports whether p.Outputs[index] depends, even through a group key, on an aggregate that computes a new value, unlike
// min or arg_max. Such an output tends to change with each event. REQUIRES: as for IsOutputMeasure.
func (p *Plan) IsOutputStatistic(index int) bool {
	finder := newMeasureFinder(p)
	finder.findsStatistics = true
	return finder.isMeasure(p, p.Outputs[index])
}

// DescribeUnselectedGroupKey returns an outermost group key that no output other than a measure depends on, or "" if p shows none. Rows
// can then differ only in their measures. REQUIRES: as for IsOutputMeasure.
func (p *Plan) DescribeUnselectedGroupKey() string {
	grouped := p
	for grouped.Shape == Events && grouped.Limit != 1 && grouped.Input != nil && len(grouped.Input.Stages) == 1 {
		grouped = p.Stages[grouped.Input.Stages[0]]
	}
	finder := newMeasureFinder(p)
	for index, output := range p.Outputs {
		if !p.IsOutputMeasure(index) {
			finder.isMeasure(p, output)
		}
	}
	for _, key := range grouped.GroupKeys {
		if !finder.usedKeys[key] && key.Operation != Constant && grouped.Limit != 1 && !finder.isMeasureKey(grouped, key) {
			return grouped.describeList(key)
		}
	}
	return ""
}

type measureFinder struct {
	stages []*Plan
	// findsStatistics selects the definition of IsOutputStatistic.
	findsStatistics bool
	// results bounds the work, since each stage can use a column of the previous one many times.
	results map[*Expression]bool
	// usedKeys gets the group keys that the search reaches.
	usedKeys map[*Expression]bool
	// identifyingKeys has the group keys of each stage that are not measures.
	identifyingKeys map[*Plan][]*Expression
}

func newMeasureFinder(p *Plan) measureFinder {
	return measureFinder{stages: p.Stages, results: map[*Expression]bool{}, usedKeys: map[*Expression]bool{}, identifyingKeys: map[*Plan][]*Expression{}}
}

func (f measureFinder) isMeasure(stage *Plan, e *Expression) bool {
	result, isKnown := f.results[e]
	switch {
	case isKnown:
	case f.findsStatistics && e.Operation == GroupKey:
		result = f.isMeasure(stage, stage.GroupKeys[e.Index])
	case f.findsStatistics && e.Operation == AggregateResult:
		result = stage.Aggregates[e.Index].Statistic != Extreme
	case f.findsStatistics && e.Operation == Placeholder:
	case e.Operation == AggregateResult || e.Operation == WindowCall || e.Operation == Placeholder:
		result = true
	case e.Operation == GroupKey:
		f.usedKeys[stage.GroupKeys[e.Index]] = true
		result = f.isMeasureKey(stage, stage.GroupKeys[e.Index])
	case e.IsCall("in") && e.Arguments[len(e.Arguments)-1].Operation == Placeholder: // The subquery classifies its subject.
		result = f.isMeasure(stage, e.Arguments[0])
	case e.Operation == Column:
		result = f.isColumnMeasure(stage, stage.Input, e.Index)
	default:
		result = slices.ContainsFunc(e.Arguments, func(argument *Expression) bool { return f.isMeasure(stage, argument) })
	}
	f.results[e] = result
	return result
}

// isMeasureKey reports whether key is computed like a measure, and the other group keys of stage determine it, as they do a total.
// Of keys that determine each other, the last one is not a measure.
func (f measureFinder) isMeasureKey(stage *Plan, key *Expression) bool {
	if _, isKnown := f.identifyingKeys[stage]; !isKnown {
		keys, remainingStepCount := stage.GroupKeys, maxDependencyStepCount
		for _, candidate := range stage.GroupKeys {
			if !f.isMeasure(stage, candidate) {
				continue
			}
			others := slices.DeleteFunc(slices.Clone(keys), func(other *Expression) bool { return other == candidate })
			if newDependencyFinder(f.stages, stage, others, &remainingStepCount).isDetermined(stage.Input, candidate) {
				keys = others
			}
		}
		f.identifyingKeys[stage] = keys
	}
	return !slices.Contains(f.identifyingKeys[stage], key)
}

func (f measureFinder) isColumnMeasure(stage *Plan, input *Input, index int) bool {
	switch {
	case input.Left == nil:
		outputIndex := slices.Index(input.OutputColumns, index)
		return outputIndex >= 0 && slices.ContainsFunc(input.Stages, func(number int) bool {
			return f.isMeasure(f.stages[number], f.stages[number].Outputs[outputIndex])
		})
	case index < input.Left.ColumnCount:
		return f.isColumnMeasure(stage, input.Left, index)
	case input.Right != nil:
		return f.isColumnMeasure(stage, input.Right, index-input.Left.ColumnCount)
	}
	return f.isMeasure(stage, slices.Concat(input.Windows, input.Unnests)[index-input.Left.ColumnCount])
}
