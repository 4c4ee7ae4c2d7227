package maintenance_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/controller/storagetest"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

func TestCorruptCopyOfAPackThatOnlyABackupNamesIsReplaced(t *testing.T) {
	for name, corruptCopy := range map[string]func(c *storagetest.Cluster, location, object string) error{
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
			c, first, second := storagetest.StartWithTwoTenants(t)
			c.Config.ScrubInterval = 10 * time.Second
			files := []storagetest.File{c.NewFile(first, 1), c.NewFile(second, 2, 3)}
			pack, expected := c.Commit(files...), slices.Concat(files[0].Data, files[1].Data)
			require.NoError(t, c.Metastore.Recovery.BeginBackup(t.Context(), recovery.Backup{Name: "manual"}))
			require.NoError(t, c.Metastore.Recovery.CompleteBackup(t.Context(), "manual"))
			c.StartCatalog()
			c.StartCompactor()
			require.NoError(t, c.Catalog.Compact(t.Context()))
			storagetest.WaitForInventories(c)

			// The garbage record does not name the third location.
			third := findUnusedLocation(c, pack.Locations)
			require.NoError(t, c.Objects.PutCopy(t.Context(), third, pack.Object, expected))
			require.NoError(t, c.Objects.Delete(t.Context(), pack.Object, pack.Locations[0]))
			require.NoError(t, corruptCopy(c, third, pack.Object))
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

func TestCorruptCopyOfABackupPackIsNoRepairSourceWhileAnotherIsUnreachable(t *testing.T) {
	c, first, second := storagetest.StartWithTwoTenants(t)
	c.Config.RepairDelay, c.Config.ScrubInterval = time.Millisecond, 0
	pack := c.Commit(c.NewFile(first, 1), c.NewFile(second, 2, 3))
	require.NoError(t, c.Metastore.Recovery.BeginBackup(t.Context(), recovery.Backup{Name: "manual"}))
	require.NoError(t, c.Metastore.Recovery.CompleteBackup(t.Context(), "manual"))
	c.StartCatalog()
	c.StartCompactor()
	require.NoError(t, c.Catalog.Compact(t.Context()))
	storagetest.WaitForInventories(c)

	corrupt, intact := c.GetBackend(pack.Locations[0]), c.GetBackend(pack.Locations[1])
	third := c.GetBackend(findUnusedLocation(c, pack.Locations))
	var readCount atomic.Int64
	corrupt.SetHook(func(_ context.Context, operation objstoretest.Operation, name string) error {
		if operation == objstoretest.Get && name == pack.Object {
			readCount.Add(1)
		}
		return nil
	})
	corrupt.FlipBit(pack.Object, 10)
	intact.SetHook(func(context.Context, objstoretest.Operation, string) error { return errors.New("unreachable") })
	hasCopy := func() bool { return slices.Contains(third.ListNames(), pack.Object) }
	c.WaitUntil("the repair has been retried", func() bool { return readCount.Load() >= 2 || hasCopy() })
	require.False(t, hasCopy())

	// Once no intact copy can exist, the corrupt one is replicated.
	intact.Clear()
	intact.SetHook(nil)
	c.WaitUntil("the pack has two copies", func() bool { return hasCopy() || slices.Contains(intact.ListNames(), pack.Object) })
}
