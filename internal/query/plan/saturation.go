package plan

import (
	"math"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/value"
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
	"+", "-", "typeof", "boolean to integer", function.ReadTime,
	function.OrderedItem, function.ItemValue, function.TimeInRange,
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

// admitSaturatedEpochs removes the check from each epoch in e that may get a saturated literal, if it is compared with the seconds of
// a time inside the range. Every time beyond the range gives the same result there. The call then equals no group key, so e must
// precede grouping.
func (b *binder) admitSaturatedEpochs(e *Expression) *Expression {
	if !e.canFail {
		return e
	}
	return b.rewrite(e, func(call *Expression) *Expression {
		if call.Operation != Call || function.MirroredOperators[call.Name] == "" {
			return nil
		}
		for index, operand := range call.Arguments {
			if isEpochOfSaturatedLiteral(operand) && isEpochInRange(call.Arguments[1-index]) {
				comparison, unchecked := *call, *operand
				comparison.Arguments, unchecked.Arguments = slices.Clone(call.Arguments), operand.Arguments[0].Arguments
				comparison.Arguments[index] = unchecked.seal()
				return comparison.seal()
			}
		}
		return nil
	})
}

func isEpochOfSaturatedLiteral(e *Expression) (isFound bool) {
	if e.IsCall("epoch") && e.Arguments[0].IsCall(function.TimeInRange) {
		e.Walk(func(operand *Expression) { isFound = isFound || function.IsSaturated(operand.Constant) })
	}
	return isFound
}

// isEpochInRange reports whether the value of e, unless that fails, is a number of seconds inside the range of times.
func isEpochInRange(e *Expression) bool {
	return e.IsCall("epoch") && e.Arguments[0].IsTime() && !e.Arguments[0].maySaturate ||
		e.Constant.Kind.Class() == value.Int && math.Abs(e.Constant.Float()) < float64(math.MaxInt64/time.Second)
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
