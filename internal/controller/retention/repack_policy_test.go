package retention

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestLargeSegmentOfOneTenantKeepsNoErasedBytesOfAnother(t *testing.T) {
	large, small, deleted := tenant.Ref{ID: "large", Incarnation: 1}, tenant.Ref{ID: "small", Incarnation: 2}, tenant.Ref{ID: "deleted", Incarnation: 3}
	limits := tenant.DefaultLimits()
	policy := &expiryPolicy{
		view: metastore.NewView(metastore.ViewContents{Revision: 100, Tenants: []tenant.Tenant{
			{ID: large.ID, Incarnation: large.Incarnation, Limits: limits}, {ID: small.ID, Incarnation: small.Incarnation, Limits: limits},
		}}),
		tenants: map[tenant.Ref]*tenant.Tenant{}, revisions: map[tenant.Duration]int64{limits.Retention + maxExpiredAge: 10},
	}
	for _, test := range []struct {
		tier       metastore.Tier
		owner      tenant.Ref
		revision   int64
		isRepacked bool
	}{
		{metastore.TierFinal, small, 11, false},
		{metastore.TierFinal, small, 10, true},
		{metastore.TierFinal, deleted, 50, true},
		{metastore.TierHour, deleted, 50, true},
		{metastore.TierMinute, deleted, 50, true},
		{metastore.TierWriter, deleted, 50, false}, // The next merge replaces it.
	} {
		entry := metastore.Entry{Pack: &metastore.Pack{Tier: test.tier, Size: 100, Segments: []metastore.Segment{
			{Tenant: large, Size: 99, NewestRevision: 50}, {Tenant: test.owner, Size: 1, NewestRevision: test.revision},
		}}}
		entry.Removed.Add(1)
		require.Equal(t, test.isRepacked, policy.shouldRepack(entry), "%+v", test)
	}
}
