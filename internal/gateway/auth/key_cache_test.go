package auth

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/tenant"
)

// The views have equal revisions, as they may after a restore.
func TestKeyCacheReturnsWhatEachViewHas(t *testing.T) {
	hash, owner := tenant.HashSecret("secret"), tenant.Tenant{ID: "acme", Incarnation: 1}
	keys := []tenant.Key{{Hash: hash, Tenant: owner.Ref()}}
	valid := clusterview.NewView(clusterview.ViewContents{Tenants: []tenant.Tenant{owner}, Keys: keys})
	revoked := clusterview.NewView(clusterview.ViewContents{Tenants: []tenant.Tenant{owner}})
	recreated := clusterview.NewView(clusterview.ViewContents{Tenants: []tenant.Tenant{{ID: owner.ID, Incarnation: 2}}, Keys: keys})
	owner.Limits.Weight = 2
	updated := clusterview.NewView(clusterview.ViewContents{Tenants: []tenant.Tenant{owner}, Keys: keys})

	var cache keyCache
	for index, view := range []*clusterview.View{valid, valid, revoked, revoked, updated, updated, recreated, valid} {
		expectedKey, expectedOwner, _ := view.GetKey(hash)
		actualKey, actualOwner, isFound := cache.getKey(view, hash)
		require.Equal(t, view == valid || view == updated, isFound, "view %d", index)
		require.Same(t, expectedKey, actualKey, "view %d", index)
		require.Same(t, expectedOwner, actualOwner, "view %d", index)

		_, _, isFound = cache.getKey(view, tenant.HashSecret("unknown"))
		require.False(t, isFound)
		require.Len(t, cache.entries, 1)
	}
}
