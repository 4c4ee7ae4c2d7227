package controller_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/controller/storagetest"
	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

// waitForInventories returns after a whole sweep of the object store that started after the call.
func waitForInventories(c *storagetest.Cluster) {
	target := c.Backends[0].CountListings(metastore.PackObjectPrefix) + 3
	c.WaitUntil("the object store was listed", func() bool { return c.Backends[0].CountListings(metastore.PackObjectPrefix) >= target })
}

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

func TestRetentionIsPerTenantAndByCommitTime(t *testing.T) {
	c, first, second := startCluster(t)
	c.StartCatalog()
	shared, own := c.Commit(c.NewFile(first, 1), c.NewFile(second, 1)), c.Commit(c.NewFile(first, 2))
	waitForInventories(c)
	require.Equal(t, []int64{1, 2}, c.ReadIDs(first), "a _time from decades ago does not expire an event")

	c.CreateTenant("first", time.Second)
	c.WaitUntil("the tenant's own pack is deleted", func() bool { return c.CountCopies(own.Object) == 0 })
	require.Empty(t, c.ListFiles(first))
	require.Equal(t, []int64{1}, c.ReadIDs(second))
	require.Equal(t, 2, c.CountCopies(shared.Object))
}

func TestOrphanIsDeletedOnlyAfterItsLeaseAndNotWhileSuspended(t *testing.T) {
	c, _, _ := startCluster(t)
	c.StartCatalog()
	object, endLease := uploadUncommitted(t, c)
	_, err := c.Objects.Put(t.Context(), metastore.PackObjectPrefix+"notes.txt", []byte("not a pack"))
	require.NoError(t, err)
	waitForInventories(c)
	require.Equal(t, 2, c.CountCopies(object))

	require.NoError(t, c.Metastore.SetGarbageCollectionSuspended(t.Context(), true))
	endLease()
	waitForInventories(c)
	waitForInventories(c)
	require.Equal(t, 2, c.CountCopies(object))

	require.NoError(t, c.Metastore.SetGarbageCollectionSuspended(t.Context(), false))
	c.WaitUntil("the orphan is deleted", func() bool { return c.CountCopies(object) == 0 })
	require.Equal(t, 2, c.CountCopies(metastore.PackObjectPrefix+"notes.txt"))
}

func TestNewMetastoreDeletesNothingOfAnotherCluster(t *testing.T) {
	previous, first, _ := startCluster(t)
	stop := previous.StartCatalog()
	pack := previous.Commit(previous.NewFile(first, 1))
	waitForInventories(previous)
	stop()

	c := storagetest.Start(t)
	c.Objects, c.Backends = previous.Objects, previous.Backends
	for index := range 50 { // Takes the revision past the ID of the pack's lease.
		c.CreateTenant("filler", time.Duration(index+1)*time.Hour)
	}
	c.StartCatalog()
	waitForInventories(c)
	require.Equal(t, 2, c.CountCopies(pack.Object))
}

func TestLostCopiesAreRepaired(t *testing.T) {
	c, first, _ := startCluster(t)
	c.StartCatalog()
	pack := c.Commit(c.NewFile(first, 1))
	c.GetBackend(pack.Locations[0]).Clear()
	c.WaitUntil("an emptied endpoint's copy is replaced", func() bool { return c.CountCopies(pack.Object) == 2 })
	waitForInventories(c)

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
	c, first, second := startCluster(t)
	c.Config.ScrubInterval = 10 * time.Second
	c.StartCatalog()
	c.StartCompactor()
	c.Commit(c.NewFile(first, 1), c.NewFile(second, 2))
	require.NoError(t, c.Catalog.Compact(t.Context()))
	for index, stream := range []metastore.Stream{first, second} {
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
	c, first, _ := startCluster(t)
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

func TestQuarantinedRecordIsReplayedOnceOrKept(t *testing.T) {
	c, first, second := startCluster(t)
	events := batch.FromEvents([]batch.Event{{Time: 1, Fields: map[string]any{"id": int64(7), "tenant": "first"}}})
	record := batch.AppendRecord(nil, batch.Header{Tenant: first.Tenant, Table: first.Table}, events)
	replayable := c.Commit(c.NewFile(first, 1), storagetest.File{Stream: first, Data: record, IsQuarantined: true})
	damaged := c.Commit(c.NewFile(second, 1), storagetest.File{Stream: second, Data: record[:len(record)-1], IsQuarantined: true})
	c.StartWriter(func(_ context.Context, queued *payload.QueuedPointer) (*[]byte, error) { return &queued.Data, nil })
	c.StartCatalog()
	c.StartCompactor()
	c.WaitUntil("the record is visible", func() bool { return len(c.ReadIDs(first)) == 2 })
	require.NoError(t, c.Catalog.Compact(t.Context()))
	c.WaitUntil("the replayed record's pack is deleted", func() bool { return c.CountCopies(replayable.Object) == 0 })
	require.Equal(t, []int64{1, 7}, c.ReadIDs(first))
	c.WaitUntil("the damaged record has left its shared pack", func() bool { return c.CountCopies(damaged.Object) == 0 })
	requireQuarantinedRecord(t, c, record[:len(record)-1])
}

func TestRaisingALoweredRetentionBringsEachEventBackOnce(t *testing.T) {
	c, first, second := startCluster(t)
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
			c.WaitUntil("the emptied store is ready", addStartMarker(t, backend, fmt.Sprint(id, "-", index)))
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

func TestHeldEventsAreDeletedAfterTheGracePeriodOrWithTheirTenant(t *testing.T) {
	c, first, second := startCluster(t)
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
