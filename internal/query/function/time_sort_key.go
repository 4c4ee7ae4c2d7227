package function

import "github.com/zorvane/zorvane/internal/query/value"

const (
	// TimeSortKey is the function that respells a string that holds a time, so that the order of the texts is that of the times, also
	// outside the range of times. It returns any other value unchanged.
	TimeSortKey = "time sort key"
	// LeastByTime returns the argument with the least TimeSortKey.
	LeastByTime = "least by time"
	// GreatestByTime returns the argument with the greatest TimeSortKey.
	GreatestByTime = "greatest by time"
)

// ConvertToTimeSortKey implements TimeSortKey.
func ConvertToTimeSortKey(v value.Value) value.Value {
	parsed, isTime := value.ParseUnclampedTime(v.Text)
	if !isTime {
		return v
	} else if parsed = parsed.UTC(); parsed.Year() > 9999 {
		// A UTC offset can carry a time into a year of five digits, which would sort first.
		return value.NewString("9999-12-31 23:59:59.999999999Z")
	}
	return value.NewString(parsed.Format("2006-01-02 15:04:05.000000000Z"))
}

func compareByTime(a, b value.Value) int {
	return value.Compare(ConvertToTimeSortKey(a), ConvertToTimeSortKey(b))
}
