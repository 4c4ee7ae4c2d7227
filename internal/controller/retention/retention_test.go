package retention

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestEarlierRetentionKeepsEveryFileWithAnEarlierRow(t *testing.T) {
	const short, long = tenant.Duration(time.Hour), tenant.Duration(100 * time.Hour)
	owner := tenant.Tenant{ID: "acme", Incarnation: 1, Limits: tenant.Limits{Retention: short}}
	owner.EarlierRetention = tenant.EarlierRetention{Retention: long, UntilSnapshot: 20}
	policy := &expiryPolicy{
		view:    clusterview.NewView(clusterview.ViewContents{Revision: 50, Tenants: []tenant.Tenant{owner}}),
		tenants: map[tenant.Ref]*tenant.Tenant{}, revisions: map[tenant.Duration]int64{long: 10, short: 30},
	}
	pack := &packmeta.Pack{}
	for _, revisions := range [][2]int64{{5, 10}, {11, 20}, {20, 25}, {21, 30}, {21, 31}} {
		pack.Segments = append(pack.Segments, packmeta.Segment{Tenant: owner.Ref(), OldestRevision: revisions[0], NewestRevision: revisions[1]})
	}
	require.Equal(t, []int{0, 3}, policy.planEntry(packmeta.Entry{Pack: pack}).destroy)
}

func TestSuspendedExpiryRestoresSoftDeletedSegmentsWithinRetention(t *testing.T) {
	t.Parallel()
	const retention = tenant.Duration(time.Hour)
	owner := tenant.Tenant{ID: "acme", Incarnation: 1, Limits: tenant.Limits{Retention: retention}}
	policy := &expiryPolicy{
		view:    clusterview.NewView(clusterview.ViewContents{Revision: 50, Tenants: []tenant.Tenant{owner}, IsExpirySuspended: true}),
		tenants: map[tenant.Ref]*tenant.Tenant{}, revisions: map[tenant.Duration]int64{retention: 30},
	}
	for revision, expected := range map[int64]segmentState{10: stateUnknown, 40: stateLive} {
		segment := packmeta.Segment{Tenant: owner.Ref(), OldestRevision: revision, NewestRevision: revision}
		require.Equal(t, expected, policy.chooseSegmentState(packmeta.Entry{}, &segment))
	}
}

func TestSuspendedExpiryRemovesOnlyDeletedTenants(t *testing.T) {
	t.Parallel()
	const retention = tenant.Duration(time.Hour)
	owner := tenant.Tenant{ID: "acme", Incarnation: 1, Limits: tenant.Limits{Retention: retention}}
	policy := &expiryPolicy{
		view:    clusterview.NewView(clusterview.ViewContents{Revision: 50, Tenants: []tenant.Tenant{owner}, IsExpirySuspended: true}),
		tenants: map[tenant.Ref]*tenant.Tenant{}, revisions: map[tenant.Duration]int64{retention: 30},
	}
	pack := &packmeta.Pack{}
	for _, ref := range []tenant.Ref{owner.Ref(), {ID: "deleted", Incarnation: 2}} {
		pack.Segments = append(pack.Segments, packmeta.Segment{Tenant: ref, OldestRevision: 5, NewestRevision: 10})
	}
	require.Equal(t, entryExpiry{destroy: []int{1}}, policy.planEntry(packmeta.Entry{Pack: pack}))
}

func TestRecordWithoutATenantExpiresWithTheLongestRetention(t *testing.T) {
	t.Parallel()
	const short, long = tenant.Duration(time.Hour), tenant.Duration(100 * time.Hour)
	tenants := []tenant.Tenant{
		{ID: "short", Incarnation: 1, Limits: tenant.Limits{Retention: short}}, {ID: "long", Incarnation: 2, Limits: tenant.Limits{Retention: long}},
	}
	for name, test := range map[string]struct {
		view     clusterview.ViewContents
		revision int64
		expected []int
	}{
		"after every retention": {clusterview.ViewContents{Tenants: tenants}, 10, []int{0}},
		"within one retention":  {clusterview.ViewContents{Tenants: tenants}, 11, nil},
		"suspended expiry":      {clusterview.ViewContents{Tenants: tenants, IsExpirySuspended: true}, 10, nil},
		"no tenant":             {clusterview.ViewContents{}, 10, nil},
	} {
		policy := &expiryPolicy{view: clusterview.NewView(test.view), tenants: map[tenant.Ref]*tenant.Tenant{}, revisions: map[tenant.Duration]int64{long: 10, short: 30}}
		entry := packmeta.Entry{Pack: &packmeta.Pack{Quarantined: []packmeta.QuarantinedRecord{{}}}, Revision: test.revision}
		require.Equal(t, test.expected, policy.planEntry(entry).destroy, name)
	}
}
