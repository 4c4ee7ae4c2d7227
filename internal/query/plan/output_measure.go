package plan

import "slices"

// IsOutputMeasure reports whether p.Outputs[index] depends on an aggregate or a window function. The other outputs identify a row.
// REQUIRES: p is stage 0.
func (p *Plan) IsOutputMeasure(index int) bool {
	finder := measureFinder{stages: p.Stages, results: map[*Expression]bool{}}
	return finder.isMeasure(p, p.Outputs[index])
}

type measureFinder struct {
	stages []*Plan
	// results bounds the work, since each stage can use a column of the previous one many times.
	results map[*Expression]bool
}

func (f measureFinder) isMeasure(stage *Plan, e *Expression) bool {
	result, isKnown := f.results[e]
	switch {
	case isKnown:
	case e.Operation == AggregateResult || e.Operation == WindowCall || e.Operation == Placeholder:
		result = true
	case e.Operation == GroupKey:
		result = f.isMeasure(stage, stage.GroupKeys[e.Index])
	case e.Operation == Column:
		result = f.isColumnMeasure(stage, stage.Input, e.Index)
	default:
		result = slices.ContainsFunc(e.Arguments, func(argument *Expression) bool { return f.isMeasure(stage, argument) })
	}
	f.results[e] = result
	return result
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
