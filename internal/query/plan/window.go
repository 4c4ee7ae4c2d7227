package plan

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/sql"
	"github.com/zorvane/zorvane/internal/query/value"
)

// Window describes a WindowCall, whose Arguments are those of the function, then the partition keys, then the sort keys.
type Window struct {
	ArgumentCount, PartitionKeyCount int
	Orders                           []value.SortOrder
	IgnoresNulls                     bool
	// TieKeys order the rows that tie in all keys, which remain peers. ReversesTies orders those that still tie by descending row number.
	TieKeys      []SortKey
	ReversesTies bool
	// CountsRows is set for a ROWS frame, and otherwise the frame is a RANGE.
	CountsRows bool
	Start, End FrameBound
}

// FrameBound is sql.FrameBound with a constant, which is NULL for UNBOUNDED and CURRENT ROW.
type FrameBound struct {
	Direction int
	Distance  value.Value
}

// windowArgumentCounts has the least and the greatest number of arguments of each window function.
var windowArgumentCounts = map[string][2]int{
	"row_number": {0, 0}, "rank": {0, 0}, "dense_rank": {0, 0}, "percent_rank": {0, 0}, "cume_dist": {0, 0}, "ntile": {1, 1},
	"lag": {1, 3}, "lead": {1, 3}, "first_value": {1, 1}, "last_value": {1, 1}, "nth_value": {2, 2},
	"count": {0, 1}, "sum": {1, 1}, "avg": {1, 1}, "min": {1, 1}, "max": {1, 1},
}

// bindWindowCall expresses count and avg by sum, and FILTER by CASE.
func (b *binder) bindWindowCall(node *sql.Node) *Expression {
	name, offset := node.Text, node.Offset
	switch counts, exists := windowArgumentCounts[name]; {
	case !exists || node.Distinct:
		panic(sql.Errorf(offset, "this call of %.60s is not supported as a window function", name))
	case len(node.Arguments) < counts[0] || len(node.Arguments) > counts[1]:
		panic(sql.Errorf(offset, "%s takes %d to %d arguments, not %d", name, counts[0], counts[1], len(node.Arguments)))
	case node.Filter != nil && aggregateFunctions[name].argumentCount == 0:
		panic(sql.Errorf(offset, "FILTER needs an aggregate, and %s is not one", name))
	}
	null, zero, one := newConstant(value.Value{}, offset), newConstant(value.NewInt(0), offset), newConstant(value.NewInt(1), offset)
	arguments := []*Expression{one}
	if name != "count" || len(node.Arguments) > 0 && node.Arguments[0].Kind != sql.Star {
		arguments = b.bindWindowOperands(node.Arguments...)
	}
	if node.Filter != nil {
		arguments[0] = b.newCall("case", offset, b.bindWindowOperands(node.Filter)[0], arguments[0], null)
	}
	if name == "count" {
		return b.newCall("coalesce", offset, b.newWindowCall("sum", node, b.newCall("case", offset, b.newCall("is null", offset, arguments[0]), zero, one)), zero)
	}
	return b.newWindowCall(name, node, arguments...)
}

func (b *binder) bindWindowOperands(nodes ...*sql.Node) (operands []*Expression) {
	for _, node := range nodes {
		operands = append(operands, rejectWindows(b.bind(node), "a window function or unnest"))
	}
	return operands
}

func rejectWindows(expression *Expression, clause string) *Expression {
	if expression.needsAllRows {
		panic(sql.Errorf(expression.offset, "window functions and unnest are not allowed in %s; use a subquery", clause))
	}
	return expression
}

