package maintenance_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/controller/storagetest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

// uploadUncommitted uploads an object under a lease that lasts until endLease is called.
func uploadUncommitted(t *testing.T, c *storagetest.Cluster) (object string, endLease func()) {
	ctx, endLease := context.WithCancel(t.Context())
	lease, err := c.Metastore.NewUploadLeases(ctx).Acquire(ctx)
	require.NoError(t, err)
	object = lease.NewObjectName()
	_, err = c.Objects.Put(ctx, object, []byte("uncommitted"))
	require.NoError(t, err)
	return object, endLease
}

func TestOrphanIsDeletedOnlyAfterItsLeaseAndNotWhileSuspended(t *testing.T) {
	c, _, _ := storagetest.StartWithTwoTenants(t)
	c.StartCatalog()
	object, endLease := uploadUncommitted(t, c)
	_, err := c.Objects.Put(t.Context(), packmeta.PackObjectPrefix+"notes.txt", []byte("not a pack"))
	require.NoError(t, err)
	storagetest.WaitForInventories(c)
	require.Equal(t, 2, c.CountCopies(object))

	require.NoError(t, c.Metastore.Recovery.SetGarbageCollectionSuspended(t.Context(), true))
	endLease()
	storagetest.WaitForInventories(c)
	storagetest.WaitForInventories(c)
	require.Equal(t, 2, c.CountCopies(object))

	require.NoError(t, c.Metastore.Recovery.SetGarbageCollectionSuspended(t.Context(), false))
	c.WaitUntil("the orphan is deleted", func() bool { return c.CountCopies(object) == 0 })
	require.Equal(t, 2, c.CountCopies(packmeta.PackObjectPrefix+"notes.txt"))
}

func TestNewMetastoreDeletesNothingOfAnotherCluster(t *testing.T) {
	previous, first, _ := storagetest.StartWithTwoTenants(t)
	stop := previous.StartCatalog()
	pack := previous.Commit(previous.NewFile(first, 1))
	storagetest.WaitForInventories(previous)
	stop()

	c := storagetest.Start(t)
	c.Objects, c.Backends = previous.Objects, previous.Backends
	for index := range 50 { // Takes the revision past the ID of the pack's lease.
		c.CreateTenant("filler", time.Duration(index+1)*time.Hour)
	}
	c.StartCatalog()
	storagetest.WaitForInventories(c)
	require.Equal(t, 2, c.CountCopies(pack.Object))
}

func TestLostCopiesAreRepaired(t *testing.T) {
	c, first, _ := storagetest.StartWithTwoTenants(t)
	c.StartCatalog()
	pack := c.Commit(c.NewFile(first, 1))
	c.GetBackend(pack.Locations[0]).Clear()
	c.WaitUntil("an emptied endpoint's copy is replaced", func() bool { return c.CountCopies(pack.Object) == 2 })
	storagetest.WaitForInventories(c)

	dead := c.ListFiles(first)[0].Locations[0]
	c.GetBackend(dead).SetHook(func(context.Context, objstoretest.Operation, string) error { return errors.New("connection refused") })
	c.WaitUntil("the entry no longer names a dead endpoint", func() bool { return !slices.Contains(c.ListFiles(first)[0].Locations, dead) })
	locations := c.ListFiles(first)[0].Locations
	require.Len(t, locations, 2)
	for _, location := range locations {
		require.Contains(t, c.GetBackend(location).ListNames(), pack.Object)
	}
}

func TestScrubReplacesCorruptCopies(t *testing.T) {
	c, first, second := storagetest.StartWithTwoTenants(t)
	c.Config.ScrubInterval = 10 * time.Second
	c.StartCatalog()
	c.StartCompactor()
	c.Commit(c.NewFile(first, 1), c.NewFile(second, 2))
	require.NoError(t, c.Catalog.Compact(t.Context()))
	for index, stream := range []packmeta.Stream{first, second} {
		file := c.ListFiles(stream)[0]
		location := file.Locations[index]
		c.GetBackend(location).FlipBit(file.Object, file.Offset+file.Size-1)
		c.WaitUntil("the copy is intact", func() bool {
			data := make([]byte, file.Size)
			require.NoError(t, c.Objects.ReadCopyInto(t.Context(), location, file.Object, file.Offset, data))
			return crc32c.Checksum(data) == file.Checksum
		})
	}
}

func TestCopiesOnFailedEndpointAreDeletedAfterItReturns(t *testing.T) {
	c, first, _ := storagetest.StartWithTwoTenants(t)
	c.StartCatalog()
	object, endLease := uploadUncommitted(t, c)
	pack := c.Commit(c.NewFile(first, 1))
	failing := c.GetBackend(pack.Locations[0])
	failing.SetHook(func(_ context.Context, operation objstoretest.Operation, _ string) error {
		if operation == objstoretest.Delete {
			return errors.New("injected failure")
		}
		return nil
	})
	endLease()
	require.NoError(t, c.Metastore.DeleteTenant(t.Context(), "first"))
	c.WaitUntil("the garbage record is deleted", func() bool {
		records, err := c.Metastore.ListGarbage(t.Context())
		require.NoError(t, err)
		return len(records) == 0 && c.CountCopies(pack.Object) == 1
	})
	failing.SetHook(nil)
	c.WaitUntil("nothing is leaked", func() bool { return c.CountCopies(pack.Object)+c.CountCopies(object) == 0 })
}
