package packmeta

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/tenant"
)

func TestDeletionEntryMatchesGoldenBytes(t *testing.T) {
	pack := &Pack{
		Object: goldenObject, Locations: []string{"a"}, Size: 90, Tier: TierDeletion,
		Segments: []Segment{{Tenant: tenant.Ref{ID: "acme", Incarnation: 7}, Table: tenant.Logs, Size: 90, Checksum: 2}},
		Deletion: &Deletion{ID: "9f2c", MinTime: -1, MaxTime: 300, QuarantineEnds: map[uint32]uint64{3: 18, 1: 5}, Request: []byte("{}")},
	}
	require.Equal(t, "01065a01016101080461636d6507005a000000000200000000043966326301d8040201050312027b7d9a3a5b67", hex.EncodeToString(EncodePack(pack)))
	decoded, err := DecodePack(goldenObject, EncodePack(pack))
	require.NoError(t, err)
	require.Equal(t, pack.Deletion, decoded.Deletion)
}
