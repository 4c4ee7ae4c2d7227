package writer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/tenant"
)

func TestUnreadableRecordIsQuarantinedForTheTenantThatItStillNames(t *testing.T) {
	f := newFixture(t)
	const incarnationOffset = 18
	unknownVersion, wrongChecksum, wrongIncarnation := f.encodeRequest(0), f.encodeRequest(1), f.encodeRequest(2)
	unknownVersion[0] = 99
	wrongChecksum[len(wrongChecksum)-1]++
	wrongIncarnation[incarnationOffset] = byte(f.tenants[1].Incarnation)
	for _, payload := range [][]byte{unknownVersion, wrongChecksum, wrongIncarnation, {1}} {
		f.appendRecord(0, payload)
	}
	f.startWriter("writer-0")
	f.readStored()
	entries, err := f.Entries.ScanEntries(t.Context())
	require.NoError(t, err)
	owners := map[uint64]tenant.Ref{}
	for _, change := range entries.Changes {
		for _, quarantined := range change.Pack.Quarantined {
			owners[quarantined.QueueOffset] = quarantined.Tenant
		}
	}
	require.Equal(t, map[uint64]tenant.Ref{0: f.tenants[0], 1: f.tenants[1], 2: {}, 3: {}}, owners)
}
