package function

import (
	"time"

	"github.com/zorvane/zorvane/internal/query/value"
)

const (
	// TimeSortKey is the function that spells a time, or a string that holds one, so that the order of the texts is that of the times, also
	// outside the range of times. Other values keep distinct keys. With a second argument, the value that the first is compared with,
	// it returns the first unchanged unless both hold a time.
	TimeSortKey = "time sort key"
	// LeastByTime returns the least argument, and compares two that hold a time by their TimeSortKey.
	LeastByTime = "least by time"
	// GreatestByTime is LeastByTime for the greatest argument.
	GreatestByTime = "greatest by time"
)

// ConvertToTimeSortKey implements TimeSortKey with one argument.
func ConvertToTimeSortKey(v value.Value) value.Value {
	const dateSize = len(time.DateOnly)
	if parsed, isTime := readUnclampedTime(v); isTime {
		return formatTimeSortKey(parsed)
	} else if v.Kind == value.String && len(v.Text) > dateSize && v.Text[dateSize] == ' ' && v.Text[4] == '-' {
		if _, isDate := value.ParseTime(v.Text[:dateSize]); isDate {
			// A time in an unknown layout sorts among the keys of its day. The suffix distinguishes it from the same text with a T.
			return value.NewString(v.Text[:dateSize] + "T" + v.Text[dateSize+1:] + "\x00")
		}
	}
	return v
}

func evaluateTimeSortKey(_ *Meter, a []value.Value) value.Value {
	if len(a) == 1 {
		return ConvertToTimeSortKey(a[0])
	}
	key, _ := convertToComparisonKeys(a[0], a[1])
	return key
}

// convertToComparisonKeys returns the sort keys of a and b if both hold a time, and otherwise a and b.
func convertToComparisonKeys(a, b value.Value) (aKey, bKey value.Value) {
	if aTime, isTime := readUnclampedTime(a); isTime {
		if bTime, isTime := readUnclampedTime(b); isTime {
			return formatTimeSortKey(aTime), formatTimeSortKey(bTime)
		}
	}
	return a, b
}

func readUnclampedTime(v value.Value) (parsed time.Time, isTime bool) {
	if v.Kind.Class() == value.Time {
		return v.Time(), true
	}
	return value.ParseUnclampedTime(v.Text)
}

func formatTimeSortKey(t time.Time) value.Value {
	if t = t.UTC(); t.Year() > 9999 {
		// A UTC offset can carry a time into a year of five digits, which would sort first.
		return value.NewString("9999-12-31T23:59:59.999999999Z")
	}
	return value.NewString(t.Format("2006-01-02T15:04:05.000000000Z"))
}

func compareByTime(a, b value.Value, order value.SortOrder) int {
	a, b = convertToComparisonKeys(a, b)
	return value.CompareInOrder(a, b, order)
}
