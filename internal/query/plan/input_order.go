package plan

import (
	"slices"

	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// sortOldestFirst reverses the default order of the events in input, which may be nil, for a consumer that depends on it. It skips
// a stage whose order selects its rows, or whose rows are no events.
func (c *compilation) sortOldestFirst(input *Input) {
	for _, number := range input.ListStages() {
		p := c.stages[number]
		switch {
		case p.Shape != Events || p.Limit != NoLimit || p.Offset != 0 || p.Distinct && !slices.ContainsFunc(p.Outputs, isEvent):
		case p.Input != nil:
			c.sortOldestFirst(p.Input)
		case !p.hasReversedDefaultOrder:
			p.Order, p.hasReversedDefaultOrder = p.Order[:p.explicitKeyCount], true
			b := binder{compilation: c, plan: p}
			b.addSortKeys(value.SortOrder{}, newField(batch.TimeName, 0))
			b.completeOrder()
		}
	}
}

// hasSortedStage reports whether an ORDER BY decides the order of the rows of input, which may be nil.
func (c *compilation) hasSortedStage(input *Input) bool {
	return slices.ContainsFunc(input.ListStages(), func(number int) bool {
		p := c.stages[number]
		return p.hasOrderBy || p.Shape == Events && !p.Distinct && c.hasSortedStage(p.Input)
	})
}

// inheritTimeOrder gives a result without ORDER BY the time key of its only subquery. The order stays the same, but has a cursor.
func (b *binder) inheritTimeOrder() {
	p := b.plan
	if p.Stage != 0 || p.hasOrderBy || p.Shape != Events || p.Distinct || p.Input == nil || len(p.Input.Stages) != 1 {
		return
	}
	if source := b.stages[p.Input.Stages[0]]; source.isSortedByTime && source.hasOrderBy {
		if index := findExpression(source.Outputs, source.Order[0].Expression); index >= 0 {
			b.addSortKeys(source.Order[0].SortOrder, newColumn(index, source.Outputs[index].staticType))
			p.isSortedByTime = true
		}
	}
}
