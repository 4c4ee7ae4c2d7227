package plan

import (
	"math"
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/sql"
	"github.com/zorvane/zorvane/internal/query/value"
)

// bindParameter returns the value of node if that is one of the request's parameters, and otherwise nil. Text that spells a number or
// a boolean is UntypedText with both readings. Its value is a string unless the spelling is the canonical one.
func (b *binder) bindParameter(node *sql.Node) *Expression {
	number := sql.ParseParameterNumber(node.Text)
	if number == 0 || number > len(b.request.Parameters) || node.IsQuoted || b.isInSearch {
		return nil
	} else if b.request.DescribesColumns {
		return (&Expression{Operation: Placeholder, Name: node.Text, offset: node.Offset}).seal()
	}
	text := b.request.Parameters[number-1]
	if text == nil {
		return newConstant(value.Value{}, node.Offset)
	}
	b.meter.Charge(len(*text))
	if typeName := b.request.TimeParameterTypes[number]; typeName != "" {
		return b.castTimeText(*text, typeName, node.Offset)
	} else if date, hasOffset := cutDateOffset(*text); hasOffset && !b.request.IsTextParameter[number] {
		parameter := b.castTimeText(date, "date", node.Offset)
		parameter.offsetDateText = *text
		return parameter
	}
	constant := value.NewString(*text)
	scalar, isScalar := parameterBooleans[*text]
	if !isScalar && mayBeNumberParameter(*text, b.request.IsScalarParameter[number]) {
		scalar, isScalar = value.ParseNumber(*text)
	}
	if !isScalar {
		parameter := newConstant(constant, node.Offset)
		parameter.textForm = classifyParameter(*text)
		parameter.mayBeTimeParameter = isTimestampParameter(parameter)
		return parameter
	}
	readings := &constantReadings{scalar: scalar, text: constant, isDeclaredScalar: b.request.IsScalarParameter[number]}
	if scalar.String() == *text {
		constant = scalar
	}
	parameter := newConstant(constant, node.Offset)
	parameter.staticType, parameter.readings = function.UntypedText, readings
	return parameter
}

func (b *binder) castTimeText(text, typeName string, offset int) *Expression {
	return b.newCall("cast", offset, b.saturateTimeLiterals(newConstant(value.NewString(text), offset)), newConstant(value.NewString(typeName), offset))
}

// restoreOffsetDate returns the first of arguments, a parameter with an offsetDateText, as the function name in the statement needs it.
func restoreOffsetDate(name string, arguments []*Expression) *Expression {
	parameter, isCast := arguments[0], (name == "cast" || name == "try_cast") && len(arguments) == 2
	text := parameter.offsetDateText
	if isCast && function.GetCastType(arguments[1].Constant.Text) == function.Instant {
		text = strings.Replace(strings.TrimSpace(text), " ", " 00:00:00", 1)
	} else if name != "search" && (!isCast || function.GetCastType(arguments[1].Constant.Text).IsTime()) {
		return parameter
	}
	return newConstant(value.NewString(text), parameter.offset)
}

// parameterBooleans has the spellings in which drivers send a boolean.
var parameterBooleans = map[string]value.Value{"true": value.NewBool(true), "t": value.NewBool(true), "false": value.NewBool(false), "f": value.NewBool(false)}

// constantReadings is the number or boolean that a constant stands for, and its exact text. Drivers send 500 and '500' alike.
type constantReadings struct {
	scalar, text value.Value
	// isDeclaredScalar is set if the client declared a numeric or boolean type.
	isDeclaredScalar bool
}

func (r *constantReadings) isInfinite() bool { return math.IsInf(r.scalar.Float(), 0) }

// readingCombiners maps each test for equality to the function that combines its results for the two readings, and ignores NULL.
var readingCombiners = map[string]string{
	"=": "greatest", "in": "greatest", "has_value": "greatest", "contains": "greatest", "!=": "least", "is distinct from": "least",
	"list_contains": "greatest", "array_contains": "greatest", "list_has": "greatest", "array_has": "greatest",
}

