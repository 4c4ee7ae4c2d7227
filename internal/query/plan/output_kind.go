package plan

import (
	"slices"

	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/value"
)

// kindsByName has the kind of each function, aggregate and window function whose results, other than NULL, do not vary in kind.
var kindsByName = map[string]value.Kind{
	"count": value.Int, "count_if": value.Int, "approx_count_distinct": value.Int, "length": value.Int,
	"row_number": value.Int, "rank": value.Int, "dense_rank": value.Int, "ntile": value.Int,
	"avg": value.Float, "stddev": value.Float, "variance": value.Float, "percent_rank": value.Float, "cume_dist": value.Float, "epoch": value.Float,
}

// kindsByCast has the kind of each cast to a type that has one, other than those that a function.Type implies.
var kindsByCast = map[string]value.Kind{
	"smallint": value.Int, "int": value.Int, "int4": value.Int, "integer": value.Int, "bigint": value.Int, "int8": value.Int,
	"real": value.Float, "float": value.Float, "float8": value.Float, "double": value.Float, "text": value.String, "varchar": value.String,
}

// GetOutputKind returns the kind of all values of p.Outputs[index] other than NULL, or value.Null if only the data decides that.
// REQUIRES: p is stage 0.
func (p *Plan) GetOutputKind(index int) value.Kind { return p.inferKind(p, p.Outputs[index]) }

// inferKind is GetOutputKind for an expression of stage.
func (p *Plan) inferKind(stage *Plan, e *Expression) value.Kind {
	switch {
	case e.IsTime():
		return value.Time
	case e.staticType == function.Duration:
		return value.Interval
	case e.Operation == Constant:
		return e.Constant.Kind
	case e.Operation == Event && e.Arguments == nil:
		return value.Array
	case e.Operation == GroupKey:
		return p.inferKind(stage, stage.GroupKeys[e.Index])
	case e.Operation == Column:
		return p.inferColumnKind(stage, stage.Input, e.Index)
	case e.Kernel != nil && e.Kernel.Result == function.Boolean:
		return value.Bool
	case e.IsCall("cast") || e.IsCall("try_cast"):
		if e.staticType == function.Boolean {
			return value.Bool
		}
		return kindsByCast[e.Arguments[1].Constant.Text]
	case e.Operation == Call || e.Operation == AggregateResult || e.Operation == WindowCall:
		return kindsByName[e.Name]
	}
	return value.Null
}

func (p *Plan) inferColumnKind(stage *Plan, input *Input, index int) value.Kind {
	switch {
	case input.Left == nil:
		var kinds []value.Kind
		for _, number := range input.Stages {
			kinds = append(kinds, p.inferKind(p.Stages[number], p.Stages[number].Outputs[index]))
		}
		if kinds = slices.Compact(kinds); len(kinds) == 1 {
			return kinds[0]
		}
	case index < input.Left.ColumnCount:
		return p.inferColumnKind(stage, input.Left, index)
	case input.Right != nil:
		return p.inferColumnKind(stage, input.Right, index-input.Left.ColumnCount)
	case index-input.Left.ColumnCount < len(input.Windows):
		return p.inferKind(stage, input.Windows[index-input.Left.ColumnCount])
	}
	return value.Null
}
