package retention_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/controller/storagetest"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

func TestEventsThatARaisedRetentionBringsBackEndTheTailsOfTheirTable(t *testing.T) {
	c, first, second := storagetest.StartWithTwoTenants(t)
	c.Config.RetentionGracePeriod = time.Hour
	stop := c.StartCatalog()
	c.StartCompactor()
	c.Commit(c.NewFile(first, 1, 2), c.NewFile(second, 3))
	listAfter := func(stream packmeta.Stream, snapshot int64) (listing *catalogclient.Listing) {
		c.WaitUntil("a catalog answers", func() bool {
			var err error
			listing, err = c.Catalog.ListFiles(t.Context(), catalogclient.ListRequest{
				Tenant: stream.Tenant, Table: stream.Table, Start: catalogclient.MinTime, End: catalogclient.MaxTime, AfterSnapshot: snapshot,
			})
			return err == nil
		})
		return listing
	}
	c.CreateTenant("first", time.Second)
	c.WaitUntil("the events are soft-deleted", func() bool { return len(c.ListFiles(first)) == 0 })
	before := listAfter(first, 0).Snapshot
	c.CreateTenant("first", time.Hour)
	c.WaitUntil("the events are back", func() bool { return len(c.ListFiles(first)) > 0 })
	after := listAfter(first, 0).Snapshot

	for range 2 {
		require.True(t, listAfter(first, before).IsIncomplete)
		require.False(t, listAfter(first, after).IsIncomplete)
		require.False(t, listAfter(second, before).IsIncomplete)
		stop() // The next catalog reads the history.
		stop = c.StartCatalog()
	}
}
