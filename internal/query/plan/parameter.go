package plan

import (
	"slices"

	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/sql"
	"github.com/zorvane/zorvane/internal/query/value"
)

// bindParameter returns the value of node if that is one of the request's parameters, and otherwise nil. Text that is the canonical
// form of a number or a boolean becomes one, and is marked as UntypedText.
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
	parsed, isNumber := value.ParseNumber(*text)
	if !isNumber {
		parsed = value.NewBool(*text == "true")
	}
	if *text == "t" || *text == "f" {
		parsed = value.NewString(*text)
	} else if parsed.String() != *text {
		return newConstant(value.NewString(*text), node.Offset)
	}
	constant := newConstant(parsed, node.Offset)
	constant.staticType = function.UntypedText
	return constant
}

func isUntypedConstant(e *Expression) bool {
	return e.Operation == Constant && e.staticType == function.UntypedText
}

// coerceParameters converts, in place, so that the parameter 500 equals both the number and the string, and is a string where the
// function needs one. Drivers send the two alike.
func (b *binder) coerceParameters(name, parameters string, arguments []*Expression) {
	comparesText := (name == "=" || name == "!=" || name == "in") && slices.ContainsFunc(arguments, isUntypedConstant)
	for index, argument := range arguments {
		if comparesText {
			arguments[index] = b.newCall("as parameter", argument.offset, argument)
		} else if isUntypedConstant(argument) && (parameters[index] == 's' || name == "contains") {
			arguments[index] = b.newLenientCast(argument, "varchar")
		}
	}
}
