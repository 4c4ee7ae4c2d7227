package storagetest

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
	"github.com/zorvane/zorvane/internal/tenant"
)

// StartWithTwoTenants marks t as parallel, and starts a cluster with the tenants "first" and "second". Their streams are a named
// table with its own retention, which shows code that leaves a table at its zero value, [tenant.Logs].
func StartWithTwoTenants(t *testing.T) (c *Cluster, first, second packmeta.Stream) {
	t.Parallel()
	c = Start(t)
	var err error
	c.Table, err = tenant.ParseTable("audit")
	require.NoError(t, err)
	return c, c.CreateTenant("first", 0), c.CreateTenant("second", 0)
}

// SetHook sets hook on every backend of c.
func SetHook(c *Cluster, hook objstoretest.Hook) {
	for _, backend := range c.Backends {
		backend.SetHook(hook)
	}
}

// AddStartMarker simulates a restart of backend. isReady reports whether the controller has deleted the marker.
func AddStartMarker(t *testing.T, backend *objstoretest.Backend, id string) (isReady func() bool) {
	name := objstore.StartMarkerPrefix + id
	require.NoError(t, backend.Put(t.Context(), name, bytes.NewReader(nil), 0, 0))
	return func() bool { return !slices.Contains(backend.ListNames(), name) }
}

// WaitForInventories returns after a whole sweep of the object store that started after the call.
func WaitForInventories(c *Cluster) {
	target := c.Backends[0].CountListings(packmeta.PackObjectPrefix) + 3
	c.WaitUntil("the object store was listed", func() bool { return c.Backends[0].CountListings(packmeta.PackObjectPrefix) >= target })
}
