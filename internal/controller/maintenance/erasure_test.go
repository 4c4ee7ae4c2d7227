package maintenance_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/controller/storagetest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/tenant"
)

func setLongQueryTimeout(t *testing.T, c *storagetest.Cluster, id string) {
	_, err := c.Metastore.PutTenant(t.Context(), id, tenant.Limits{QueryTimeout: tenant.Duration(time.Hour)}.WithDefaults())
	require.NoError(t, err)
}

func TestLongQueryTimeoutKeepsNoErasedDataOfAnotherTenant(t *testing.T) {
	for name, erase := range map[string]func(*storagetest.Cluster){
		"deletion": func(c *storagetest.Cluster) { require.NoError(t, c.Metastore.DeleteTenant(t.Context(), "second")) },
		"expiry":   func(c *storagetest.Cluster) { c.CreateTenant("second", time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			c, first, second := storagetest.StartWithTwoTenants(t)
			third := c.CreateTenant("third", time.Hour)
			setLongQueryTimeout(t, c, "first")
			stop := c.StartCatalog()
			c.StartCompactor()
			replacePacks := func(streams ...packmeta.Stream) (object string) {
				for id := range int64(2) {
					var files []storagetest.File
					for _, stream := range streams {
						files = append(files, c.NewFile(stream, id))
					}
					object = c.Commit(files...).Object
				}
				require.NoError(t, c.Catalog.Compact(t.Context()))
				return object
			}
			own, sharedWithOther, sharedWithErased := replacePacks(first), replacePacks(first, third), replacePacks(first, second)

			stop() // The next controller knows only what the metastore has.
			c.StartCatalog()
			erased := replacePacks(second)
			c.WaitUntil("a pack without the first tenant is deleted", func() bool { return c.CountCopies(erased) == 0 })
			require.Equal(t, 2, c.CountCopies(sharedWithErased), "a running query may need it")

			erase(c)
			c.WaitUntil("the shared pack is deleted", func() bool { return c.CountCopies(sharedWithErased) == 0 })
			require.Equal(t, []int{2, 2}, []int{c.CountCopies(own), c.CountCopies(sharedWithOther)})
		})
	}
}
