package controller_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/controller/storagetest"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

func addStartMarker(t *testing.T, backend *objstoretest.Backend, id string) (isReady func() bool) {
	name := objstore.StartMarkerPrefix + id
	require.NoError(t, backend.Put(t.Context(), name, bytes.NewReader(nil), 0, 0))
	return func() bool { return !slices.Contains(backend.ListNames(), name) }
}

func TestEmptiedStoreIsReadyOnlyWhenEveryKindOfObjectHasItsCopies(t *testing.T) {
	c, first, _ := startCluster(t)
	uncommitted, _ := uploadUncommitted(t, c)
	_, err := c.Objects.Put(t.Context(), objstore.BackupPrefix+"log", []byte("changes"))
	require.NoError(t, err)
	objects := []string{c.Commit(c.NewFile(first, 1)).Object, uncommitted, objstore.BackupPrefix + "log"}
	c.StartCatalog()
	for _, location := range c.Objects.Locations() {
		c.GetBackend(location).Clear()
		c.WaitUntil(location+" is ready", addStartMarker(t, c.GetBackend(location), location))
		for _, object := range objects {
			require.Equal(t, 2, c.CountCopies(object), object)
		}
	}
	c.WaitForProblems()
}

func TestPackThatOnlyABackupNamesIsRepaired(t *testing.T) {
	requireRepairOfReplacedPack(t, func(c *storagetest.Cluster) { recordBackup(t, c) })
}

// A writer that still uploads to a removed store leaves the same state: one listed copy, and no start marker or degraded entry.
func TestBackupPackIsRepairedWithoutARestartOfAStore(t *testing.T) {
	c, pack := startWithReplacedPack(t, func(c *storagetest.Cluster) { recordBackup(t, c) })
	waitForInventories(c)
	require.NoError(t, c.Objects.Delete(t.Context(), pack.Object, pack.Locations[0]))
	c.WaitUntil("the pack is repaired", func() bool { return c.CountCopies(pack.Object) == 2 })
}

func recordBackup(t *testing.T, c *storagetest.Cluster) {
	require.NoError(t, c.Metastore.BeginBackup(t.Context(), metastore.Backup{Name: "manual"}))
	require.NoError(t, c.Metastore.CompleteBackup(t.Context(), "manual"))
}

func TestReplacedPackIsRepairedUntilItsDeletion(t *testing.T) {
	requireRepairOfReplacedPack(t, func(c *storagetest.Cluster) { c.Config.GracePeriod = time.Hour })
}

func startWithReplacedPack(t *testing.T, retainPack func(*storagetest.Cluster)) (*storagetest.Cluster, *metastore.Pack) {
	c, first, _ := startCluster(t)
	pack := c.Commit(c.NewFile(first, 1))
	retainPack(c)
	require.NoError(t, c.Metastore.DeleteTenant(t.Context(), "first"))
	c.StartCatalog()
	c.WaitUntil("the pack is replaced", func() bool {
		records, err := c.Metastore.ListGarbage(t.Context())
		return err == nil && len(records) > 0
	})
	return c, pack
}

func requireRepairOfReplacedPack(t *testing.T, retainPack func(*storagetest.Cluster)) {
	c, pack := startWithReplacedPack(t, retainPack)
	for _, location := range c.Objects.Locations() {
		c.GetBackend(location).Clear()
		c.WaitUntil(location+" is ready", addStartMarker(t, c.GetBackend(location), location))
		require.Equal(t, 2, c.CountCopies(pack.Object))
	}
}

func TestStoreStaysUnreadyWhileItsObjectsAreDegradedOrLost(t *testing.T) {
	c, first, _ := startCluster(t)
	pack := c.Commit(c.NewFile(first, 1))
	emptied, other := c.GetBackend(pack.Locations[0]), c.GetBackend(pack.Locations[1])
	repairGate := make(chan struct{})
	other.SetHook(func(_ context.Context, operation objstoretest.Operation, _ string) error {
		if operation == objstoretest.Stat {
			select {
			case <-repairGate:
			case <-t.Context().Done():
			}
		}
		return nil
	})
	emptied.Clear()
	isReady := addStartMarker(t, emptied, "1")
	c.StartCatalog()
	c.WaitForProblems("object_store_unready", "objects_degraded")

	other.Clear()
	close(repairGate)
	c.WaitForProblems("object_store_unready", "objects_lost")
	waitForInventories(c)
	require.False(t, isReady())

	require.NoError(t, c.Metastore.DeleteTenant(t.Context(), "first"))
	c.WaitForProblems()
	require.True(t, isReady())
}

func TestUnreachableStoreIsAProblemBeforeTheRepairDelay(t *testing.T) {
	c, first, _ := startCluster(t)
	c.Config.RepairDelay = time.Hour
	backend := c.GetBackend(c.Commit(c.NewFile(first, 1)).Locations[0])
	backend.SetHook(func(context.Context, objstoretest.Operation, string) error { return errors.New("connection refused") })
	c.StartCatalog()
	c.WaitForProblems("object_store_unreachable", "objects_degraded", "task_failing")
	backend.SetHook(nil)
	c.WaitForProblems()
}

func TestTaskIsAProblemWhileItKeepsFailing(t *testing.T) {
	c, _, _ := startCluster(t)
	_, err := c.Objects.Put(t.Context(), metastore.OwnerPrefix+"other", nil)
	require.NoError(t, err)
	c.StartCatalog()
	c.WaitForProblems("task_failing")
	require.NoError(t, c.Objects.Delete(t.Context(), metastore.OwnerPrefix+"other"))
	c.WaitForProblems()
}

func TestFileWithoutAnIntactCopyIsAProblemUntilOneIsRestored(t *testing.T) {
	c, first, _ := startCluster(t)
	c.Config.ScrubInterval = 10 * time.Second
	stop := c.StartCatalog()
	c.StartCompactor()
	c.Commit(c.NewFile(first, 1))
	flipBits := func(copyCount int) {
		file := c.ListFiles(first)[0]
		for _, location := range file.Locations[:copyCount] {
			c.GetBackend(location).FlipBit(file.Object, file.Offset+file.Size-1)
		}
	}
	flipBits(2)
	require.Error(t, c.Catalog.Compact(t.Context()))
	c.WaitForProblems("files_corrupt")
	flipBits(1)
	require.NoError(t, c.Catalog.Compact(t.Context()))
	c.WaitForProblems()

	// The scrub finds the same in a compacted file. Reads are blocked so that it cannot repair the first copy in between.
	readGate := make(chan struct{})
	for _, backend := range c.Backends {
		backend.SetHook(func(context.Context, objstoretest.Operation, string) error {
			<-readGate
			return nil
		})
	}
	flipBits(2)
	close(readGate)
	c.WaitForProblems("files_corrupt")
	stop()
	record, err := c.Metastore.GetRecord(t.Context(), "corrupt-objects")
	require.NoError(t, err)
	c.StartCatalog()
	c.WaitForProblems("files_corrupt")
	require.Equal(t, c.ListFiles(first)[0].Object, string(record.Value))
	flipBits(1)
	c.WaitForProblems()
}
