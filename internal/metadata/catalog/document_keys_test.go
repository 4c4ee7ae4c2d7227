package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogtest"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestKeyIsMissingUntilItIsCreatedAndLoaded(t *testing.T) {
	replica := NewReplica(catalogtest.NewFakeSource(1), nil)
	scan := &packmeta.EntryUpdate{Snapshot: 1}
	for id, isLoaded := range map[string]bool{"loaded": true, "unread": false, "deleted": true} {
		pack := &packmeta.Pack{Object: id, Tier: packmeta.TierKey, Segments: []packmeta.Segment{{Tenant: tenant.Ref{ID: id}}}}
		scan.Changes = append(scan.Changes, packmeta.EntryChange{Object: pack.Object, Pack: pack, Revision: 1})
		if isLoaded {
			replica.documentSecrets.Store(pack.Object, []byte{1})
		}
	}
	replica.Reset(scan)

	contents := clusterview.ViewContents{Tenants: []tenant.Tenant{{ID: "loaded"}, {ID: "new"}, {ID: "unread"}}}
	require.Zero(t, replica.countMissingKeys(clusterview.NewView(contents)), "no key is created before cluster version 3")
	contents.ClusterVersion = release.ClusterVersion3
	require.Equal(t, 2, replica.countMissingKeys(clusterview.NewView(contents)))
}
