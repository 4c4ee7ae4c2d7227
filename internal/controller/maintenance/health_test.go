package maintenance_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/controller/storagetest"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

func TestEmptiedStoreIsReadyOnlyWhenEveryKindOfObjectHasItsCopies(t *testing.T) {
	c, first, _ := storagetest.StartWithTwoTenants(t)
	uncommitted, _ := uploadUncommitted(t, c)
	_, err := c.Objects.Put(t.Context(), objstore.BackupPrefix+"log", []byte("changes"))
	require.NoError(t, err)
	objects := []string{c.Commit(c.NewFile(first, 1)).Object, uncommitted, objstore.BackupPrefix + "log"}
	c.StartCatalog()
	for _, location := range c.Objects.Locations() {
		c.GetBackend(location).Clear()
		c.WaitUntil(location+" is ready", storagetest.AddStartMarker(t, c.GetBackend(location), location))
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
	storagetest.WaitForInventories(c)
	require.NoError(t, c.Objects.Delete(t.Context(), pack.Object, pack.Locations[0]))
	c.WaitUntil("the pack is repaired", func() bool { return c.CountCopies(pack.Object) == 2 })
}

func recordBackup(t *testing.T, c *storagetest.Cluster) {
	require.NoError(t, c.Metastore.Recovery.BeginBackup(t.Context(), recovery.Backup{Name: "manual"}))
	require.NoError(t, c.Metastore.Recovery.CompleteBackup(t.Context(), "manual"))
}

func TestReplacedPackIsRepairedUntilItsDeletion(t *testing.T) {
	requireRepairOfReplacedPack(t, func(c *storagetest.Cluster) { c.Config.GracePeriod = time.Hour })
}

func startWithReplacedPack(t *testing.T, retainPack func(*storagetest.Cluster)) (*storagetest.Cluster, *packmeta.Pack) {
	c, first, _ := storagetest.StartWithTwoTenants(t)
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
		c.WaitUntil(location+" is ready", storagetest.AddStartMarker(t, c.GetBackend(location), location))
		require.Equal(t, 2, c.CountCopies(pack.Object))
	}
}

func TestStoreStaysUnreadyWhileItsObjectsAreDegradedOrLost(t *testing.T) {
	c, first, _ := storagetest.StartWithTwoTenants(t)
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
	isReady := storagetest.AddStartMarker(t, emptied, "1")
	c.StartCatalog()
	c.WaitForProblems("object_store_unready", "objects_degraded")

	other.Clear()
	close(repairGate)
	c.WaitForProblems("object_store_unready", "objects_lost")
	storagetest.WaitForInventories(c)
	require.False(t, isReady())

	require.NoError(t, c.Metastore.DeleteTenant(t.Context(), "first"))
	c.WaitForProblems()
	require.True(t, isReady())
}

func TestUnreachableStoreIsAProblemBeforeTheRepairDelay(t *testing.T) {
	c, first, _ := storagetest.StartWithTwoTenants(t)
	c.Config.RepairDelay = time.Hour
	backend := c.GetBackend(c.Commit(c.NewFile(first, 1)).Locations[0])
	backend.SetHook(func(context.Context, objstoretest.Operation, string) error { return errors.New("connection refused") })
	c.StartCatalog()
	c.WaitForProblems("object_store_unreachable", "objects_degraded", "task_failing")
	backend.SetHook(nil)
	c.WaitForProblems()
}
