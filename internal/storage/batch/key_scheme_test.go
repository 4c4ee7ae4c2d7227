package batch

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// newKeyedRecord returns a record of cluster version 3. The events whose time is receiptTime have none of their own.
func newKeyedRecord(field string, identity Identity, receiptTime int64, events ...Event) *Record {
	record := &Record{Header: Header{EventIDField: field, ReceiptTime: receiptTime}, Batch: *FromEvents(events)}
	record.SetIdentity(identity)
	record.SetRequestTimes(RequestTimes{SentTime: receiptTime})
	return record
}

// findStoredEvents returns the rows of resent that match rows or fingerprints.
func findStoredEvents(resent *Record, bounds ReceiptBounds, rows *Batch, fingerprints []Fingerprint) RowSet {
	var matcher EventMatcher
	events := matcher.AddRecord(resent, bounds)
	counts := matcher.CountMatches(rows)
	for patternIndex, query := range matcher.IterateFingerprints() {
		if slices.ContainsFunc(fingerprints, func(f Fingerprint) bool {
			return f.ID == query.ID && query.MinAnchorTime <= f.AnchorTime && f.AnchorTime <= query.MaxAnchorTime
		}) {
			counts.AddFingerprint(patternIndex)
		}
	}
	return events.FindStoredRows(counts)
}

func TestUntimedEventMatchesByItsIDOnlyARowWithTheSameKey(t *testing.T) {
	t.Parallel()
	bounds := ReceiptBounds{MinTime: 100, MinIDTime: 500, MaxIDTime: 1500}
	newEvent := func(unixNanos int64, text string) Event {
		return Event{unixNanos, map[string]any{"id": 7, "_id": "7", "text": text}}
	}
	for _, scheme := range []keyScheme{{field: "id"}, {field: "_id"}, {ContentKeyField, IdentityDocument}} {
		for name, test := range map[string]struct {
			stored  *Record
			isMatch bool
		}{
			"first receipt time":   {newKeyedRecord(scheme.field, scheme.identity, 500, newEvent(500, "a")), true},
			"last receipt time":    {newKeyedRecord(scheme.field, scheme.identity, 1500, newEvent(1500, "a")), true},
			"earlier use of an ID": {newKeyedRecord(scheme.field, scheme.identity, 499, newEvent(499, "a")), false},
			"later use of an ID":   {newKeyedRecord(scheme.field, scheme.identity, 1501, newEvent(1501, "a")), false},
			"timed event":          {newKeyedRecord(scheme.field, scheme.identity, 601, newEvent(600, "a")), false},
			"no ID field":          {newKeyedRecord("", 0, 600, newEvent(600, "a")), false},
			"another ID field":     {newKeyedRecord("text", 0, 600, newEvent(600, "a")), false},
		} {
			resent, rows := newKeyedRecord(scheme.field, scheme.identity, 1000, newEvent(1000, "b")), test.stored.AddKeyColumns()
			require.Equal(t, test.isMatch, findStoredEvents(resent, bounds, rows, nil).Contains(0), "%v: %s", scheme, name)
			require.Equal(t, test.isMatch, findStoredEvents(resent, bounds, &Batch{}, rows.ListRowFingerprints()).Contains(0), "%v: erased, %s", scheme, name)
		}
	}
}

func TestEventWhoseTimeCameFromItsNeighborMatchesARetryWithoutThatNeighbor(t *testing.T) {
	t.Parallel()
	fields := map[string]any{recordUIDField: "7", "message": "  at main"}
	alone, continued := newKeyedRecord(ContentKeyField, 0, 1000, Event{20, fields}), newKeyedRecord(ContentKeyField, 0, 1000, Event{10, fields})
	continued.KeyTimes = []KeyTime{{Row: 0, UnixNanos: 20}}
	require.Equal(t, alone.AppendEventKeys(nil), continued.AppendEventKeys(nil))
	for _, stored := range []*Record{alone, continued} {
		for _, resent := range []*Record{alone, continued} {
			rows := stored.AddKeyColumns()
			require.True(t, findStoredEvents(resent, ReceiptBounds{}, rows, rows.ListKeyTimeFingerprints()).Contains(0))
		}
	}
}

func TestRecordOfAnOlderClusterVersionGetsNoKeyColumns(t *testing.T) {
	t.Parallel()
	record := newKeyedRecord("id", 0, 1, Event{1, map[string]any{"id": 7}})
	record.Members = nil
	require.Len(t, record.AddKeyColumns().Columns, 1)
}

func TestKeyColumnsAndFingerprintsCoverExactlyTheRowsWithKeys(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		const receiptTime = 9
		names := rapid.SampledFrom([]string{"id", "_id", "_index", recordUIDField, traceIDField, spanIDField, "text"})
		events := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Event {
			return Event{rapid.Int64Range(1, receiptTime).Draw(t, "time"), rapid.MapOf(names, rapid.SampledFrom([]any{"", "a", "b", 1, true})).Draw(t, "fields")}
		}), 1, 12).Draw(t, "events")
		identity := rapid.SampledFrom([]Identity{IdentityContent, IdentityDocument, IdentitySpan}).Draw(t, "identity")
		record := newKeyedRecord(rapid.SampledFrom([]string{"id", "_id", ContentKeyField}).Draw(t, "field"), identity, receiptTime, events...)
		for row, event := range events {
			if event.Time == receiptTime {
				record.UntimedRows.Add(row)
			}
		}
		if record.EventIDField != ContentKeyField && rapid.Bool().Draw(t, "has content keys") {
			record.HasContentKeys, record.ContentKeyExcludedRows = true, record.UntimedRows
		}
		var expectedRows, markedRows RowSet
		for _, key := range record.AppendEventKeys(nil) {
			expectedRows.Add(int(key.Row))
		}
		rows := record.AddKeyColumns()
		for _, row := range rows.findHiddenColumn(KeySchemeName).Rows {
			markedRows.Add(int(row))
		}
		require.Equal(t, expectedRows, markedRows)
		bounds := ReceiptBounds{MaxIDTime: receiptTime}
		require.Equal(t, expectedRows, findStoredEvents(record, bounds, rows, nil))
		require.Equal(t, expectedRows, findStoredEvents(record, bounds, &Batch{}, rows.ListRowFingerprints()))
	})
}
