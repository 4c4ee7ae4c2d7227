package plan

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/zorvane/zorvane/internal/batch"
	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/value"
)

// Operation is the kind of an Expression.
type Operation uint8

// The values of Operation.
const (
	// Constant is the value Expression.Constant.
	Constant Operation = iota
	// Field is the field Expression.Name of an event.
	Field
	// Event is the JSON object of all fields of an event. It occurs as an output and as the subject of AnyField.
	Event
	// Call applies Expression.Kernel to the arguments.
	Call
	// AnyField is true if Expression.Kernel is true with some string field as its first argument, and otherwise false.
	AnyField
	// GroupKey is the value of Plan.GroupKeys[Expression.Index].
	GroupKey
	// AggregateResult is the value of Plan.Aggregates[Expression.Index].
	AggregateResult
)

// Expression is a bound expression. Equal expressions have equal digests.
type Expression struct {
	Operation Operation
	// Name is the name of a field or a function.
	Name      string
	Constant  value.Value
	Index     int
	Kernel    *function.Kernel
	Arguments []*Expression

	digest [sha256.Size]byte
	offset int
	// size and height count shared subexpressions each time they occur.
	size, height                  int
	isTime, canFail, hasAggregate bool
}

// IsCall reports whether e is a call of the named function.
func (e *Expression) IsCall(name string) bool { return e.Operation == Call && e.Name == name }

// IsEventTime reports whether e is the field _time.
func (e *Expression) IsEventTime() bool { return e.Operation == Field && e.Name == batch.TimeName }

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
	e.hasAggregate = e.Operation == AggregateResult
	for _, argument := range e.Arguments {
		e.size, e.height = e.size+argument.size, max(e.height, argument.height+1)
		e.canFail, e.hasAggregate = e.canFail || argument.canFail, e.hasAggregate || argument.hasAggregate
	}
	data := binary.AppendUvarint(append(make([]byte, 0, 128), byte(e.Operation)), uint64(e.Index))
	e.digest = sha256.Sum256(append(appendDigests(e.Constant.AppendEncoded(data), e.Arguments...), e.Name...))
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
	return (&Expression{Constant: constant, offset: offset, isTime: constant.Kind.Class() == value.Time}).seal()
}

func newField(name string, offset int) *Expression {
	return (&Expression{Operation: Field, Name: name, offset: offset, isTime: name == batch.TimeName}).seal()
}

// findExpression returns the index of the first element of expressions that equals target, or -1.
func findExpression(expressions []*Expression, target *Expression) int {
	return slices.IndexFunc(expressions, func(e *Expression) bool { return e.digest == target.digest })
}
