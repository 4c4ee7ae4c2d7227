package plan

import (
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/query/sql"
)

func (b *binder) bindJoin(join *sql.Join, needed demand) (*Input, []relation) {
	left, leftScope := b.bindInput(join.Left, needed, 0)
	if call := findTableFunction(join.Right); call != nil && join.On == nil && join.Using == nil {
		b.scope = leftScope
		unnest := b.bindUnnest(call.Node)
		element := relation{columns: []column{{name: call.Name, expression: newColumn(left.ColumnCount, unnest.staticType)}}}
		element.columns[0].expression.isElement = true
		return &Input{Left: left, Unnests: []*Expression{unnest}, ColumnCount: left.ColumnCount + 1}, append(leftScope, renameRelation(element, join.Right))
	}
	outer := b.environment
	if join.Right.Queries != nil {
		b.environment = outer.addOuterRelations(leftScope)
	}
	right, rightScope := b.bindInput(join.Right, needed, left.ColumnCount)
	b.environment = outer
	input := &Input{Left: left, Right: right, KeepsLeft: join.KeepsLeft, KeepsRight: join.KeepsRight, ColumnCount: left.ColumnCount + right.ColumnCount}
	if b.scope = slices.Concat(leftScope, rightScope); join.On != nil {
		b.addCondition(input, b.bindRowExpression(join.On, "ON"))
	}
	var keys relation
	for _, field := range join.Using {
		leftKey, rightKey := b.resolveName(leftScope, field.Text, false, field.Offset), b.resolveName(rightScope, field.Text, false, field.Offset)
		b.addCondition(input, b.newCall("=", field.Offset, leftKey, rightKey))
		keys.columns = append(keys.columns, column{name: field.Text, isMergedKey: true, expression: b.newCall("coalesce", field.Offset, leftKey, rightKey)})
		for _, r := range b.scope {
			for index, c := range r.columns {
				if c.visibility == declared && strings.EqualFold(c.name, field.Text) {
					r.columns[index].visibility = joinKey
				}
			}
		}
	}
	return input, append([]relation{keys}, b.scope...)
}

// findTableFunction returns the one output of source if that is a call of unnest without FROM, and otherwise nil.
func findTableFunction(source *sql.Source) *sql.Output {
	if !source.IsFunction {
		return nil
	}
	return &source.Queries[0].Outputs[0]
}

// addCondition turns each conjunct that equates the two sides into a pair of keys.
func (b *binder) addCondition(in *Input, condition *Expression) {
	const left, right = 1, 2
	findSides := func(operand *Expression) (sides int) {
		operand.Walk(func(e *Expression) {
			if e.Operation == Column && e.Index < in.Left.ColumnCount {
				sides |= left
			} else if e.Operation == Column {
				sides |= right
			}
		})
		return sides
	}
	switch operands := condition.Arguments; {
	case condition.IsCall("and"):
		for _, operand := range operands {
			b.addCondition(in, operand)
		}
	case !b.isEnabled(HashJoinKeys):
		in.Conditions = append(in.Conditions, condition)
	case condition.IsCall("=") && findSides(operands[0]) == left && findSides(operands[1]) == right:
		in.LeftKeys, in.RightKeys = append(in.LeftKeys, operands[0]), append(in.RightKeys, operands[1])
	case condition.IsCall("=") && findSides(operands[0]) == right && findSides(operands[1]) == left:
		in.LeftKeys, in.RightKeys = append(in.LeftKeys, operands[1]), append(in.RightKeys, operands[0])
	default:
		in.Conditions = append(in.Conditions, condition)
	}
}

// listExpressions returns the expressions of in and of its operands. in may be nil.
func (in *Input) listExpressions() []*Expression {
	if in == nil {
		return nil
	}
	return slices.Concat(in.LeftKeys, in.RightKeys, in.Conditions, in.Windows, in.Unnests, in.Left.listExpressions(), in.Right.listExpressions())
}
