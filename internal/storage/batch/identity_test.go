package batch

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A change of these keys stores the events twice that are retried across an upgrade.
func TestIdentityKeysAreStable(t *testing.T) {
	t.Parallel()
	fields := map[string]any{"trace_id": "0a", "span_id": "0b", "kind": "server", "service": "web", "_index": "app", "_id": "a", "name": "GET", "duration_ms": 1.5}
	events := FromEvents([]Event{{Time: 1, Fields: fields}, {Time: 2, Fields: fields}})
	for identity, expected := range map[Identity]string{IdentityDocument: "1fd650d94405562fbe5899192c4418e3", IdentitySpan: "08df453e91147bfd4844434da4bd886b"} {
		header := Header{Tenant: goldenHeader.Tenant, EventIDField: ContentKeyField, UntimedRows: RowSet{0b10}}
		header.SetIdentity(identity)
		var record Record
		require.NoError(t, record.Decode(AppendRecord(nil, header, events)))
		keys := record.AppendEventKeys(nil)
		require.Len(t, keys, 1)
		assert.Equal(t, expected, hex.EncodeToString(keys[0].Key[:]))
	}
}
