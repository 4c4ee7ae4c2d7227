package retention_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/controller/storagetest"
)

func TestRetentionIsPerTenantAndByCommitTime(t *testing.T) {
	c, first, second := storagetest.StartWithTwoTenants(t)
	c.StartCatalog()
	shared, own := c.Commit(c.NewFile(first, 1), c.NewFile(second, 1)), c.Commit(c.NewFile(first, 2))
	storagetest.WaitForInventories(c)
	require.Equal(t, []int64{1, 2}, c.ReadIDs(first), "a _time from decades ago does not expire an event")

	c.CreateTenant("first", time.Second)
	c.WaitUntil("the tenant's own pack is deleted", func() bool { return c.CountCopies(own.Object) == 0 })
	require.Empty(t, c.ListFiles(first))
	require.Equal(t, []int64{1}, c.ReadIDs(second))
	require.Equal(t, 2, c.CountCopies(shared.Object))
}

func TestRaisingALoweredRetentionBringsEachEventBackOnce(t *testing.T) {
	c, first, second := storagetest.StartWithTwoTenants(t)
	c.Config.RetentionGracePeriod = time.Hour
	stop := c.StartCatalog()
	c.StartCompactor()
	c.Commit(c.NewFile(first, 1), c.NewFile(second, 1))
	require.NoError(t, c.Catalog.Compact(t.Context()))
	own := c.Commit(c.NewFile(first, 2))
	c.Commit(c.NewFile(first, 3), c.NewFile(second, 3))
	expected := []int64{1, 2, 3}
	for id := int64(4); id <= 5; id++ {
		c.CreateTenant("first", 2*time.Second)
		c.CreateTenant("first", time.Second) // A second mistake does not replace the retention that is protected.
		c.WaitUntil("the old events have expired", func() bool { return len(c.ListFiles(first)) == 0 })
		c.Commit(c.NewFile(first, id))
		require.NoError(t, c.Catalog.Compact(t.Context()))
		expected = append(expected, id)
		c.WaitUntil("the events have expired", func() bool { return len(c.ListFiles(first)) == 0 })

		// The events outlast compaction, garbage collection, repair and a new controller.
		require.NoError(t, c.Catalog.Compact(t.Context()))
		stop()
		stop = c.StartCatalog()
		for index, backend := range c.Backends {
			backend.Clear()
			c.WaitUntil("the emptied store is ready", storagetest.AddStartMarker(t, backend, fmt.Sprint(id, "-", index)))
		}
		c.WaitUntil("garbage is collected", func() bool {
			records, err := c.Metastore.ListGarbage(t.Context())
			return err == nil && len(records) == 0
		})
		c.WaitForProblems("retention_lowered")

		c.CreateTenant("first", time.Hour)
		c.WaitForProblems()
		require.Equal(t, expected, c.ReadIDs(first))
		require.Equal(t, []int64{1, 3}, c.ReadIDs(second))
	}
	c.WaitUntil("a restored pack is deleted", func() bool { return c.CountCopies(own.Object) == 0 })
}

func TestSoftDeletedEventsAreDeletedAfterTheGracePeriodOrWithTheirTenant(t *testing.T) {
	c, first, second := storagetest.StartWithTwoTenants(t)
	c.Config.RetentionGracePeriod = time.Hour
	stop := c.StartCatalog()
	expired, deleted := c.Commit(c.NewFile(first, 1)), c.Commit(c.NewFile(second, 1))
	c.CreateTenant("first", time.Second)
	c.CreateTenant("second", time.Second)
	c.WaitUntil("the events have expired", func() bool { return len(c.ListFiles(first))+len(c.ListFiles(second)) == 0 })
	require.NoError(t, c.Metastore.DeleteTenant(t.Context(), "second"))
	c.WaitUntil("the deleted tenant's pack is deleted", func() bool { return c.CountCopies(deleted.Object) == 0 })
	require.Equal(t, 2, c.CountCopies(expired.Object))

	stop()
	c.Config.RetentionGracePeriod = 2 * time.Second
	c.StartCatalog()
	c.WaitUntil("the expired pack is deleted", func() bool { return c.CountCopies(expired.Object) == 0 })
	c.WaitForProblems()
}
