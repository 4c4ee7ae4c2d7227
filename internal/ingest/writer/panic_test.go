package writer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/tenant"
)

// newIdentifiedRecords returns three records of one event, whose time and ID are the record's index.
func newIdentifiedRecords(t *testing.T) (records []record) {
	for index := range uint64(3) {
		events := batch.FromEvents([]batch.Event{{Time: int64(index), Fields: map[string]any{"id": int64(index)}}})
		payload := batch.AppendRecord(nil, batch.Header{Tenant: tenant.Ref{ID: "acme", Incarnation: 1}, EventIDField: "id"}, events)
		header, err := decodeHeader(payload)
		require.NoError(t, err)
		records = append(records, record{Header: header, location: dedupclient.Location{Offset: index}, payload: payload})
	}
	return records
}

func requireSecondRecordQuarantined(t *testing.T, records []record) {
	expected := newIdentifiedRecords(t)[1]
	pack, data := newPackEncoder(false).encodePack(records)
	require.Len(t, pack.Quarantined, 1)
	quarantined := pack.Quarantined[0]
	require.Contains(t, quarantined.Reason, "panic")
	require.Equal(t, expected.Tenant, quarantined.Tenant)
	require.Equal(t, expected.payload, data[quarantined.Offset:][:quarantined.Size])
	rowCount := 0
	for _, entry := range pack.Segments {
		rowCount += int(entry.RowCount)
	}
	require.Equal(t, 2, rowCount)
}

func TestPanicInEventKeysQuarantinesOnlyItsRecord(t *testing.T) {
	records := newIdentifiedRecords(t)
	_, claims := buildEventClaims(records, func(decoded *batch.Record, keys []batch.EventKey) []batch.EventKey {
		if decoded.Batch.Times[0] == 1 {
			panic("injected panic")
		}
		return decoded.AppendEventKeys(keys)
	})
	require.Len(t, claims, 2)
	requireSecondRecordQuarantined(t, records)
}

func TestPanicInRowRemovalQuarantinesOnlyItsRecord(t *testing.T) {
	records := newIdentifiedRecords(t)
	identified := identifiedRecord{record: &records[1], lostRows: batch.RowSet{1}}
	identified.err = identified.removeLostRows(nil) // Decode dereferences nil.
	requireSecondRecordQuarantined(t, records)
}
