package retention_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/controller/storagetest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestEventsOfATenantThatARestoreMissedBringItBack(t *testing.T) {
	t.Parallel()
	c := storagetest.Start(t)
	lost := packmeta.Stream{Tenant: tenant.Ref{ID: "late", Incarnation: c.RestoreWithGap()}, Table: tenant.Logs}
	c.Commit(c.NewFile(lost, 1, 2))
	c.StartCatalog()
	c.WaitUntil("the tenant exists", func() bool {
		recovered, err := c.Metastore.GetTenant(t.Context(), lost.Tenant.ID)
		return err == nil && recovered.Ref() == lost.Tenant
	})
	require.Equal(t, []int64{1, 2}, c.ReadIDs(lost))

	require.NoError(t, c.Metastore.DeleteTenant(t.Context(), lost.Tenant.ID))
	c.WaitUntil("the files are removed", func() bool { return len(c.ListFiles(lost)) == 0 })
	_, err := c.Metastore.GetTenant(t.Context(), lost.Tenant.ID)
	require.Error(t, err)
}
