package plan

import (
	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/sql"
	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

// isOrderedAggregate reports whether the result of the call depends on the order of its rows.
func isOrderedAggregate(node *sql.Node) bool {
	statistic := aggregateFunctions[node.Text].statistic
	return statistic == ItemList || statistic == JoinedItems || node.Text == "first" || node.Text == "last" || node.Text == "any_value" && node.OrderBy != nil
}

// bindOrderedAggregate accumulates ordered items, so that the result does not depend on the order in which states are merged.
func (b *binder) bindOrderedAggregate(node *sql.Node) *Expression {
	definition, offset := aggregateFunctions[node.Text], node.Offset
	if len(node.Arguments) == 0 || len(node.Arguments) > definition.argumentCount {
		panic(sql.Errorf(offset, "%s takes %d arguments, not %d", node.Text, definition.argumentCount, len(node.Arguments)))
	}
	aggregate := Aggregate{Statistic: definition.statistic, Separator: ",", SkipsRepeats: node.Distinct}
	if len(node.Arguments) == 2 {
		separator := b.bind(node.Arguments[1])
		if aggregate.Separator = separator.Constant.Text; separator.Constant.Kind != value.String && separator.Operation != Placeholder {
			panic(sql.Errorf(separator.offset, "the separator of %s must be a constant string", node.Text))
		}
	}
	subject := b.bindRowExpression(node.Arguments[0], "another aggregate")
	operands := []*Expression{subject}
	if definition.statistic != Extreme {
		operands[0] = b.requireTimeInRange(subject)
	}
	for _, key := range b.bindAggregateOrder(node, subject) {
		operands = append(operands, key.Expression, newConstant(value.NewBool(key.Descending), offset), newConstant(value.NewBool(key.NullsFirst), offset))
	}
	item := b.newCall(function.OrderedItem, offset, operands...)
	if definition.statistic == JoinedItems || node.Text == "any_value" {
		item = b.omitNullItem(item, subject)
	}
	accumulator := Accumulator{State: definition.state, Arguments: []*Expression{item}}
	if node.Filter != nil {
		accumulator.Filter = b.coerceCondition(b.bindRowExpression(node.Filter, "FILTER"))
	}
	result := b.addAggregate(node, accumulator, aggregate, function.Unknown)
	if definition.statistic != Extreme {
		return result
	}
	result.staticType = subject.staticType
	return b.newCall(function.ItemValue, offset, result)
}

// omitNullItem returns item, the ordered item of subject, or NULL where subject is NULL.
func (b *binder) omitNullItem(item, subject *Expression) *Expression {
	return b.newCall("case", item.offset, b.newCall("is null", item.offset, subject), newConstant(value.Value{}, item.offset), item)
}

// bindAggregateOrder defaults to the order of the subquery's rows, or to that of the events, oldest first.
func (b *binder) bindAggregateOrder(node *sql.Node, subject *Expression) (keys []SortKey) {
	var tieOrder value.SortOrder
	for _, item := range node.OrderBy {
		key := b.bindRowExpression(item.Node, "another aggregate")
		switch {
		case node.Distinct && key.digest != subject.digest:
			panic(sql.Errorf(key.offset, "with DISTINCT, the ORDER BY key of %s must be its argument", node.Text))
		case key.IsEventTime():
			tieOrder.Descending = item.Descending
		}
		keys = append(keys, SortKey{key, getSortOrder(item)})
	}
	if node.Distinct {
		rejectAmbiguousKey(subject)
		return append(keys, SortKey{Expression: subject})
	} else if b.plan.Input != nil {
		b.sortOldestFirst(b.plan.Input)
		return append(append(keys, b.listTieKeys(b.plan.Input, keys)...), SortKey{Expression: (&Expression{Operation: RowNumber}).seal()})
	}
	tieOrder.NullsFirst = !tieOrder.Descending
	for _, name := range []string{batch.TimeName, segment.ReceiptTimeName, segment.TieIndexName} {
		keys = append(keys, SortKey{newField(name, 0), tieOrder})
	}
	return keys
}
