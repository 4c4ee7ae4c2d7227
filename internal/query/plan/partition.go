package plan

import (
	"math"
	"slices"

	"github.com/zorvane/zorvane/internal/query/function"
)

// A stage that does not depend on the order of its input can read that one hash partition at a time, on any number of workers, if
// the input is groups. The rows of a projection become groups, with counts, so an aggregate over unnest or UNION ALL moves as many rows
// as there are distinct values. Both sides of a join get the hash of the join's keys
// as their first key, and are partitioned by that alone.

// CanPartition reports whether the state of p has groups with keys, which can be merged by partition.
func (p *Plan) CanPartition() bool {
	return p.Shape != Events && (len(p.GroupKeys) > 0 || slices.ContainsFunc(p.Accumulators, func(a Accumulator) bool { return a.Distinct }))
}

// CanIgnoreInputOrder reports whether Request.IgnoresInputOrder would make p, a stage 0, read partitions. A cursor, and an ORDER BY
// that p inherits, depend on the order of the input.
func (p *Plan) CanIgnoreInputOrder() bool {
	return (&compilation{stages: p.Stages}).canIgnoreInputOrder(p)
}

func (c *compilation) canIgnoreInputOrder(p *Plan) bool {
	return p.Shape == Events && p.Input != nil && !p.ReadsPartitions && !p.IsPageable() && (p.hasOrderBy || !c.hasSortedStage(p.Input)) &&
		c.findPartitionedInput(p) != nil
}

// partitionStages sets ReadsPartitions for all stages that allow it. It may add stages.
func (c *compilation) partitionStages() {
	if !c.isEnabled(PartitionInputs) {
		return
	}
	if root := c.stages[0]; c.request.IgnoresInputOrder && c.canIgnoreInputOrder(root) {
		root.Order = slices.DeleteFunc(root.Order, func(key SortKey) bool { return key.Expression.Operation == RowNumber })
		c.partitionInput(root)
	}
	for _, stage := range slices.Clone(c.stages) {
		if stage.Shape == Groups {
			c.partitionInput(stage)
		}
	}
}

// findPartitionedInput returns the join or the stages under the unnests of consumer, or nil if they cannot be read by partition.
func (c *compilation) findPartitionedInput(consumer *Plan) *Input {
	input := consumer.Input
	for input != nil && input.Windows == nil && input.Left != nil && input.Right == nil {
		input = input.Left
	}
	carriesEvents := func(number int) bool { return slices.ContainsFunc(c.stages[number].Outputs, isEvent) }
	switch {
	case input == nil || input.Windows != nil:
	case input.LeftKeys != nil && !slices.ContainsFunc(input.ListStages(), carriesEvents),
		c.hasOnly(input, (*Plan).isPlainGrouping), c.hasOnly(input, (*Plan).isPlainProjection):
		return input
	}
	return nil
}

// hasOnly reports whether input is the results of stages, all of which satisfy isMatch.
func (c *compilation) hasOnly(input *Input, isMatch func(*Plan) bool) bool {
	return input.Stages != nil && !slices.ContainsFunc(input.Stages, func(number int) bool { return !isMatch(c.stages[number]) })
}

// isPlainGrouping reports whether each row of p depends on one group alone.
func (p *Plan) isPlainGrouping() bool {
	return p.Shape == Groups && len(p.GroupKeys) > 0 && !p.Distinct && p.Limit == NoLimit && p.Offset == 0
}

func (c *compilation) partitionInput(consumer *Plan) {
	usedColumns, needsOrder := consumer.findUsedColumns()
	input := c.findPartitionedInput(consumer)
	if needsOrder || input == nil || consumer.ReadsPartitions {
		return
	}
	consumer.ReadsPartitions = true
	switch {
	case input.Right != nil:
		input.Right = c.partitionJoinSide(input.Right, input.RightKeys, input.Left.ColumnCount, usedColumns)
		input.Left = c.partitionJoinSide(input.Left, input.LeftKeys, 0, usedColumns)
	case c.hasOnly(input, (*Plan).isPlainProjection):
		input.HasCounts = true
		for _, number := range input.Stages {
			c.groupByOutputs(c.stages[number], input.OutputColumns, usedColumns)
			c.partitionInput(c.stages[number])
		}
	}
}

// partitionJoinSide returns an input with the rows of side, whose stages are partitioned by keys. In keys and usedColumns, the columns
// of side are numbered from firstColumn.
func (c *compilation) partitionJoinSide(side *Input, keys []*Expression, firstColumn int, usedColumns map[int]bool) *Input {
	shiftColumns := func(columns []int) (shifted []int) {
		for _, column := range columns {
			shifted = append(shifted, firstColumn+column)
		}
		return shifted
	}
	isOutput := func(key *Expression) bool {
		return key.Operation == Column && slices.Contains(side.OutputColumns, key.Index-firstColumn)
	}
	if c.hasOnly(side, (*Plan).isPlainProjection) && !slices.ContainsFunc(keys, func(key *Expression) bool { return !isOutput(key) }) {
		side.HasCounts = true
		for _, number := range side.Stages {
			stage, stageKeys := c.stages[number], slices.Clone(keys)
			for index, key := range keys {
				stageKeys[index] = stage.Outputs[slices.Index(side.OutputColumns, key.Index-firstColumn)]
			}
			c.groupByJoinHash(stage, stageKeys, shiftColumns(side.OutputColumns), usedColumns)
		}
		return side
	}
	// Any other side needs a stage that computes the keys from its rows.
	stage := &Plan{Stage: len(c.stages), MaxRowCount: MaxIntermediateRows, SortBound: math.MaxInt64, TimeRange: AllTime(), Limit: NoLimit, Input: side}
	c.stages = append(c.stages, stage)
	regrouped := &Input{Stages: []int{stage.Stage}, ColumnCount: side.ColumnCount, HasCounts: true}
	for column := range side.ColumnCount {
		if usedColumns[firstColumn+column] {
			regrouped.OutputColumns, stage.Outputs = append(regrouped.OutputColumns, column), append(stage.Outputs, newColumn(firstColumn+column, function.Unknown))
		}
	}
	if firstColumn > 0 { // The right side of a join is always stages.
		stage.Input = &Input{Stages: side.Stages, OutputColumns: shiftColumns(side.OutputColumns), ColumnCount: firstColumn + side.ColumnCount}
	}
	c.groupByJoinHash(stage, keys, shiftColumns(regrouped.OutputColumns), usedColumns)
	return regrouped
}

// groupByJoinHash is groupByOutputs, with the hash of keys as the first key.
func (c *compilation) groupByJoinHash(stage *Plan, keys []*Expression, columns []int, usedColumns map[int]bool) {
	b := binder{compilation: c, plan: stage}
	stage.GroupKeys, stage.HasJoinHash = []*Expression{b.newCall(function.JoinHash, keys[0].offset, slices.Clone(keys)...)}, true
	c.groupByOutputs(stage, columns, usedColumns)
	c.partitionInput(stage)
}
