package plan

import (
	"cmp"
	"encoding/json"
	"regexp"
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/sql"
	"github.com/zorvane/zorvane/internal/query/value"
)

// A parameter with a declared type is the literal of that type. Most drivers declare none, and send a value of any type as text. Such a
// parameter is the quoted literal, unless it has a UTC offset, which makes it a timestamp or a date. A use in which the lost type
// would change the result is refused.

var (
	offsetTimePattern = regexp.MustCompile(`^[-\d]+[T ][:.\d]+(Z| UTC| ?[-+][:\d]+)$`)
	byteaPattern      = regexp.MustCompile(`^\\x([0-9a-f]{2})+$`)
)

// bindParameter returns the value of node if that is one of the request's parameters, and otherwise nil.
func (b *binder) bindParameter(node *sql.Node) *Expression {
	if b.request.HasNamedParameters && b.isParameter(node) && !b.isInSearch {
		return b.bindNamedParameter(node)
	}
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
	declaredType, parameter := b.request.getParameterType(number, *text), newConstant(value.NewString(*text), node.Offset)
	typeName := cmp.Or(declaredType, inferTimeType(*text))
	if typeName == "date" {
		date, _, _ := strings.Cut(strings.TrimSpace(*text), " ")
		parameter = newConstant(value.NewString(date), node.Offset)
	}
	switch {
	case function.GetCastType(typeName).IsTime():
		parameter = b.newCall("cast", node.Offset, b.saturateTimeLiterals(parameter), newConstant(value.NewString(typeName), node.Offset))
	case typeName != "":
		parameter = b.newCall("cast", node.Offset, parameter, newConstant(value.NewString(typeName), node.Offset))
	case parameter.Constant.AsScalar().Kind != value.String:
		parameter.staticType = function.ScalarParameter
	}
	if declaredType == "" {
		parameter.parameterText = *text
	}
	return parameter
}

// inferTimeType returns the type name for text with a UTC offset, and otherwise an empty string. JDBC sends a java.sql.Date with one.
func inferTimeType(text string) string {
	_, isTime := value.ParseTime(text)
	if _, isDate := value.ParseDate(text); isDate && !isTime {
		return "date"
	} else if isTime && offsetTimePattern.MatchString(text) {
		return "timestamptz"
	}
	return ""
}

func isInferredTime(e *Expression) bool { return e.parameterText != "" && e.IsTime() }

func newParameterText(parameter *Expression) *Expression {
	return newConstant(value.NewString(parameter.parameterText), parameter.offset)
}

// restoreParameterText returns the operand of a cast to target: the text of an inferred time, unless the cast keeps it a time.
func restoreParameterText(operand *Expression, target function.Type) *Expression {
	switch {
	case !isInferredTime(operand) || target == function.LocalTime || target == operand.staticType:
		return operand
	case target == function.Instant && operand.staticType == function.CalendarDate:
		return newConstant(value.NewString(strings.Replace(strings.TrimSpace(operand.parameterText), " ", " 00:00:00", 1)), operand.offset)
	}
	return newParameterText(operand)
}

// textFunctions take strings, although their signatures admit every kind. An array holds times as strings.
var textFunctions = []string{"||", "concat", "concat_ws", "length", "contains", "list_contains", "array_contains", "list_has", "array_has", "has_value"}

// coerceParameters replaces, in place, each inferred time by its text if the call needs a string, or if it tests the parameter against
// a literal that is no time, such as an empty one. A bound that spells a number becomes that number. It refuses the parameters whose
// text cannot stand for the value that was passed.
func coerceParameters(name string, definition *function.Function, parameters string, arguments []*Expression) {
	if !slices.ContainsFunc(arguments, func(e *Expression) bool { return e.parameterText != "" }) {
		return
	}
	testsText := definition.UnifiesTypes && !slices.ContainsFunc(arguments, func(e *Expression) bool { return e.Operation != Constant }) &&
		slices.ContainsFunc(arguments, func(e *Expression) bool {
			_, isTime := value.ParseTime(e.Constant.Text)
			return e.Constant.Kind == value.String && !isTime
		})
	isEquality := slices.Contains([]string{"=", "!=", "in", "is distinct from", "has_value", "contains", "list_contains"}, name)
	for index, argument := range arguments {
		isList := index == 0 && (strings.HasPrefix(name, "list_") || strings.HasPrefix(name, "array_")) ||
			index == 1 && len(arguments) == 2 && (name == "in" || name == "has_value")
		switch text := argument.parameterText; {
		case isInferredTime(argument) && (testsText || parameters[index] == 's' || slices.Contains(textFunctions, name) || strings.HasPrefix(name, "json_")):
			arguments[index] = newParameterText(argument)
		case text != "" && isOrderingOperator(name) && argument.Constant.AsNumber().IsNumber():
			// As a string it would be compared with a placeholder such as "-" too.
			arguments[index] = newConstant(argument.Constant.AsNumber(), argument.offset)
			arguments[index].parameterText = text
		case isList && strings.HasPrefix(text, "{") && strings.HasSuffix(text, "}") && !json.Valid(value.ViewBytes(text)):
			panic(sql.Errorf(argument.offset, "a parameter cannot be an array; pass one parameter for each element or, for a string, cast it to TEXT"))
		case isEquality && byteaPattern.MatchString(text):
			panic(sql.Errorf(argument.offset, "a parameter cannot be a bytea; pass a string or, if this is one, cast it to TEXT"))
		case isEquality && (text == "t" || text == "f") && arguments[0].staticType == function.UntypedText:
			panic(sql.Errorf(argument.offset, "beside extracted text, the parameter %q may be a boolean or a string; cast it to BOOLEAN or TEXT", text))
		}
	}
}

func isOrderingOperator(name string) bool {
	return slices.Contains([]string{"<", "<=", ">", ">="}, name)
}

// bindInfinity returns the call if it orders a value and a parameter such as Infinity, which is a number only beside one. Otherwise it returns nil.
func (b *binder) bindInfinity(name string, offset int, arguments []*Expression) *Expression {
	if !isOrderingOperator(name) || !slices.Contains([]string{"Infinity", "-Infinity", "+Inf", "-Inf"}, arguments[1].parameterText) {
		return nil
	}
	subject, text := arguments[0], newParameterText(arguments[1])
	b.countNodes(subject.size, offset)
	return b.newCall("coalesce", offset, b.newCall(name, offset, subject, b.newLenientCast(text, "double")), b.newCall(name, offset, subject, text))
}

// findChosenParameter returns the parameter among arguments that a choice of constants returned as result, or nil.
func findChosenParameter(result *Expression, arguments []*Expression) *Expression {
	index := slices.IndexFunc(arguments, func(e *Expression) bool {
		return e.parameterText != "" && (e.Constant == result.Constant || result.Constant == value.NewString(e.parameterText))
	})
	if index < 0 {
		return nil
	}
	return new(*arguments[index])
}

// rejectAmbiguousKey refuses key, whose equal values are to be merged, if a parameter in it would differ from the stored number or
// boolean that it spells.
func rejectAmbiguousKey(key *Expression) {
	if key.staticType == function.ScalarParameterOrStored {
		panic(sql.Errorf(key.offset, "this value is grouped, and may be a parameter without a type that spells a number or a boolean; "+
			"cast the parameter, as in $1::BIGINT, $1::BOOLEAN or $1::TEXT"))
	}
}
