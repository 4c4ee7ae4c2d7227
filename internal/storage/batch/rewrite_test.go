package batch

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// newRecordOfUsers has six timed events with distinct values of "id" and "user".
func newRecordOfUsers(eventIDField string, formatUser func(row int) string) *Record {
	events := make([]Event, 6)
	for row := range events {
		events[row] = Event{Time: 1e18 + int64(row+1), Fields: map[string]any{"id": int64(row), "user": formatUser(row)}}
	}
	return &Record{Header: Header{EventIDField: eventIDField, ReceiptTime: 2e18, KeyTimes: []KeyTime{{Row: 4, UnixNanos: 7}}}, Batch: *FromEvents(events)}
}

// requireMatchCounts checks how many events of record its own rows match, and that its fingerprints add all others.
func requireMatchCounts(t *testing.T, record *Record, expectedRowMatchCount int) {
	fingerprints := record.ListKeyFingerprints()
	require.Equal(t, expectedRowMatchCount, findStoredEvents(record, ReceiptBounds{}, &record.Batch, nil).CountRows(), record.EventIDField)
	require.Len(t, fingerprints, record.Batch.RowCount-expectedRowMatchCount, record.EventIDField)
	require.Equal(t, record.Batch.RowCount, findStoredEvents(record, ReceiptBounds{}, &record.Batch, fingerprints).CountRows(), record.EventIDField)
}

func TestEventsKeepTheirKeysWhenOthersAreDroppedAndTheyAreRedacted(t *testing.T) {
	formatUser := func(row int) string { return fmt.Sprint("user", row) }
	// Only rows whose stored values still make up their keys may be matched. A fingerprint stands for each other one.
	for eventIDField, expectedMatchCount := range map[string]int{"id": 5, "user": 0, ContentKeyField: 0} {
		record := newRecordOfUsers(eventIDField, formatUser)
		expected := slices.DeleteFunc(record.AppendEventKeys(nil), func(key EventKey) bool { return key.Row == 0 })
		for index := range expected {
			expected[index].Row--
		}
		record.ReplaceRows(&newRecordOfUsers("", func(int) string { return "[redacted]" }).Batch, RowSet{1})

		var decoded Record
		require.NoError(t, decoded.Decode(AppendRecord(nil, record.Header, &record.Batch)))
		require.Equal(t, expected, decoded.AppendEventKeys(nil), eventIDField)
		require.Equal(t, []KeyTime{{Row: 3, UnixNanos: 7}}, decoded.KeyTimes)
		requireMatchCounts(t, &decoded, expectedMatchCount)
	}
	for droppedRow, expectedMatchCount := range map[int]int{1: 0, 5: 5} { // The first three rows are the anchor of the content keys.
		record := newRecordOfUsers(ContentKeyField, formatUser)
		record.ReplaceRows(&record.Batch, RowSet{1 << droppedRow})
		requireMatchCounts(t, record, expectedMatchCount)
	}
}
