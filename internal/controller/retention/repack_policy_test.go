package retention

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestLargeSegmentOfOneTenantKeepsNoErasedBytesOfAnother(t *testing.T) {
	large, small, deleted := tenant.Ref{ID: "large", Incarnation: 1}, tenant.Ref{ID: "small", Incarnation: 2}, tenant.Ref{ID: "deleted", Incarnation: 3}
	limits := tenant.DefaultLimits()
	policy := &expiryPolicy{
		view: clusterview.NewView(clusterview.ViewContents{Revision: 100, Tenants: []tenant.Tenant{
			{ID: large.ID, Incarnation: large.Incarnation, Limits: limits}, {ID: small.ID, Incarnation: small.Incarnation, Limits: limits},
		}}),
		tenants: map[tenant.Ref]*tenant.Tenant{}, revisions: map[tenant.Duration]int64{limits.Retention + maxExpiredAge: 10},
	}
	for _, test := range []struct {
		tier       packmeta.Tier
		owner      tenant.Ref
		revision   int64
		isRepacked bool
	}{
		{packmeta.TierFinal, small, 11, false},
		{packmeta.TierFinal, small, 10, true},
		{packmeta.TierFinal, deleted, 50, true},
		{packmeta.TierHour, deleted, 50, true},
		{packmeta.TierMinute, deleted, 50, true},
		{packmeta.TierWriter, deleted, 50, false}, // The next merge replaces it.
	} {
		entry := packmeta.Entry{Pack: &packmeta.Pack{Tier: test.tier, Size: 100, Segments: []packmeta.Segment{
			{Tenant: large, Size: 99, NewestRevision: 50}, {Tenant: test.owner, Size: 1, NewestRevision: test.revision},
		}}}
		entry.Removed.Add(1)
		require.Equal(t, test.isRepacked, policy.shouldRepack(entry), "%+v", test)
	}
}
