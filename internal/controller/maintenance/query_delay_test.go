package maintenance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/controller/clustertime"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestSharedPackWithDeletedEventsWaitsOnlyForTheDeletingTenant(t *testing.T) {
	record := metastore.GarbageRecord{
		Revision: 100, Objects: make([]packmeta.ReplacedObject, 2),
		Tenants: &packmeta.GarbageTenants{Owners: []uint64{0, 1}, Sharers: []uint64{1, 2}, FirstExpiryRevision: 90},
	}
	for cleanSnapshot, expected := range map[int64]time.Duration{0: 24 * time.Hour, 99: 24 * time.Hour, 100: time.Minute} {
		view := clusterview.NewView(clusterview.ViewContents{Tenants: []tenant.Tenant{
			{ID: "a", Incarnation: 1, Limits: tenant.Limits{QueryTimeout: tenant.Duration(24 * time.Hour)}.WithDefaults()},
			{ID: "b", Incarnation: 2, Limits: tenant.Limits{QueryTimeout: tenant.Duration(time.Minute)}.WithDefaults()},
		}})
		pending := []metastore.DeletionRecord{{Tenant: tenant.Ref{ID: "b", Incarnation: 2}, CleanSnapshot: cleanSnapshot}}
		delays := newQueryDelays(view, pending, func() clustertime.Reading { return clustertime.Reading{} })
		require.Equal(t, []time.Duration{expected, 24 * time.Hour}, delays.listDelays(record), "clean snapshot %d", cleanSnapshot)
	}
}
