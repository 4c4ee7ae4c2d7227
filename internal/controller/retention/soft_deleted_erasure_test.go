package retention_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/controller/storagetest"
)

func TestSoftDeletedFileDoesNotKeepThePackOfADeletedTenant(t *testing.T) {
	c, first, second := storagetest.StartWithTwoTenants(t)
	c.Config.RetentionGracePeriod = time.Hour
	stop := c.StartCatalog()
	shared := c.Commit(c.NewFile(first, 1, 2), c.NewFile(second, 3))
	c.CreateTenant("first", time.Second)
	c.WaitUntil("the events are soft-deleted", func() bool { return len(c.ListFiles(first)) == 0 })
	require.NoError(t, c.Metastore.DeleteTenant(t.Context(), "second"))
	c.StartCompactor()
	c.WaitUntil("the shared pack is deleted", func() bool {
		require.Empty(t, c.ListFiles(first))
		return c.CountCopies(shared.Object) == 0
	})

	stop()
	c.StartCatalog()
	c.WaitForProblems("retention_lowered")
	require.Empty(t, c.ListFiles(first))
	c.CreateTenant("first", time.Hour)
	c.WaitForProblems()
	require.Equal(t, []int64{1, 2}, c.ReadIDs(first))
}