func (b *binder) newWindowCall(name string, node *sql.Node, arguments ...*Expression) *Expression {
	syntax := *node.Window
	if syntax.Base != "" {
		base := b.namedWindows[syntax.Base]
		if base == nil || base.Base != "" {
			panic(sql.Errorf(node.Offset, "the window %.60s is not defined by itself in WINDOW", syntax.Base))
		}
		syntax = sql.Window{PartitionBy: slices.Concat(base.PartitionBy, syntax.PartitionBy), OrderBy: slices.Concat(base.OrderBy, syntax.OrderBy), Frame: cmp.Or(syntax.Frame, base.Frame)}
	}
	window := &Window{ArgumentCount: len(arguments), PartitionKeyCount: len(syntax.PartitionBy), IgnoresNulls: node.IgnoresNulls, Start: FrameBound{Direction: -1}}
	// The offset distinguishes calls with different windows in the digest.
	call := &Expression{Operation: WindowCall, Name: name, Index: node.Offset, Window: window, offset: node.Offset}
	call.Arguments = slices.Concat(arguments, b.bindWindowOperands(syntax.PartitionBy...))
	for _, item := range syntax.OrderBy {
		call.Arguments, window.Orders = append(call.Arguments, b.bindWindowOperands(item.Node)...), append(window.Orders, getSortOrder(item))
	}
	if frame := syntax.Frame; frame != nil {
		window.CountsRows = frame.CountsRows
		window.Start, window.End = b.bindFrameBound(frame.Start, window), b.bindFrameBound(frame.End, window)
	}
	return b.coerceWindowCall(call)
}

// coerceWindowCall converts the arguments of call in place, sets its type and seals it.
func (b *binder) coerceWindowCall(call *Expression) *Expression {
	for _, key := range call.Arguments[call.Window.ArgumentCount:][:call.Window.PartitionKeyCount] {
		rejectAmbiguousKey(key)
	}
	if call.Window.ArgumentCount == 0 {
		return call.seal()
	}
	applyTo := func(subject *Expression) *Expression {
		call.Arguments[0], call.staticType = subject, subject.staticType
		if call.Window.ArgumentCount == 3 {
			// lag and lead choose between their subject and their default.
			call.staticType = findCommonType([]*Expression{subject, call.Arguments[2]})
			call.Arguments[0], call.Arguments[2] = b.coerceAlternative(subject, call.staticType), b.coerceAlternative(call.Arguments[2], call.staticType)
		}
		call.maySaturate = mayAnySaturate(call.Arguments[:call.Window.ArgumentCount])
		return call.seal()
	}
	subject := call.Arguments[0]
	if (call.Name == "sum" || call.Name == "avg") && subject.staticType != function.Duration {
		return b.bindNumericAggregate(call.Name, call.offset, subject, applyTo)
	}
	return applyTo(subject)
}

func (b *binder) bindFrameBound(bound sql.FrameBound, window *Window) FrameBound {
	if bound.Distance == nil {
		return FrameBound{Direction: bound.Direction}
	}
	distance := convertLiteral(b.bind(bound.Distance), function.Arithmetic).Constant.Normalize()
	if isRangeDistance := distance.Kind == value.Float || distance.Kind == value.Interval; distance.Bits < 0 || distance.Months < 0 ||
		distance.Kind != value.Int && (window.CountsRows || !isRangeDistance) {
		panic(sql.Errorf(bound.Distance.Offset, "a frame bound must be a constant number or interval that is not negative"))
	} else if !window.CountsRows && len(window.Orders) != 1 {
		panic(sql.Errorf(bound.Distance.Offset, "RANGE with a distance needs one ORDER BY key, not %d", len(window.Orders)))
	}
	return FrameBound{bound.Direction, distance}
}

