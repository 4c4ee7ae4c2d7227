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
		"equal ID":                 {"id", 0, Event{1, fields{"id": 7, "text": "a"}}, Event{1, fields{"id": 7.0, "text": "b"}}, true},
		"ID of another kind":       {"id", 0, Event{1, fields{"id": 7}}, Event{1, fields{"id": "7"}}, false},
		"ID at another time":       {"id", 0, Event{2, fields{"id": 7}}, Event{1, fields{"id": 7}}, false},
		"untimed ID":               {"id", 0, Event{minUntimedTime, fields{"id": 7}}, Event{receiptTime, fields{"id": 7}}, true},
		"untimed ID of long ago":   {"id", 0, Event{minUntimedTime - 1, fields{"id": 7}}, Event{receiptTime, fields{"id": 7}}, false},
		"event without an ID":      {"id", 0, Event{1, fields{"text": "a"}}, Event{1, fields{"text": "a"}}, false},
		"_id in another index":     {"_id", 0, Event{1, fields{"_id": "7", "_index": "a"}}, Event{1, fields{"_id": "7", "_index": "b"}}, false},
		"equal content":            {ContentKeyField, 0, Event{1, fields{recordUIDField: "7", "text": "a"}}, Event{1, fields{recordUIDField: "7", "text": "a"}}, true},
		"other content":            {ContentKeyField, 0, Event{1, fields{recordUIDField: "7", "text": "a"}}, Event{1, fields{recordUIDField: "7", "text": "b"}}, false},
		"span with another name":   {ContentKeyField, IdentitySpan, Event{1, span("api", "a")}, Event{1, span("api", "b")}, true},
		"span of another service":  {ContentKeyField, IdentitySpan, Event{1, span("api", "a")}, Event{1, span("web", "a")}, false},
		"untimed created document": {ContentKeyField, IdentityDocument, Event{600, fields{"_id": "7"}}, Event{receiptTime, fields{"_id": "7"}}, true},
	} {
		record := Record{Header: Header{EventIDField: test.field, ReceiptTime: receiptTime}, Batch: *FromEvents([]Event{test.resent})}
		record.SetIdentity(test.identity)
		var matcher EventMatcher
		events := matcher.AddRecord(&record, minUntimedTime)
		require.Equal(t, test.isMatch, events.FindStoredRows(matcher.CountMatches(FromEvents([]Event{test.stored}))).Contains(0), name)
		require.True(t, !test.isMatch || matcher.MayMatch(test.stored.Time, test.stored.Time), name)
	}
}
