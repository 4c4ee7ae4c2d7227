package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/tenant"
)

func TestLongQueryTimeoutKeepsOnlyThePacksOfItsTenant(t *testing.T) {
	c, first, second := startCluster(t)
	_, err := c.Metastore.PutTenant(t.Context(), "first", tenant.Limits{QueryTimeout: tenant.Duration(time.Hour)}.WithDefaults())
	require.NoError(t, err)
	shared := c.Commit(c.NewFile(first, 1), c.NewFile(second, 1))
	c.Commit(c.NewFile(first, 2), c.NewFile(second, 2))
	c.StartCatalog()
	c.StartCompactor()
	require.NoError(t, c.Catalog.Compact(t.Context()))
	own := c.Commit(c.NewFile(second, 3))
	require.NoError(t, c.Metastore.DeleteTenant(t.Context(), "second"))
	c.WaitUntil("the deleted tenant's pack is deleted", func() bool { return c.CountCopies(own.Object) == 0 })
	require.Equal(t, 2, c.CountCopies(shared.Object))
}
