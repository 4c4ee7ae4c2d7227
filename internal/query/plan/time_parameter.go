package plan

import (
	"slices"

	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/value"
)

// A parameter in timestampForm is a string, whose spelling may differ from that of stored times. Expression.mayBeTimeParameter marks
// each expression that may return one. Whatever compares or sorts a marked expression uses its function.TimeSortKey instead.

func isTimestampParameter(e *Expression) bool { return e.textForm == timestampForm }

func mayAnyBeTimeParameter(expressions []*Expression) bool {
	return slices.ContainsFunc(expressions, func(e *Expression) bool { return e.mayBeTimeParameter })
}

// mayCallReturnTimeParameter computes Expression.mayBeTimeParameter for a call with coerced arguments.
func mayCallReturnTimeParameter(name string, definition *function.Function, arguments []*Expression) bool {
	switch name {
	case "nullif", function.ItemValue, function.TimeInRange:
		return arguments[0].mayBeTimeParameter
	case function.LeastByTime, function.GreatestByTime, "least", "greatest":
		return mayAnyBeTimeParameter(arguments)
	}
	return definition.Choice != function.NoChoice && mayAnyBeTimeParameter(arguments)
}

// mayBeTimeText reports whether e is anything but a constant that is no string with a time.
func mayBeTimeText(e *Expression) bool {
	if e.Operation != Constant {
		return true
	}
	_, isTime := value.ParseTime(e.Constant.Text)
	return isTime
}

// mayTwoBeTimeText reports whether at least two of expressions satisfy mayBeTimeText.
func mayTwoBeTimeText(expressions []*Expression) bool {
	first := slices.IndexFunc(expressions, mayBeTimeText)
	return first >= 0 && slices.ContainsFunc(expressions[first+1:], mayBeTimeText)
}

// convertsTimeText reports whether coerceArguments reads the strings beside an operand of the type known as times.
func convertsTimeText(known function.Type) bool {
	return known.IsTemporal() || known == function.Arithmetic
}

func (b *binder) newTimeSortKey(e *Expression) *Expression {
	if e.Operation != Constant {
		return b.newCall(function.TimeSortKey, e.offset, e)
	} else if key := function.ConvertToTimeSortKey(e.Constant); key != e.Constant || mayBeTimeText(e) {
		// The limits on folded constants would not admit every result of a subquery.
		return newConstant(key, e.offset)
	}
	return e
}

// bindSortKey returns the expression that orders the values of e.
func (b *binder) bindSortKey(e *Expression) *Expression {
	if e.mayBeTimeParameter {
		return b.newTimeSortKey(e)
	}
	return b.readChosenTimes(e)
}

// selectByTime applies selectValue, an aggregate that returns one of its values by their order, to subject in the order of its sort key.
func (b *binder) selectByTime(subject *Expression, selectValue func(*Expression) *Expression) *Expression {
	isFalse := newConstant(value.NewBool(false), subject.offset)
	item := selectValue(b.omitNullItem(b.newCall(function.OrderedItem, subject.offset, subject, b.bindSortKey(subject), isFalse, isFalse), subject))
	item.mayBeTimeParameter = true
	return b.newCall(function.ItemValue, subject.offset, item)
}

// extremaByTime maps least and greatest to their variants that order by function.TimeSortKey.
var extremaByTime = map[string]string{"least": function.LeastByTime, "greatest": function.GreatestByTime}

// bindTimeReadings returns the call if it compares a parameter in timestampForm with values of an unknown type, and otherwise nil.
// A value that holds a time is compared as one, and any other string as text.
func (b *binder) bindTimeReadings(name string, definition *function.Function, offset int, arguments []*Expression) *Expression {
	if !definition.UnifiesTypes || definition.Choice != function.NoChoice || !mayAnyBeTimeParameter(arguments) {
		return nil
	}
	subject := arguments[0]
	if alias := b.findAlias(subject); subject.staticType.IsTemporal() || alias != nil && alias.IsTime() && !alias.hasAggregate {
		return nil
	}
	hasParameter, isUntyped := slices.ContainsFunc(arguments, isTimestampParameter), !convertsTimeText(findKnownType(arguments))
	// The parameter itself is converted to a time, unless that would make it equal to other times outside the range.
	needsSortKeys := isUntyped && slices.ContainsFunc(arguments, func(e *Expression) bool {
		return e.mayBeTimeParameter && (!isTimestampParameter(e) || function.IsSaturated(convertLiteral(e, function.Instant).Constant))
	})
	switch {
	case name == function.LeastByTime || name == function.GreatestByTime || !hasParameter && !isUntyped:
		return nil
	case name == "nullif":
		b.countNodes(subject.size, offset)
		return b.expandNullIf(offset, subject, arguments[1])
	case hasParameter && (!needsSortKeys || extremaByTime[name] != ""):
		if call := b.convertTimestampParameters(name, offset, arguments); call != nil || !isUntyped {
			return call
		}
	}
	if extremaByTime[name] != "" {
		return b.newCall(extremaByTime[name], offset, arguments...)
	}
	return b.compareTimeSortKeys(name, offset, arguments)
}

func isOrderingOperator(name string) bool {
	return function.MirroredOperators[name] != "" && readingCombiners[name] == ""
}

// compareTimeSortKeys returns the comparison name of the sort keys of arguments, or nil if only one side may hold a time.
func (b *binder) compareTimeSortKeys(name string, offset int, arguments []*Expression) *Expression {
	if !mayBeTimeText(arguments[0]) || !slices.ContainsFunc(arguments[1:], mayBeTimeText) {
		return nil
	}
	if left, right := arguments[0], arguments[len(arguments)-1]; isOrderingOperator(name) {
		// A string that holds no time is compared with the other operand as that is spelled.
		b.countNodes(left.size+right.size, offset)
		return b.newCall(name, offset, b.newCall(function.TimeSortKey, left.offset, left, right), b.newCall(function.TimeSortKey, right.offset, right, left))
	}
	var keys []*Expression
	for index, argument := range arguments {
		key := b.newTimeSortKey(argument)
		if keys = append(keys, key); name == "has_value" && index > 0 && argument.Operation == Constant && key != argument {
			// The elements of an array are compared as text.
			keys = append(keys, newConstant(argument.Constant, argument.offset))
		}
	}
	return b.newCall(name, offset, keys...)
}

// convertTimestampParameters returns the call with each argument in timestampForm as a time and, where that is NULL, as text.
// It returns nil if another argument is a constant that holds no time.
func (b *binder) convertTimestampParameters(name string, offset int, arguments []*Expression) *Expression {
	subject := arguments[0]
	if others := slices.DeleteFunc(slices.Clone(arguments[1:]), isTimestampParameter); name == "in" && 0 < len(others) && len(others) < len(arguments)-1 {
		timestamps := slices.DeleteFunc(slices.Clone(arguments[1:]), func(e *Expression) bool { return !isTimestampParameter(e) })
		b.countNodes(subject.size, offset)
		return b.newCall("or", offset, b.newCall(name, offset, slices.Insert(timestamps, 0, subject)...), b.newCall(name, offset, slices.Insert(others, 0, subject)...))
	}
	times, texts := slices.Clone(arguments), slices.Clone(arguments)
	for index, argument := range arguments {
		if b.countNodes(argument.size, offset); isTimestampParameter(argument) {
			texts[index] = newConstant(argument.Constant, argument.offset)
			times[index] = convertLiteral(texts[index], function.Instant)
		} else if !mayBeTimeText(argument) {
			return nil
		}
	}
	return b.newCall("coalesce", offset, b.newCall(name, offset, times...), b.newCall(name, offset, texts...))
}
