package plan

import (
	"crypto/sha256"
	"slices"

	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/value"
)

// findUsedColumns returns the columns of its Input that p reads, and whether it depends on the order of their rows.
func (p *Plan) findUsedColumns() (usedColumns map[int]bool, needsOrder bool) {
	usedColumns = map[int]bool{}
	p.WalkExpressions(func(e *Expression) {
		if e.Operation == Column {
			usedColumns[e.Index] = true
		}
		needsOrder = needsOrder || e.Operation == RowNumber
	})
	return usedColumns, needsOrder
}

func (p *Plan) isPlainProjection() bool {
	return p.Shape == Events && !p.Distinct && p.Limit == NoLimit && p.Offset == 0 && !slices.ContainsFunc(p.Outputs, isEvent)
}

// groupByOutputs turns SELECT outputs into SELECT outputs, count(*) GROUP BY ALL, with NULL for the unused ones. It groups by exact
// keys, since the consumer can tell equal values apart, such as 7 and 7.0. columns has the consumer's column of each output.
func (c *compilation) groupByOutputs(p *Plan, columns []int, usedColumns map[int]bool) {
	p.Shape, p.Order = Groups, nil
	b, indexes := binder{compilation: c, plan: p}, map[[sha256.Size]byte]int{}
	for index, output := range p.Outputs {
		if !usedColumns[columns[index]] {
			output = newConstant(value.Value{}, 0)
		}
		output = b.newCall(function.ExactKey, output.offset, output)
		key := (&Expression{Operation: GroupKey, Index: intern(indexes, &p.GroupKeys, output.digest, output)}).seal()
		p.Outputs[index], p.Order = b.newCall(function.ExactValue, output.offset, key), append(p.Order, SortKey{Expression: key})
	}
	p.Accumulators, p.Aggregates = []Accumulator{{State: CountState, Arguments: []*Expression{newConstant(value.NewBool(true), 0)}}}, []Aggregate{{Statistic: Count}}
	p.Outputs = append(p.Outputs, (&Expression{Operation: AggregateResult, Name: "count"}).seal())
}
