package retention

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestNoSoftDeletedFileIsRestoredBeforeTheFirstClockReading(t *testing.T) {
	owner := tenant.Tenant{ID: "acme", Incarnation: 1, Limits: tenant.Limits{Retention: tenant.Duration(time.Hour)}}
	policy := &expiryPolicy{
		view:    clusterview.NewView(clusterview.ViewContents{Revision: 50, Tenants: []tenant.Tenant{owner}}),
		tenants: map[tenant.Ref]*tenant.Tenant{}, revisions: map[tenant.Duration]int64{},
	}
	entry := packmeta.Entry{Pack: &packmeta.Pack{Segments: []packmeta.Segment{{Tenant: owner.Ref(), OldestRevision: 5, NewestRevision: 5}}}}
	entry.Removed.Add(0)
	entry.SoftDeleted.Add(0)
	require.Empty(t, policy.planEntry(entry).restore)

	policy.time.Now.ClusterTime = time.Now()
	require.Equal(t, []int{0}, policy.planEntry(entry).restore)
}
