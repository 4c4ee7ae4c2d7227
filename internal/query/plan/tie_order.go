package plan

import (
	"slices"

	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/value"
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
		target = unchangedOrder
	}
	switch {
	case p.Shape != Events || p.Distinct || p.Input == nil && !key.IsEventTime():
		return 0
	case p.HasRowNumberKey() && p.Order[len(p.Order)-1].Descending:
		return c.sortInputTies(p.Input, key, target.reverseEach()).reverseEach()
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

func (d tieDirections) reverseEach() tieDirections { return d&requestOrder<<1 | d>>1 }

// sortInputTies is sortStageTies for the stages that supply key, if that is a column of input.
func (c *compilation) sortInputTies(input *Input, key *Expression, target tieDirections) (directions tieDirections) {
	if key.IsCall(function.ReadTime) {
		key = key.Arguments[0]
	}
	index := key.Index
	for input.Left != nil {
		if input.Windows != nil {
			target = unchangedOrder
		}
		switch {
		case index < input.Left.ColumnCount:
			input = input.Left
		case input.Right != nil:
			input, index = input.Right, index-input.Left.ColumnCount
		default:
			return 0
		}
	}
	for _, number := range input.Stages {
		if p := c.stages[number]; key.Operation == Column && index < len(p.Outputs) {
			directions |= c.sortStageTies(p, p.Outputs[index], target)
		}
	}
	return directions
}

// chooseRowOrder returns the order of row numbers that keeps equal times in the order of their request, in the direction of the
// plan's first time key. It prefers to sort the input's stages, since descending row numbers also reverse the rows of one event.
func (b *binder) chooseRowOrder() value.SortOrder {
	input := b.plan.Input
	for _, key := range b.plan.Order {
		target := getTieDirection(key.Descending)
		if directions := b.sortInputTies(input, key.Expression, target); directions == 0 {
			continue
		} else if directions == target || input.Unnests != nil {
			break
		}
		b.sortInputTies(input, key.Expression, target.reverseEach())
		return value.SortOrder{Descending: true}
	}
	return value.SortOrder{}
}

// reversesWindowTies computes Window.ReversesTies for call, whose arguments are columns of input.
func (c *compilation) reversesWindowTies(input *Input, call *Expression) bool {
	orders := call.Window.Orders
	for index, key := range call.Arguments[len(call.Arguments)-len(orders):] {
		if directions := c.sortInputTies(input, key, unchangedOrder); directions != 0 {
			return directions != getTieDirection(orders[index].Descending)
		}
	}
	return len(orders) > 0 && orders[0].Descending
}