// bindBothReadings returns the call if it needs both readings of its constants, and otherwise nil.
func (b *binder) bindBothReadings(name string, offset int, arguments []*Expression) *Expression {
	if len(arguments) == 2 && (arguments[0].readings != nil || arguments[1].readings != nil) {
		switch subject, operand := arguments[0], arguments[1]; {
		case name == "nullif":
			b.countNodes(subject.size, offset)
			return b.expandNullIf(offset, subject, operand)
		case operand.readings == nil:
		case isOrderingOperator(name) && operand.readings.isInfinite():
			// The text of an infinity is a word too, which other strings may be compared with.
			b.countNodes(subject.size, offset)
			numbers := b.newCall(name, offset, b.newCall("as number", subject.offset, subject), newConstant(operand.readings.scalar, operand.offset))
			return b.newCall("coalesce", offset, numbers, b.newCall(name, offset, subject, newConstant(operand.readings.text, operand.offset)))
		case strings.HasPrefix(name, "json_") && operand.Constant.Kind == value.Int:
			// The path is an index in an array, and a key in an object.
			b.countNodes(subject.size, offset)
			index, key := newConstant(operand.Constant, operand.offset), newConstant(operand.readings.text, operand.offset)
			return b.newCall("greatest", offset, b.newCall(name, offset, subject, index), b.newCall(name, offset, subject, key))
		}
	}
	// The other arguments stay if they decide the shape of the plan.
	if (name == "coalesce" || name == "ifnull") && arguments[0].readings != nil && !slices.ContainsFunc(arguments, func(e *Expression) bool { return e.needsAllRows }) {
		return arguments[0]
	} else if readingCombiners[name] == "" || !slices.ContainsFunc(arguments, func(e *Expression) bool { return e.readings != nil }) {
		return nil
	}
	// A string constant equals the number or boolean that it spells. But drivers send t and f, and extracted text has true and false.
	operands, isExtracted := slices.Clone(arguments), arguments[0].readings == nil && arguments[0].staticType == function.UntypedText
	for index, argument := range arguments {
		if readings := argument.readings; readings != nil && (readings.isDeclaredScalar || isExtracted && readings.scalar.Kind == value.Bool) {
			operands[index] = newConstant(readings.scalar, argument.offset)
		} else if readings != nil {
			operands[index] = newConstant(readings.text, argument.offset)
		}
	}
	return b.newCall(name, offset, operands...)
}

func isUntypedConstant(e *Expression) bool {
	return e.readings != nil && e.staticType == function.UntypedText
}

// coerceParameters replaces, in place, each parameter by the reading that the function needs.
func (b *binder) coerceParameters(name string, definition *function.Function, parameters string, arguments []*Expression) {
	for index, argument := range arguments {
		switch {
		case argument.offsetDateText != "" && (parameters[index] == 's' || slices.Contains([]string{"||", "concat", "concat_ws", "length"}, name)):
			arguments[index] = newConstant(value.NewString(argument.offsetDateText), argument.offset)
		case !isUntypedConstant(argument):
			if parameters[index] == 's' {
				arguments[index] = b.chooseReadings(argument, value.String)
			} else if parameters[index] == 'n' || parameters[index] == 'i' || slices.Contains([]string{"+", "-", "*", "/", "negate"}, name) {
				arguments[index] = b.chooseReadings(argument, value.Int)
			}
		case parameters[index] == 's' || strings.HasPrefix(name, "json_") || definition == function.Find("length"):
			arguments[index] = newConstant(argument.readings.text, argument.offset)
		case argument.readings.scalar.Kind == value.Bool:
		case definition.Accepts != nil:
			if other := arguments[1-index]; !other.staticType.IsTemporal() {
				arguments[1-index] = b.newCall("as number", other.offset, other)
			}
			fallthrough
		case parameters[index] == 'n' || parameters[index] == 'i' || slices.Contains([]string{"*", "/", "negate", "least", "greatest"}, name):
			arguments[index] = newConstant(argument.readings.scalar, argument.offset)
		}
	}
}

// chooseReadings replaces each parameter that may be the value of e by its reading of the given class, if it has one.
func (b *binder) chooseReadings(e *Expression, class value.Kind) *Expression {
	if e.staticType != function.UntypedText || len(b.request.Parameters) == 0 {
		return e
	}
	return b.rewriteAlternatives(e, func(alternative *Expression) *Expression {
		if isUntypedConstant(alternative) {
			for _, reading := range []value.Value{alternative.readings.scalar, alternative.readings.text} {
				if reading.Kind.Class() == class {
					return newConstant(reading, alternative.offset)
				}
			}
		}
		return alternative
	})
}

// inheritParameterForm gives folded, the constant that a choice among arguments returns, the readings or the form of that parameter.
func inheritParameterForm(folded *Expression, arguments []*Expression) {
	for _, argument := range slices.Backward(arguments) {
		switch {
		case argument.Constant != folded.Constant:
		case isTimestampParameter(argument):
			folded.textForm = timestampForm
		case isUntypedConstant(argument):
			folded.staticType, folded.readings = argument.staticType, argument.readings
		}
	}
}
