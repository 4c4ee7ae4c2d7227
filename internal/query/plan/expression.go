package plan

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// Operation is the kind of an Expression.
type Operation uint8

// The values of Operation.
const (
	// Constant is the value Expression.Constant.
	Constant Operation = iota
	// Field is the field Expression.Name of an event.
	Field
	// Event is the JSON object of all fields of an event. It occurs as the subject of AnyField, and as an output.
	// An output may have a Field as its argument, whose value it is unless that is NULL.
	Event
	// Call applies Expression.Kernel to the arguments.
	Call
	// AnyField is true if Expression.Kernel is true with some field as its first argument, and otherwise false.
	AnyField
	// GroupKey is the value of Plan.GroupKeys[Expression.Index].
	GroupKey
	// AggregateResult is the value of Plan.Aggregates[Expression.Index].
	AggregateResult
	// Column is the column Expression.Index of Plan.Input, and RowNumber the position of a row in it.
	Column
	RowNumber
	// WindowCall is the window function Expression.Name, and Unnest yields several rows. Both occur only in an Input.
	WindowCall
	Unnest
	// Placeholder stands for the result of a subquery that has not run, or for a parameter without a value. A plan that has one cannot run.
	Placeholder
	// unresolvedName and ambiguousName are valid only until they are found to be aliases.
	unresolvedName
	ambiguousName
)

// Expression is a bound expression. Equal expressions have equal digests.
type Expression struct {
	Operation Operation
	// Name is the name of a field or a function.
	Name      string
	Constant  value.Value
	Index     int
	Kernel    *function.Kernel
	Window    *Window
	Arguments []*Expression

	digest [sha256.Size]byte
	offset int
	// size and height count shared subexpressions each time they occur.
	size, height          int
	staticType            function.Type
	canFail, hasAggregate bool
	// needsAllRows marks an expression that contains a WindowCall or an Unnest.
	needsAllRows bool
	// aliasName is the lowercase name by which the statement refers to this field or column, if that could be an alias too.
	aliasName string
	// isDeclared marks a reference to a column that FROM is known to have, which hides an alias, and a constant computed from one.
	isDeclared bool
	// replacesLower marks x ILIKE p that was written with lower(x), which may be a group key.
	replacesLower bool
	// isElement marks a result of unnest, whose members a dotted name selects.
	isElement bool
	// parameterText is the text of a parameter without a declared type.
	parameterText string
	// isSubqueryResult marks a constant that a subquery returned, and a constant computed from one.
	isSubqueryResult bool
	// isPredicateResult marks such a constant if it is the value of a predicate, and not a stored boolean.
	isPredicateResult bool
	// maySaturate marks an expression whose value may be an end of the time range, which stands for every time beyond it.
	maySaturate bool
	// candidates lists the fields that an ambiguousName may mean.
	candidates []*Expression
}

// IsCall reports whether e is a call of the named function.
func (e *Expression) IsCall(name string) bool { return e.Operation == Call && e.Name == name }

// IsSearchFallback reports whether e is the part of a search term for events that lack its field. The indexes usually exclude it.
func (e *Expression) IsSearchFallback() bool {
	return e.IsCall("and") && (e.Arguments[1].IsCall(function.HasLevel) || e.Arguments[1].IsCall("or") && e.Arguments[1].Arguments[0].Name == function.SearchMembers)
}

// IsEventTime reports whether e is the field _time.
func (e *Expression) IsEventTime() bool { return e.Operation == Field && e.Name == batch.TimeName }

func (e *Expression) needsAlias() bool {
	return e.Operation == unresolvedName || e.Operation == ambiguousName
}

// IsTime reports whether e is known to be a time.
func (e *Expression) IsTime() bool { return e.staticType.IsTime() }

// Walk calls visit for e and each of its subexpressions.
func (e *Expression) Walk(visit func(*Expression)) {
	visit(e)
	for _, argument := range e.Arguments {
		argument.Walk(visit)
	}
}

// seal computes the derived fields of e and returns it.
func (e *Expression) seal() *Expression {
	e.size, e.height = 1, 0
	e.canFail = e.Kernel != nil && e.Kernel.CanFail
	e.hasAggregate, e.needsAllRows = e.Operation == AggregateResult, e.Operation == WindowCall || e.Operation == Unnest
	for _, argument := range e.Arguments {
		e.size, e.height = e.size+argument.size, max(e.height, argument.height+1)
		e.canFail, e.hasAggregate = e.canFail || argument.canFail, e.hasAggregate || argument.hasAggregate
		e.needsAllRows = e.needsAllRows || argument.needsAllRows
		// An interval fails beside another kind. Arithmetic that is no Column can fail by itself.
		e.canFail = e.canFail || argument.Operation == Column && argument.staticType.IsArithmetic() ||
			argument.staticType == function.Duration && e.staticType == function.Boolean
	}
	data := binary.AppendUvarint(append(make([]byte, 0, 128), byte(e.Operation)), uint64(e.Index))
	data = append(appendDigests(e.Constant.AppendEncoded(data), e.Arguments...), e.Name...)
	for index, argument := range e.Arguments {
		if isColumnString(e.Name, argument) { // The kernel differs from that for an equal literal.
			data = binary.AppendUvarint(append(data, 0), uint64(index))
		}
	}
	e.digest = sha256.Sum256(data)
	return e
}

func appendDigests(data []byte, expressions ...*Expression) []byte {
	data = binary.AppendUvarint(data, uint64(len(expressions)))
	for _, expression := range expressions {
		data = append(data, expression.digest[:]...)
	}
	return data
}

func newConstant(constant value.Value, offset int) *Expression {
	e := &Expression{Constant: constant, offset: offset, maySaturate: function.IsSaturated(constant)}
	switch constant.Kind.Class() {
	case value.Time:
		e.staticType = function.Instant
	case value.Interval:
		e.staticType = function.Duration
	case value.Bool:
		e.staticType = function.Boolean
	}
	return e.seal()
}

func newField(name string, offset int) *Expression {
	e := &Expression{Operation: Field, Name: name, offset: offset}
	if e.IsEventTime() {
		e.staticType = function.Instant
	}
	return e.seal()
}

// withoutAliasNames returns a copy of e in which no name can be taken for an alias of another query.
func withoutAliasNames(e *Expression) *Expression {
	result := *e
	result.aliasName, result.Arguments = "", nil
	for _, argument := range e.Arguments {
		result.Arguments = append(result.Arguments, withoutAliasNames(argument))
	}
	return &result
}

// findExpression returns the index of the first element of expressions that equals target, or -1.
func findExpression(expressions []*Expression, target *Expression) int {
	return slices.IndexFunc(expressions, func(e *Expression) bool { return e.digest == target.digest })
}
