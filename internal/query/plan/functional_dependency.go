package plan

import "slices"

// maxDependencyStepCount bounds the search for one stage, since each stage can use the previous one many times.
const maxDependencyStepCount = 20_000

// inputColumn is a column of the Input that produces it.
type inputColumn struct {
	input *Input
	index int
}

func (in *Input) resolveColumn(index int) inputColumn {
	switch {
	case in.Left != nil && index < in.Left.ColumnCount:
		return in.Left.resolveColumn(index)
	case in.Right != nil:
		return in.Right.resolveColumn(index - in.Left.ColumnCount)
	}
	return inputColumn{in, index}
}

// dependencyFinder finds the expressions of one stage that have one value for each combination of its determinants.
type dependencyFinder struct {
	stages       []*Plan
	stage        *Plan
	determinants []*Expression
	// columns has the determinants that are columns, and the join keys that equal a determined expression.
	columns            map[inputColumn]bool
	remainingStepCount *int
}

func newDependencyFinder(stages []*Plan, stage *Plan, determinants []*Expression, remainingStepCount *int) *dependencyFinder {
	f := &dependencyFinder{stages: stages, stage: stage, columns: map[inputColumn]bool{}, remainingStepCount: remainingStepCount}
	for _, e := range determinants {
		if e.Operation == GroupKey {
			e = stage.GroupKeys[e.Index]
		}
		if f.determinants = append(f.determinants, e); e.Operation == Column {
			f.columns[stage.Input.resolveColumn(e.Index)] = true
		}
	}
	for previousCount := -1; previousCount < len(f.columns); {
		previousCount = len(f.columns)
		f.addJoinKeys(stage.Input)
	}
	return f
}

func (f *dependencyFinder) addJoinKeys(in *Input) {
	if in == nil {
		return
	}
	for index, left := range in.LeftKeys {
		right := in.RightKeys[index]
		// A column of USING is the coalesce of both keys.
		hasMergedKey := slices.ContainsFunc(f.determinants, func(e *Expression) bool {
			return e.IsCall("coalesce") && len(e.Arguments) == 2 && e.Arguments[0].digest == left.digest && e.Arguments[1].digest == right.digest
		})
		for _, pair := range [][2]*Expression{{left, right}, {right, left}} {
			if pair[0].Operation == Column && (hasMergedKey || f.isDetermined(in, pair[1])) {
				f.columns[in.resolveColumn(pair[0].Index)] = true
			}
		}
	}
	f.addJoinKeys(in.Left)
	f.addJoinKeys(in.Right)
}

// isDetermined takes an expression over the columns of in. It returns false once no step remains.
func (f *dependencyFinder) isDetermined(in *Input, e *Expression) bool {
	if *f.remainingStepCount--; *f.remainingStepCount < 0 {
		return false
	} else if in == f.stage.Input && slices.ContainsFunc(f.determinants, func(other *Expression) bool { return other.digest == e.digest }) {
		return true
	}
	switch e.Operation {
	case Constant, Placeholder:
		return true
	case Call:
		return f.areDetermined(in, e.Arguments)
	case GroupKey:
		return f.isDetermined(in, f.stage.GroupKeys[e.Index])
	case AggregateResult:
		return f.areDetermined(in, f.stage.GroupKeys)
	case WindowCall:
		// With these, the function has one value in each partition.
		isPartitionAggregate := len(e.Window.Orders) == 0 && !e.Window.CountsRows && slices.Contains([]string{"count", "sum", "avg", "min", "max"}, e.Name)
		return isPartitionAggregate && f.areDetermined(in, e.Arguments[e.Window.ArgumentCount:][:e.Window.PartitionKeyCount])
	case Column:
		return f.isColumnDetermined(in.resolveColumn(e.Index))
	default:
		return false
	}
}

func (f *dependencyFinder) areDetermined(in *Input, expressions []*Expression) bool {
	return !slices.ContainsFunc(expressions, func(e *Expression) bool { return !f.isDetermined(in, e) })
}

func (f *dependencyFinder) isColumnDetermined(column inputColumn) bool {
	in, outputIndex := column.input, slices.Index(column.input.OutputColumns, column.index)
	switch {
	case f.columns[column]:
		return true
	case in.Left != nil:
		return f.isDetermined(in, slices.Concat(in.Windows, in.Unnests)[column.index-in.Left.ColumnCount])
	case len(in.Stages) != 1 || outputIndex < 0:
		return false
	}
	source := f.stages[in.Stages[0]]
	var determinants []*Expression
	for index, columnIndex := range in.OutputColumns {
		if f.columns[inputColumn{in, columnIndex}] {
			determinants = append(determinants, source.Outputs[index])
		}
	}
	return source.Limit == 1 || newDependencyFinder(f.stages, source, determinants, f.remainingStepCount).isDetermined(source.Input, source.Outputs[outputIndex])
}