// bindUnnest returns an Unnest named "unnest" for an array, and "generate_series" or "range" with a start, a stop and a step for a series.
func (b *binder) bindUnnest(node *sql.Node) *Expression {
	if len(node.Arguments) != 1 {
		panic(sql.Errorf(node.Offset, "unnest takes 1 argument, not %d", len(node.Arguments)))
	}
	series := node.Arguments[0]
	if series.Kind != sql.Call || series.Text != "generate_series" && series.Text != "range" {
		return (&Expression{Operation: Unnest, Name: node.Text, Arguments: b.bindWindowOperands(series), offset: node.Offset, isElement: true}).seal()
	}
	arguments := b.bindWindowOperands(series.Arguments...)
	if len(arguments) == 1 {
		arguments = slices.Insert(arguments, 0, newConstant(value.NewInt(0), node.Offset))
	}
	if len(arguments) == 2 {
		arguments = append(arguments, newConstant(value.NewInt(1), node.Offset))
	}
	if len(arguments) != 3 {
		panic(sql.Errorf(series.Offset, "%s takes 1 to 3 arguments, not %d", series.Text, len(arguments)))
	}
	boundType := function.Number
	if arguments[2] = convertLiteral(arguments[2], function.Arithmetic); arguments[2].staticType == function.Duration {
		boundType = function.Instant
	}
	arguments[0], arguments[1] = convertLiteral(arguments[0], boundType), convertLiteral(arguments[1], boundType)
	arguments[0], arguments[1] = b.requireTimeInRange(arguments[0]), b.requireTimeInRange(arguments[1])
	return (&Expression{Operation: Unnest, Name: series.Text, Arguments: arguments, offset: node.Offset, staticType: arguments[0].staticType}).seal()
}

// splitAtWindows moves everything that precedes window functions and unnest to a new stage. The plan keeps qualify, which may be
// nil, the outputs and the order.
func (b *binder) splitAtWindows(qualify *Expression) {
	p, lower, input := b.plan, b.addStage(new(*b.plan)), &Input{}
	*p = Plan{
		Stage: p.Stage, MaxRowCount: p.MaxRowCount, SortBound: p.SortBound, Input: input, TimeRange: AllTime(), Columns: p.Columns, Outputs: p.Outputs,
		Distinct: p.Distinct, Order: p.Order,
	}
	lower.Columns, lower.Outputs, lower.Distinct, lower.Order = nil, nil, false, nil
	var roots []**Expression
	if qualify != nil {
		p.Filter = []*Expression{qualify}
		roots = append(roots, &p.Filter[0])
	}
	for index := range p.Outputs {
		roots = append(roots, &p.Outputs[index])
	}
	for index := range p.Order {
		roots = append(roots, &p.Order[index].Expression)
	}
	indexes, firstComputedColumn := map[[sha256.Size]byte]int{}, 0
	var replace func(*Expression) *Expression
	replace = func(e *Expression) *Expression {
		var index int
		switch {
		case !e.needsAllRows:
			index = intern(indexes, &lower.Outputs, e.digest, e)
		case e.Operation == WindowCall:
			index = intern(indexes, &input.Windows, e.digest, b.rewriteArguments(e, replace)) + firstComputedColumn
		case e.Operation == Unnest:
			index = intern(indexes, &input.Unnests, e.digest, b.rewriteArguments(e, replace)) + firstComputedColumn + len(input.Windows)
		default:
			return nil
		}
		reference := newColumn(index, e.staticType)
		reference.maySaturate = e.maySaturate
		return reference
	}
	// The first pass only counts the columns, on which the numbers of the computed ones depend.
	for _, root := range roots {
		b.rewrite(*root, replace)
	}
	if len(lower.Outputs) == 0 {
		lower.Outputs = []*Expression{newConstant(value.Value{}, 0)}
	}
	input.Left = b.newStageInput(lower.Stage)
	firstComputedColumn = input.Left.ColumnCount
	for _, root := range roots {
		*root = b.rewrite(*root, replace)
	}
	input.ColumnCount = firstComputedColumn + len(input.Windows) + len(input.Unnests)
	lowerBinder := *b
	lowerBinder.plan = lower
	if lowerBinder.completeOrder(); input.Windows != nil {
		// Rows that tie in a window's order then keep the order in which they were sent.
		b.sortOldestFirst(input.Left)
	}
	for _, call := range input.Windows {
		b.orderWindowTies(input.Left, call)
	}
	b.completePlan(lower)
}
