package retention_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/controller/storagetest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestEventsOfALostTenantAreKeptWhileItsIDIsInUse(t *testing.T) {
	for name, isCreatedBeforeRestore := range map[string]bool{"older namesake": true, "newer namesake": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := storagetest.Start(t)
			if isCreatedBeforeRestore {
				c.CreateTenant("acme", 0)
			}
			lost := packmeta.Stream{Tenant: tenant.Ref{ID: "acme", Incarnation: c.RestoreWithGap()}}
			current := c.CreateTenant("acme", 0)
			c.Commit(c.NewFile(lost, 1, 2), c.NewFile(current, 3))
			c.StartCatalog()
			c.WaitForProblems("tenant_conflict")
			require.Equal(t, []int64{3}, c.ReadIDs(current))

			require.NoError(t, c.Metastore.DeleteTenant(t.Context(), "acme"))
			c.WaitUntil("the lost tenant exists", func() bool {
				recovered, err := c.Metastore.GetTenant(t.Context(), "acme")
				return err == nil && recovered.Ref() == lost.Tenant
			})
			c.WaitForProblems()
			require.Equal(t, []int64{1, 2}, c.ReadIDs(lost))
		})
	}
}
