package plan

import (
	"encoding/json"
	"regexp"
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/sql"
	"github.com/zorvane/zorvane/internal/query/value"
)

// parameterForm is the PostgreSQL type that the text of a parameter spells. Most drivers declare no type.
type parameterForm uint8

const (
	stringForm parameterForm = iota
	// timestampForm is a timestamp with a UTC offset.
	timestampForm
	arrayForm
	byteaForm
)

var (
	offsetTimePattern = regexp.MustCompile(`^[-\d]+[T ][:.\d]+(Z| UTC| ?[-+][:\d]+)$`)
	byteaPattern      = regexp.MustCompile(`^\\x([0-9a-f]{2})+$`)
)

func classifyParameter(text string) parameterForm {
	switch _, isTime := value.ParseTime(text); {
	case isTime && offsetTimePattern.MatchString(text):
		return timestampForm
	case strings.HasPrefix(text, "{") && strings.HasSuffix(text, "}") && !json.Valid(value.ViewBytes(text)):
		return arrayForm
	case byteaPattern.MatchString(text):
		return byteaForm
	}
	return stringForm
}

// checkParameterTypes refuses an array parameter that is used as a list, and a bytea in a test for equality. As text, they match nothing.
func checkParameterTypes(name string, arguments []*Expression) {
	for index, argument := range arguments {
		isList := index == 0 && (strings.HasPrefix(name, "list_") || strings.HasPrefix(name, "array_")) ||
			index == 1 && len(arguments) == 2 && (name == "in" || name == "has_value")
		if argument.textForm == arrayForm && isList {
			panic(sql.Errorf(argument.offset, "a parameter cannot be an array; pass one parameter for each element or, for a string, cast it to TEXT"))
		} else if argument.textForm == byteaForm && readingCombiners[name] != "" {
			panic(sql.Errorf(argument.offset, "a parameter cannot be a bytea; pass a string or, if this is one, cast it to TEXT"))
		}
	}
}

func isTimestampParameter(e *Expression) bool { return e.textForm == timestampForm }

// mayBeTimestampParameter reports whether e is a parameter in timestampForm, or a choice that may return one.
func (b *binder) mayBeTimestampParameter(e *Expression) (isFound bool) {
	if len(b.request.Parameters) > 0 {
		b.rewriteAlternatives(e, func(alternative *Expression) *Expression {
			isFound = isFound || isTimestampParameter(alternative)
			return alternative
		})
	}
	return isFound
}

// ordersTimestampParameter reports whether e contains a call of least or greatest that may return a parameter in timestampForm.
func (b *binder) ordersTimestampParameter(e *Expression) bool {
	if e.IsCall("least") || e.IsCall("greatest") {
		return b.mayBeTimestampParameter(e)
	}
	return slices.ContainsFunc(e.Arguments, b.ordersTimestampParameter)
}

// rewriteTimestampParameters replaces each parameter in timestampForm that may be the value of e by a literal of the type target.
func (b *binder) rewriteTimestampParameters(e *Expression, target function.Type) *Expression {
	return b.rewriteAlternatives(e, func(alternative *Expression) *Expression {
		if !isTimestampParameter(alternative) {
			return alternative
		}
		return convertLiteral(newConstant(alternative.Constant, alternative.offset), target)
	})
}

// bindTimeReadings returns the call if it compares a parameter in timestampForm with values of an unknown type, and otherwise nil.
// A value that holds a time is compared as one, and any other string as text.
func (b *binder) bindTimeReadings(name string, definition *function.Function, offset int, arguments []*Expression) *Expression {
	// Only a comparison operator is NULL for every operand that is no time, as a choice may be.
	hasParameter := func(e *Expression) bool {
		return isTimestampParameter(e) || definition.Accepts != nil && b.mayBeTimestampParameter(e)
	}
	if !definition.UnifiesTypes || definition.Choice != function.NoChoice || !slices.ContainsFunc(arguments, hasParameter) {
		return nil
	}
	subject := arguments[0]
	if alias := b.findAlias(subject); subject.staticType.IsTemporal() || alias != nil && alias.IsTime() && !alias.hasAggregate {
		return nil
	} else if name == "nullif" {
		b.countNodes(subject.size, offset)
		return b.expandNullIf(offset, subject, arguments[1])
	} else if others := slices.DeleteFunc(slices.Clone(arguments[1:]), isTimestampParameter); name == "in" && 0 < len(others) && len(others) < len(arguments)-1 {
		timestamps := slices.DeleteFunc(slices.Clone(arguments[1:]), func(e *Expression) bool { return !isTimestampParameter(e) })
		b.countNodes(subject.size, offset)
		return b.newCall("or", offset, b.newCall(name, offset, slices.Insert(timestamps, 0, subject)...), b.newCall(name, offset, slices.Insert(others, 0, subject)...))
	}
	times, texts := slices.Clone(arguments), slices.Clone(arguments)
	for index, argument := range arguments {
		if b.countNodes(argument.size, offset); isTimestampParameter(argument) || hasParameter(argument) && b.ordersTimestampParameter(argument) {
			times[index], texts[index] = b.rewriteTimestampParameters(argument, function.Instant), b.rewriteTimestampParameters(argument, function.Unknown)
		} else if hasParameter(argument) {
			// The choice may be a group key, so its result is converted and not its operands.
			texts[index] = b.rewriteTimestampParameters(argument, function.Unknown)
			times[index] = b.newLenientCast(b.readTime(texts[index]), "timestamptz")
		} else if _, isTime := value.ParseTime(argument.Constant.Text); argument.Operation == Constant && !isTime {
			return nil
		}
	}
	return b.newCall("coalesce", offset, b.newCall(name, offset, times...), b.newCall(name, offset, texts...))
}
