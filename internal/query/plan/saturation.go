package plan

import (
	"slices"

	"github.com/zorvane/zorvane/internal/query/function"
)

// A time outside the range is saturated: it is the nearest end of the range, and stays that under arithmetic and truncation. It can
// be compared, sorted and chosen. Every other use of an expression that maySaturate goes through function.TimeInRange.

// requireTimeInRange returns e, or a call that fails if the value of e is saturated.
func (b *binder) requireTimeInRange(e *Expression) *Expression {
	if !e.maySaturate {
		return e
	}
	return b.newCall(function.TimeInRange, e.offset, e)
}

// saturationTolerantFunctions do not depend on how far a time is beyond the range, whatever their result type.
var saturationTolerantFunctions = []string{
	"+", "-", "typeof", "as number", "read boolean", "boolean to integer", function.ReadTime, function.ReadScalar, function.ReadScalarBeside,
	function.OrderedItem, function.ItemValue, function.TimeInRange, function.TimeSortKey,
}

// guardSaturatedArguments applies requireTimeInRange, in place, to the arguments whose exact value a call needs.
func (b *binder) guardSaturatedArguments(name string, definition *function.Function, arguments []*Expression) {
	resultType := definition.Result
	if name == "cast" || name == "try_cast" {
		resultType = function.GetCastType(arguments[1].Constant.Text)
	}
	isTolerant := resultType == function.Boolean || resultType.IsTime() || definition.UnifiesTypes || definition.Choice != function.NoChoice ||
		slices.Contains(saturationTolerantFunctions, name)
	for index, argument := range arguments {
		if isOrigin := name == "time_bucket" && index == 2; isOrigin || !isTolerant {
			arguments[index] = b.requireTimeInRange(argument)
		}
	}
}

// mayCallSaturate computes Expression.maySaturate for a call.
func mayCallSaturate(name string, resultType function.Type, arguments []*Expression) bool {
	hasTemporalArgument := slices.ContainsFunc(arguments, func(e *Expression) bool { return e.staticType.IsTemporal() })
	switch {
	case resultType == function.Boolean || resultType == function.Duration || name == function.TimeInRange:
		return false
	case name == function.ReadTime, name == "epoch_ms" && !hasTemporalArgument:
		return true
	case name == "+" || name == "date_add" || name == "-" && !arguments[1].IsTime():
		return hasTemporalArgument || mayAnySaturate(arguments)
	}
	return mayAnySaturate(arguments)
}

func mayAnySaturate(expressions []*Expression) bool {
	return slices.ContainsFunc(expressions, func(e *Expression) bool { return e.maySaturate })
}
