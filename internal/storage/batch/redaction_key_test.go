package batch

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/tenant"
)

// redactUsers returns the record of newRecordOfUsers after a rule has redacted each user and dropped the first event, and its encoding.
func redactUsers(t *testing.T, eventIDField string, owner tenant.Ref, key *RedactionKey) (_ *Record, encoded []byte) {
	record := newRecordOfUsers(eventIDField, func(row int) string { return fmt.Sprint("user", row) })
	record.Tenant, record.RequestID, record.RedactionKey = owner, RequestID{7}, key
	record.ReplaceRows(&newRecordOfUsers("", func(int) string { return "[redacted]" }).Batch, RowSet{1})
	encoded = AppendRecord(nil, record.Header, &record.Batch)
	decoded := &Record{RedactionKey: key}
	require.NoError(t, decoded.Decode(encoded))
	return decoded, encoded
}

// listStoredHashes returns what the file of record keeps of its events, before and after their erasure.
func listStoredHashes(record *Record) (hashes []RequestID) {
	rows := record.AddKeyColumns()
	for _, fingerprint := range append(record.ListKeyFingerprints(), rows.ListErasedFingerprints()...) {
		hashes = append(hashes, fingerprint.ID)
	}
	return append(hashes, record.GetStoredRequestID())
}

func TestNoHashOfARedactedValueCanBeComputedWithoutTheKey(t *testing.T) {
	for _, eventIDField := range []string{"", "user", ContentKeyField} {
		record, encoded := redactUsers(t, eventIDField, tenant.Ref{}, &RedactionKey{1})
		guess := newRecordOfUsers(eventIDField, func(row int) string { return fmt.Sprint("user", row) })
		var plainHashes []RequestID
		for _, key := range guess.AppendEventKeys(nil) {
			plainHashes = append(plainHashes, key.Key)
		}
		for _, hash := range append(wholeEventScheme.hashRows(&guess.Batch), keyScheme{field: "user"}.hashRows(&guess.Batch)...) {
			plainHashes = append(plainHashes, convertToID(hash))
		}
		for _, hash := range plainHashes {
			require.False(t, bytes.Contains(encoded, hash[:]), eventIDField)
		}

		withoutKey, _ := redactUsers(t, eventIDField, tenant.Ref{}, nil)
		withOtherKey, _ := redactUsers(t, eventIDField, tenant.Ref{}, &RedactionKey{2})
		ofOtherTenant, _ := redactUsers(t, eventIDField, tenant.Ref{Incarnation: 1}, &RedactionKey{1})
		stored := listStoredHashes(record)
		for _, other := range []*Record{withoutKey, withOtherKey, ofOtherTenant} {
			for _, hash := range listStoredHashes(other) {
				require.NotContains(t, stored, hash, eventIDField)
			}
		}
		require.Equal(t, withoutKey.AppendEventKeys(nil), record.AppendEventKeys(nil), "the claims do not depend on the key")

		record.RedactionKey = nil
		require.Equal(t, stored, listStoredHashes(record), "a compactor writes the same file without the key")
	}
}

func TestRecordOfALostKeyKeepsDistinctEventsDistinct(t *testing.T) {
	record, _ := redactUsers(t, "user", tenant.Ref{}, &RedactionKey{1})
	record.RedactionKey = &RedactionKey{2}
	isUsed := map[RequestID]bool{}
	for _, key := range record.AppendEventKeys(nil) {
		isUsed[key.Key] = true
	}
	require.Len(t, isUsed, record.Batch.RowCount)
	require.Zero(t, findStoredEvents(record, ReceiptBounds{}, record.AddKeyColumns(), nil).CountRows())
}
