package plan

import (
	"slices"

	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

// Events with equal times keep the order in which they were sent. A scan has that order in the order columns. A later stage that
// sorts by an event's _time gets it as tie ranks: two integers that travel with each row, whatever selects, repeats or sorts the rows.

const (
	tieRankCount = 2
	// The first rank is the stage of the scan and the receipt time, which has fewer than receiptTimeBits bits. So the operands of a
	// UNION ALL follow one another. The second is the tie index.
	receiptTimeBits = 56
	// rowNumberBits is enough for the rows of all stages.
	rowNumberBits = 32
)

// newStageInput returns the input that reads stages, which have equally many outputs. It reserves columns for the tie ranks of each time.
func (c *compilation) newStageInput(stages ...int) *Input {
	input := &Input{Stages: stages, ColumnCount: len(c.stages[stages[0]].Outputs), firstRankColumns: map[int]int{}}
	for index := range input.ColumnCount {
		input.OutputColumns = append(input.OutputColumns, index)
		if slices.ContainsFunc(stages, func(number int) bool { return c.stages[number].Outputs[index].IsTime() }) {
			input.firstRankColumns[index] = input.ColumnCount
			input.ColumnCount += tieRankCount
		}
	}
	return input
}

// carryTieRanks makes the stages of input, which may be nil, output the tie ranks of key, and returns their columns. It returns nil
// unless key is a column with the _time of events.
func (c *compilation) carryTieRanks(input *Input, key *Expression) []*Expression {
	if key.IsCall(function.ReadTime) {
		key = key.Arguments[0]
	}
	if key.Operation != Column {
		return nil
	}
	firstColumn := 0
	for input.Left != nil {
		if key.Index < firstColumn+input.Left.ColumnCount {
			input = input.Left
		} else if firstColumn, input = firstColumn+input.Left.ColumnCount, input.Right; input == nil {
			return nil
		}
	}
	rankColumn, isTime := input.firstRankColumns[key.Index-firstColumn]
	if !isTime || !slices.Contains(input.OutputColumns, rankColumn) && !c.addRankOutputs(input, key.Index-firstColumn) {
		return nil
	}
	return []*Expression{newColumn(firstColumn+rankColumn, function.Unknown), newColumn(firstColumn+rankColumn+1, function.Unknown)}
}

// addRankOutputs appends the tie ranks of the output at index to each stage of input, and reports whether any stage has them.
func (c *compilation) addRankOutputs(input *Input, index int) (hasRanks bool) {
	ranks := make([][]*Expression, len(input.Stages))
	for position, number := range input.Stages {
		ranks[position] = c.listOutputRanks(c.stages[number], index)
		hasRanks = hasRanks || ranks[position] != nil
	}
	if !hasRanks {
		return false
	}
	for position, number := range input.Stages {
		if ranks[position] == nil {
			ranks[position] = []*Expression{newIntegerConstant(int64(number) << receiptTimeBits), newIntegerConstant(0)}
		}
		c.stages[number].Outputs = append(c.stages[number].Outputs, ranks[position]...)
	}
	input.OutputColumns = append(input.OutputColumns, input.firstRankColumns[index], input.firstRankColumns[index]+1)
	return true
}

// listOutputRanks returns the tie ranks of p.Outputs[index], or nil if that is no event's _time.
func (c *compilation) listOutputRanks(p *Plan, index int) []*Expression {
	if p.Shape != Events || p.Distinct {
		return nil
	} else if !p.Outputs[index].IsEventTime() {
		return c.carryTieRanks(p.Input, p.Outputs[index])
	}
	b := binder{compilation: c, plan: p}
	readOrZero := func(name string) *Expression {
		return b.newCall("coalesce", 0, newField(name, 0), newIntegerConstant(0))
	}
	return []*Expression{b.newCall("+", 0, readOrZero(segment.ReceiptTimeName), newIntegerConstant(int64(p.Stage)<<receiptTimeBits)), readOrZero(segment.TieIndexName)}
}

func newIntegerConstant(integer int64) *Expression { return newConstant(value.NewInt(integer), 0) }

// listTieKeys returns the sort keys that follow keys, which read input: the tie ranks of each, in its direction.
func (c *compilation) listTieKeys(input *Input, keys []SortKey) (tieKeys []SortKey) {
	for _, key := range keys {
		for _, rank := range c.carryTieRanks(input, key.Expression) {
			tieKeys = append(tieKeys, SortKey{rank, value.SortOrder{Descending: key.Descending}})
		}
	}
	return tieKeys
}

// listTieRanks returns the arguments that break the ties of arg_min or arg_max by key, or nil if key is no event's _time.
func (b *binder) listTieRanks(key *Expression) []*Expression {
	if key.IsEventTime() {
		return []*Expression{newField(segment.ReceiptTimeName, 0), newField(segment.TieIndexName, 0)}
	}
	ranks := b.carryTieRanks(b.plan.Input, key)
	if ranks == nil {
		return nil
	}
	// The row number orders the rows that a join or unnest made of one event. An ordered aggregate beside this one must not change it.
	b.sortOldestFirst(b.plan.Input)
	scaled := b.newCall("*", key.offset, ranks[1], newIntegerConstant(1<<rowNumberBits))
	return []*Expression{ranks[0], b.newCall("+", key.offset, scaled, (&Expression{Operation: RowNumber}).seal())}
}

// orderWindowTies sets TieKeys and ReversesTies of call, whose arguments are columns of input. If input is one scan, its rows are in
// the order in which they were sent, so it needs no ranks.
func (c *compilation) orderWindowTies(input *Input, call *Expression) {
	window, source := call.Window, c.stages[input.Stages[0]]
	var keys []SortKey
	for index, order := range window.Orders {
		keys = append(keys, SortKey{call.Arguments[len(call.Arguments)-len(window.Orders)+index], order})
	}
	if source.Input != nil {
		window.TieKeys = c.listTieKeys(input, keys)
	}
	timeIndex := slices.IndexFunc(keys, func(key SortKey) bool {
		return key.Expression.Operation == Column && c.listOutputRanks(source, key.Expression.Index) != nil
	})
	window.ReversesTies = len(keys) > 0 && keys[max(timeIndex, 0)].Descending
}
