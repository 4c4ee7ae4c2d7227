package plan

import (
	"slices"

	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/sql"
	"github.com/zorvane/zorvane/internal/query/value"
)

// coerceArguments converts, in place, the arguments whose kind would otherwise make the call NULL in every row: no stored field is
// a time or an interval, and no arithmetic gives a string.
func (b *binder) coerceArguments(definition *function.Function, parameters string, arguments []*Expression) {
	common := function.Unknown
	if definition.UnifiesTypes {
		common = findKnownType(arguments)
	} else if definition.Result == function.Arithmetic {
		common = function.Arithmetic
	}
	isComparison := definition.UnifiesTypes && definition.Choice == function.NoChoice
	if isComparison {
		b.plan.noteQuotedNumber(arguments[0], arguments[len(arguments)-1])
	}
	comparesNumbers := isComparison && !slices.ContainsFunc(arguments[1:], func(e *Expression) bool { return e.Constant.Kind.Class() != value.Int })
	for index, argument := range arguments {
		needsTime := parameters[index] == 't' || parameters[index] == 'd'
		switch known := argument.staticType; {
		case argument.Operation == Constant && needsTime:
			arguments[index] = convertLiteral(argument, function.Instant)
		case argument.Operation == Constant && parameters[index] == 'v':
			arguments[index] = convertLiteral(argument, function.Duration)
		case argument.Operation == Constant:
			arguments[index] = convertLiteral(argument, common)
		case known.IsTime() || known == function.Duration:
		case needsTime:
			arguments[index] = b.newCall("as time", argument.offset, argument)
		case isComparison && common.IsTime():
			arguments[index] = b.newLenientCast(argument, "timestamptz")
		case comparesNumbers && known == function.UntypedText:
			arguments[index] = b.newCall("as number", argument.offset, argument)
		case isComparison && known == function.UntypedText && arguments[len(arguments)-1].Constant.Kind == value.Bool:
			arguments[index] = b.newLenientCast(argument, "boolean")
		}
	}
}

func (b *binder) newLenientCast(operand *Expression, typeName string) *Expression {
	return b.newCall("try_cast", operand.offset, operand, newConstant(value.NewString(typeName), operand.offset))
}

// findKnownType returns the most specific type of expressions.
func findKnownType(expressions []*Expression) (known function.Type) {
	for _, e := range expressions {
		if known == function.Unknown || e.staticType != function.Unknown && e.staticType < known {
			known = e.staticType
		}
	}
	return known
}

// convertLiteral reads a string constant as a value of the type target.
func convertLiteral(literal *Expression, target function.Type) *Expression {
	constant, ok := literal.Constant, false
	switch text := constant.Text; {
	case target.IsTime() && constant.Kind.Class() == value.Int:
		panic(sql.Errorf(literal.offset, "expected a timestamp but found the number %s; use to_timestamp or epoch_ms", constant))
	case target == function.Duration && constant.Kind.Class() == value.Int:
		panic(sql.Errorf(literal.offset, "expected an interval such as '5 minutes' but found the number %s", constant))
	case constant.Kind != value.String:
	case target.IsTime():
		if constant, ok = value.ParseTime(text); !ok {
			panic(sql.Errorf(literal.offset, "%.60q is not a timestamp such as '2027-01-08T04:00:00Z'", text))
		}
	case target == function.Duration:
		if constant, ok = value.ParseInterval(text); !ok {
			panic(sql.Errorf(literal.offset, "%.60q is not an interval such as '5 minutes'", text))
		}
	case target == function.Arithmetic:
		for _, parse := range []func(string) (value.Value, bool){value.ParseNumber, value.ParseInterval, value.ParseTime} {
			if constant, ok = parse(text); ok {
				break
			}
		}
	}
	if !ok {
		return literal
	}
	return newConstant(constant, literal.offset)
}

// inferType returns the type of a call with coerced arguments.
func inferType(name string, definition *function.Function, arguments []*Expression) function.Type {
	switch name {
	case "coalesce", "ifnull", "nullif", "least", "greatest", "case", "if", function.ItemValue:
		return findKnownType(arguments)
	case "cast", "try_cast":
		return function.GetCastType(arguments[1].Constant.Text)
	case "+", "-", "*", "/", "negate":
		return inferArithmeticType(name, arguments)
	case "epoch_ms":
		return function.Arithmetic
	}
	// A bucket of a local time is a local time.
	if definition.Result == function.Instant && name != "from time zone" && findKnownType(arguments) == function.LocalTime {
		return function.LocalTime
	}
	return definition.Result
}

func inferArithmeticType(operator string, operands []*Expression) function.Type {
	left, right, known := operands[0].staticType, operands[len(operands)-1].staticType, findKnownType(operands)
	switch isSum := operator == "+" || operator == "-"; {
	case operator == "-" && right.IsTime():
		return function.Duration
	case operator == "-" && right != function.Duration && operands[1].Operation != Constant:
		// The subtrahend may be a string that holds a time.
	case known.IsTime() && isSum, known == function.Duration && (left == right || !isSum):
		return known
	}
	return function.Arithmetic
}
