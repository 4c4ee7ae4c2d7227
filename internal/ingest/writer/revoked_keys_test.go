package writer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestOnlyRecordsAfterTheRevocationOfAnUnverifiedKeyAreWithheld(t *testing.T) {
	f := newFixture(t)
	createKey := func() string {
		key, _, err := f.Tenants.CreateKey(f.Context(), f.tenants[0], []tenant.Scope{tenant.ScopeIngest}, tenant.KeyOptions{})
		require.NoError(t, err)
		return key.ID
	}
	encodeRequest := func(number int, keyID string, receivedAt time.Time) []byte {
		header := batch.Header{Tenant: f.tenants[0], RequestID: batch.RequestID{byte(number)}, ReceiptTime: receivedAt.UnixNano()}
		if keyID != "" {
			header.SetUnverifiedKeyID(keyID)
		}
		return batch.AppendRecord(nil, header, batch.FromEvents([]batch.Event{{Time: int64(number)}}))
	}
	revokedID, validID, before := createKey(), createKey(), time.Now()
	require.NoError(t, f.Tenants.RevokeKey(f.Context(), f.tenants[0].ID, revokedID))
	after := time.Now().Add(time.Millisecond)
	withheld := [][]byte{encodeRequest(6, revokedID, after), encodeRequest(8, revokedID, after)}
	for _, record := range [][]byte{
		encodeRequest(0, revokedID, before),
		encodeRequest(2, validID, after),
		encodeRequest(4, "", after.Add(time.Hour)), // The clock of a gateway that reaches the metastore does not matter.
		withheld[0], withheld[1],
		encodeRequest(8, validID, after), // A withheld copy does not suppress the retry with another key.
	} {
		f.appendRecord(0, record)
	}
	f.startWriter("writer-0")
	copyCounts, quarantined := f.readStored()
	require.Equal(t, map[int]int{0: 1, 2: 1, 4: 1, 8: 1}, copyCounts)
	require.Equal(t, withheld, quarantined)
}
