package plan

import (
	"slices"

	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/sql"
	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

// tieDirections is a set of the orders in which events with equal times arrive. It is empty if a key is no event's _time.
type tieDirections uint8

const (
	requestOrder tieDirections = 1 << iota
	reversedRequestOrder
	// unchangedOrder, as a target, sorts no stage again.
	unchangedOrder tieDirections = 0
)

func getTieDirection(isDescending bool) tieDirections {
	if isDescending {
		return reversedRequestOrder
	}
	return requestOrder
}

// sortStageTies gives the direction target to the rows of p that tie in key, unless that could change which rows it has.
// It returns their directions afterwards.
func (c *compilation) sortStageTies(p *Plan, key *Expression, target tieDirections) tieDirections {
	if p.Limit != NoLimit || p.Offset != 0 {
		if target != unchangedOrder && c.sortStageTies(p, key, unchangedOrder) == requestOrder|reversedRequestOrder {
			c.alignSelectedRows(p, key, target)
		}
		target = unchangedOrder
	}
	switch {
	case p.Shape != Events || p.Distinct || p.Input == nil && !key.IsEventTime():
		return 0
	case p.Input != nil:
		return c.sortInputTies(p.Input, key, target)
	case target != unchangedOrder:
		if p.Order = p.Order[:p.explicitKeyCount]; !p.hasOrderBy {
			p.Order = nil
		}
		b := binder{compilation: c, plan: p}
		b.addSortKeys(value.SortOrder{Descending: target == reversedRequestOrder}, key)
		b.completeOrder()
	}
	return getTieDirection(p.Order[slices.IndexFunc(p.Order, func(key SortKey) bool { return key.Expression.IsEventTime() })].Descending)
}

// alignSelectedRows gives the direction target to the operands of the union that p, a stage with a LIMIT or an OFFSET, reads without
// sorting it. The input then selects the rows, so that reversing an operand does not change which they are.
func (c *compilation) alignSelectedRows(p *Plan, key *Expression, target tieDirections) {
	input := p.Input
	if input.Left != nil || p.hasOrderBy {
		return
	}
	directions := make([]tieDirections, len(input.Stages))
	for position, number := range input.Stages {
		operand := c.stages[number]
		directions[position] = c.sortStageTies(operand, operand.Outputs[unwrapReadTime(key).Index], unchangedOrder)
	}
	if slices.Contains(directions, requestOrder|reversedRequestOrder) {
		// The union would keep both directions, so its consumer would not account for the reversal of the other operands.
		return
	}
	if input.Selection == nil {
		// p keeps a limit, so that no consumer sorts the operands again.
		if p.Limit == NoLimit {
			p.Limit = maxRowCount
		}
		input.Selection, p.Offset = &Selection{Filter: p.Filter, Offset: p.Offset, Limit: p.Limit}, 0
	}
	for position, source := range directions {
		target.updateReversal(&input.ReversesStage[position], source)
	}
}

func unwrapReadTime(e *Expression) *Expression {
	if e.IsCall(function.ReadTime) {
		return e.Arguments[0]
	}
	return e
}

func (d tieDirections) reverseEach() tieDirections { return d&requestOrder<<1 | d>>1 }

// sortInputTies is sortStageTies for the stages that supply key, if that is a column of input. If a LIMIT, an ORDER BY or a window
// fixes the opposite direction, input reads those rows in reverse, before a join or unnest repeats them.
func (c *compilation) sortInputTies(input *Input, key *Expression, target tieDirections) tieDirections {
	if key = unwrapReadTime(key); key.Operation != Column {
		return 0
	}
	return c.sortColumnTies(input, key.Index, target)
}

func (c *compilation) sortColumnTies(input *Input, index int, target tieDirections) (directions tieDirections) {
	switch {
	case input.Left == nil:
		for position, number := range input.Stages {
			if p := c.stages[number]; index < len(p.Outputs) {
				directions |= target.updateReversal(&input.ReversesStage[position], c.sortStageTies(p, p.Outputs[index], target))
			}
		}
		return directions
	case index >= input.Left.ColumnCount && input.Right != nil:
		return c.sortColumnTies(input.Right, index-input.Left.ColumnCount, target)
	case index >= input.Left.ColumnCount:
		return 0
	case input.Windows != nil:
		return target.updateReversal(&input.ReversesAfterWindows, c.sortColumnTies(input.Left, index, unchangedOrder))
	}
	return c.sortColumnTies(input.Left, index, target)
}

// updateReversal sets isReversed if rows with the directions source need a reversal to have the target d. It returns their directions
// as they are read.
func (d tieDirections) updateReversal(isReversed *bool, source tieDirections) tieDirections {
	if d != unchangedOrder && source != 0 {
		*isReversed = source == d.reverseEach()
	}
	if *isReversed {
		return source.reverseEach()
	}
	return source
}

// alignInputTies gives one direction to the operands of a union that supply key in opposite ones, and returns the directions of input.
// A window or an aggregate breaks ties by the row number, which has one direction for all operands.
func (c *compilation) alignInputTies(input *Input, key *Expression) tieDirections {
	directions := c.sortInputTies(input, key, unchangedOrder)
	if directions != requestOrder|reversedRequestOrder {
		return directions
	}
	input.hasAlignedTies = true
	input.checkRowOrder(key.offset)
	return c.sortInputTies(input, key, requestOrder)
}

// requireRowOrder records that the call at offset depends on the order of the rows of in, and has no ORDER BY.
func (in *Input) requireRowOrder(offset int) {
	in.needsRowOrder = true
	in.checkRowOrder(offset)
}

func (in *Input) checkRowOrder(offset int) {
	if in.hasAlignedTies && in.needsRowOrder {
		panic(sql.Errorf(offset, "over a UNION ALL whose operands sort _time in opposite directions, one call orders by _time and another has no ORDER BY; add one to it"))
	}
}

// sortTiesByTimeKeys makes the rows of the plan's input keep equal times in the order of their request, in the direction of each
// time key of the plan. If two keys are from one stage, the first decides.
func (b *binder) sortTiesByTimeKeys() {
	for _, key := range slices.Backward(b.plan.Order) {
		b.sortInputTies(b.plan.Input, key.Expression, getTieDirection(key.Descending))
	}
}

// listTieRanks returns integers that ascend in the order in which events with equal values of key were sent, or nil if key is no
// event's _time.
func (b *binder) listTieRanks(key *Expression) []*Expression {
	input := b.plan.Input
	if key.IsEventTime() {
		return []*Expression{newField(segment.ReceiptTimeName, 0), newField(segment.TieIndexName, 0)}
	} else if input == nil || b.sortInputTies(input, key, unchangedOrder) == 0 {
		return nil
	}
	// An ordered aggregate that is bound later does this too, which would invalidate the direction.
	b.sortOldestFirst(input)
	rank := (&Expression{Operation: RowNumber}).seal()
	if b.alignInputTies(input, key) == reversedRequestOrder {
		rank = b.newCall("negate", key.offset, rank)
	}
	return []*Expression{rank}
}

// reversesWindowTies computes Window.ReversesTies for call, whose arguments are columns of input.
func (c *compilation) reversesWindowTies(input *Input, call *Expression) bool {
	orders := call.Window.Orders
	if _, isAggregate := aggregateFunctions[call.Name]; len(orders) == 0 && (!isAggregate || call.Window.CountsRows) {
		input.requireRowOrder(call.offset)
	}
	for index, key := range call.Arguments[len(call.Arguments)-len(orders):] {
		if directions := c.alignInputTies(input, key); directions != 0 {
			return directions != getTieDirection(orders[index].Descending)
		}
	}
	return len(orders) > 0 && orders[0].Descending
}
