package packmeta

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/tenant"
)

func TestGarbageTenantsMatchGoldenBytes(t *testing.T) {
	newSegment := func(incarnation uint64, revision int64) Segment {
		return Segment{Tenant: tenant.Ref{ID: "acme", Incarnation: incarnation}, NewestRevision: revision}
	}
	tenants := ListGarbageTenants([]Entry{
		{Revision: 90, Pack: &Pack{Segments: []Segment{newSegment(7, 10), newSegment(7, 11)}, Quarantined: []QuarantinedRecord{{}}}},
		{Revision: 90, Pack: &Pack{Segments: []Segment{newSegment(300, 60), newSegment(5, 50)}}},
		{Revision: 90, Pack: &Pack{Segments: []Segment{newSegment(5, 70)}, Quarantined: []QuarantinedRecord{{Tenant: tenant.Ref{ID: "b", Incarnation: 9}}}}},
	})
	require.Equal(t, &GarbageTenants{Owners: []uint64{7, 0, 0}, Sharers: []uint64{5, 9, 300}, FirstExpiryRevision: 50}, tenants)

	objects := []ReplacedObject{{Object: "a", AddedRevision: 90}, {Object: "b", AddedRevision: 90}, {Object: "c", AddedRevision: 90}}
	encoded := EncodeReplacedObjects(objects, tenants)
	require.Equal(t, "010301615a01625a01635a00000000000000000000000000000000000007000032030504a3027c837949", hex.EncodeToString(encoded))
	decodedObjects, decodedTenants, err := DecodeReplacedObjects(encoded)
	require.NoError(t, err)
	require.Equal(t, objects, decodedObjects)
	require.Equal(t, tenants, decodedTenants)
}
