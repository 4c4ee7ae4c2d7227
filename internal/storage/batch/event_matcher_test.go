package batch

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEventMatcherFollowsTheFieldsOfEachKey(t *testing.T) {
	t.Parallel()
	const receiptTime, minUntimedTime = 1000, 500
	type fields = map[string]any
	span := func(service, name string) fields {
		return fields{"trace_id": "1", "span_id": "2", "service": service, "name": name}
	}
	for name, test := range map[string]struct {
		field          string
		identity       Identity
		stored, resent Event
		isMatch        bool
	}{
		"equal ID":                  {"id", 0, Event{1, fields{"id": 7, "text": "a"}}, Event{1, fields{"id": 7.0, "text": "b"}}, true},
		"ID of another kind":        {"id", 0, Event{1, fields{"id": 7}}, Event{1, fields{"id": "7"}}, false},
		"ID at another time":        {"id", 0, Event{2, fields{"id": 7}}, Event{1, fields{"id": 7}}, false},
		"untimed ID":                {"id", 0, Event{minUntimedTime, fields{"id": 7}}, Event{receiptTime, fields{"id": 7}}, true},
		"untimed ID of long ago":    {"id", 0, Event{minUntimedTime - 1, fields{"id": 7}}, Event{receiptTime, fields{"id": 7}}, false},
		"untimed ID that is reused": {"id", 0, Event{600, fields{"id": 7, "text": "a"}}, Event{receiptTime, fields{"id": 7, "text": "b"}}, false},
		"event without an ID":       {"id", 0, Event{1, fields{"text": "a"}}, Event{1, fields{"text": "a"}}, false},
		"_id in another index":      {"_id", 0, Event{1, fields{"_id": "7", "_index": "a"}}, Event{1, fields{"_id": "7", "_index": "b"}}, false},
		"equal content":             {ContentKeyField, 0, Event{1, fields{recordUIDField: "7", "text": "a"}}, Event{1, fields{recordUIDField: "7", "text": "a"}}, true},
		"other content":             {ContentKeyField, 0, Event{1, fields{recordUIDField: "7", "text": "a"}}, Event{1, fields{recordUIDField: "7", "text": "b"}}, false},
		"span with another name":    {ContentKeyField, IdentitySpan, Event{1, span("api", "a")}, Event{1, span("api", "b")}, true},
		"span of another service":   {ContentKeyField, IdentitySpan, Event{1, span("api", "a")}, Event{1, span("web", "a")}, false},
		"untimed created document":  {ContentKeyField, IdentityDocument, Event{600, fields{"_id": "7"}}, Event{receiptTime, fields{"_id": "7"}}, true},
	} {
		record := Record{Header: Header{EventIDField: test.field, ReceiptTime: receiptTime}, Batch: *FromEvents([]Event{test.resent})}
		record.SetIdentity(test.identity)
		var matcher EventMatcher
		events := matcher.AddRecord(&record, ReceiptBounds{MinTime: minUntimedTime, MinIDTime: minUntimedTime, MaxIDTime: receiptTime})
		require.Equal(t, test.isMatch, events.FindStoredRows(matcher.CountMatches(FromEvents([]Event{test.stored}))).Contains(0), name)
		require.True(t, !test.isMatch || matcher.MayMatch(test.stored.Time, test.stored.Time), name)
	}
}

// A burst of equal lines can span two pushes. Their keys differ by the anchor.
func TestEventMatcherTakesEqualLinesForARetryOnlyIfTheAnchorIsStored(t *testing.T) {
	t.Parallel()
	newLines := func(times ...int64) (events []Event) {
		for _, unixNanos := range times {
			events = append(events, Event{unixNanos, map[string]any{"message": "connection refused"}})
		}
		return events
	}
	identified := Event{4, map[string]any{recordUIDField: "7"}}
	stored := FromEvents(append(newLines(1, 2, 3, 4, 4), identified))
	for name, test := range map[string]struct {
		events       []Event
		expectedRows []int
	}{
		"retry with more lines":      {newLines(1, 2, 3, 4, 4, 4, 5), []int{0, 1, 2, 3, 4}},
		"next push":                  {newLines(4, 4, 5, 6), nil},
		"more lines in the anchor":   {newLines(1, 1, 2, 3), nil},
		"next push with a record ID": {append(newLines(4, 5, 6), identified), []int{3}},
	} {
		for _, header := range []Header{{EventIDField: ContentKeyField}, {EventIDField: "id", HasContentKeys: true}} {
			var matcher EventMatcher
			events := matcher.AddRecord(&Record{Header: header, Batch: *FromEvents(test.events)}, ReceiptBounds{})
			var expected RowSet
			for _, row := range test.expectedRows {
				expected.Add(row)
			}
			require.Equal(t, expected, events.FindStoredRows(matcher.CountMatches(stored)), name)
		}
	}
}
