package function

import "github.com/zorvane/zorvane/internal/query/value"

// IntervalAdvice ends the error for an interval that is used as a value of another kind.
const IntervalAdvice = "convert it to seconds with epoch, cast the other operand to INTERVAL or, to count days, subtract dates as in current_date - due::DATE"

// TimeAggregateMessage is the error for a numeric aggregate of a value that only at run time turns out to be a time.
const TimeAggregateMessage = "an aggregate of numbers got a timestamp; cast the argument to TIMESTAMP, or convert it to seconds with epoch"

// evaluateKindMismatch returns the result of an operator that is not defined for the kinds of a and b. That is NULL, since events
// differ in their kinds. But no stored value is an interval, so an interval beside another kind is a mistake in the statement.
func evaluateKindMismatch(a, b value.Value) value.Value {
	if b.Kind == value.Interval {
		a, b = b, a
	}
	if a.Kind != value.Interval || b.Kind == value.Interval || b.Kind == value.Null {
		return value.Value{}
	}
	return value.Errorf("an interval cannot be combined with a value of kind %s; %s", b.Kind, IntervalAdvice)
}
