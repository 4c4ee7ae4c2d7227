package controller_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/controller/storagetest"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
)

func TestDamagedCopyOfAPackThatOnlyABackupNamesIsReplaced(t *testing.T) {
	for name, damageCopy := range map[string]func(c *storagetest.Cluster, location, object string) error{
		"deleted": func(c *storagetest.Cluster, location, object string) error {
			return c.Objects.Delete(t.Context(), object, location)
		},
		"truncated": func(c *storagetest.Cluster, location, object string) error {
			return c.Objects.PutCopy(t.Context(), location, object, []byte("PAR1"))
		},
		"flipped bit": func(c *storagetest.Cluster, location, object string) error {
			c.GetBackend(location).FlipBit(object, 10)
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, first, second := startCluster(t)
			c.Config.ScrubInterval = 10 * time.Second
			files := []storagetest.File{c.NewFile(first, 1), c.NewFile(second, 2, 3)}
			pack, expected := c.Commit(files...), slices.Concat(files[0].Data, files[1].Data)
			require.NoError(t, c.Metastore.BeginBackup(t.Context(), metastore.Backup{Name: "manual"}))
			require.NoError(t, c.Metastore.CompleteBackup(t.Context(), "manual"))
			c.StartCatalog()
			c.StartCompactor()
			require.NoError(t, c.Catalog.Compact(t.Context()))
			waitForInventories(c)

			// The garbage record does not name the third location.
			third := findUnusedLocation(c, pack.Locations)
			require.NoError(t, c.Objects.PutCopy(t.Context(), third, pack.Object, expected))
			require.NoError(t, c.Objects.Delete(t.Context(), pack.Object, pack.Locations[0]))
			require.NoError(t, damageCopy(c, third, pack.Object))
			c.WaitUntil("two copies are intact", func() bool {
				return len(slices.DeleteFunc(c.Objects.Locations(), func(location string) bool {
					actual := make([]byte, pack.Size)
					return c.Objects.ReadCopyInto(t.Context(), location, pack.Object, 0, actual) != nil || !bytes.Equal(expected, actual)
				})) >= 2
			})
			c.WaitForProblems()
		})
	}
}
