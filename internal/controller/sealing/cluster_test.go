package sealing_test

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/controller/storagetest"
	"github.com/zorvane/zorvane/internal/controller/swap"
	"github.com/zorvane/zorvane/internal/metadata/catalog"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/tools/directload"
	"github.com/zorvane/zorvane/internal/verify"
)

func newListRequest(stream packmeta.Stream) catalogclient.ListRequest {
	return catalogclient.ListRequest{Tenant: stream.Tenant, Table: stream.Table, Start: catalogclient.MinTime, End: catalogclient.MaxTime}
}

// startSealingCluster returns a cluster without a catalog that seals a final entry at once.
func startSealingCluster(t *testing.T) (c *storagetest.Cluster, first, second packmeta.Stream) {
	c, first, second = storagetest.StartWithTwoTenants(t)
	c.Config.SealDelay = time.Millisecond
	c.StartCompactor()
	if view, err := c.Metastore.LoadView(t.Context()); err != nil || view.ClusterVersion < release.ClusterVersion3 {
		require.NoError(t, errors.Join(err, c.Metastore.RaiseClusterVersion(t.Context(), release.ClusterVersion3)))
	}
	return c, first, second
}

func listEntries(t *testing.T, c *storagetest.Cluster, tier packmeta.Tier) []packmeta.Entry {
	scan, err := c.Metastore.ScanEntries(t.Context())
	require.NoError(t, err)
	return slices.DeleteFunc(slices.Collect(scan.ScannedEntries), func(entry packmeta.Entry) bool { return entry.Tier != tier })
}

// commitAndSeal returns once files are in a manifest.
func commitAndSeal(t *testing.T, c *storagetest.Cluster, files ...storagetest.File) {
	c.Commit(files...)
	require.NoError(t, c.Catalog.Compact(t.Context()))
	c.WaitUntil("every final entry is sealed", func() bool { return len(listEntries(t, c, packmeta.TierFinal)) == 0 })
}

// waitForGarbageCollection returns once no replaced object remains.
func waitForGarbageCollection(t *testing.T, c *storagetest.Cluster) {
	c.WaitUntil("garbage is collected", func() bool {
		records, err := c.Metastore.ListGarbage(t.Context())
		return err == nil && len(records) == 0
	})
}

func runVerify(t *testing.T, c *storagetest.Cluster) *verify.Report {
	replica := catalog.NewReplica(c.Metastore, slog.New(slog.DiscardHandler))
	report, err := verify.Run(t.Context(), c.Metastore, replica, c.Objects, verify.Options{Depth: verify.DepthDecode, OrphanTimeout: time.Minute})
	require.NoError(t, err)
	return report
}

func TestMigrationKeepsFilesLookupsAndTheEpoch(t *testing.T) {
	c, first, second := startSealingCluster(t)
	c.Config.SealDelay = 0
	stop := c.StartCatalog()
	c.Commit(c.NewFile(first, 1, 2), c.NewFile(second, 3))
	require.NoError(t, c.Catalog.Compact(t.Context()))
	before, err := c.Catalog.ListFiles(t.Context(), newListRequest(first))
	require.NoError(t, err)

	c.Config.SealDelay = time.Millisecond
	c.StartCatalog()
	stop()
	c.WaitUntil("the entry is sealed", func() bool { return len(listEntries(t, c, packmeta.TierFinal)) == 0 })
	after, err := c.Catalog.ListFiles(t.Context(), newListRequest(first))
	require.NoError(t, err)
	require.Equal(t, before.Files, after.Files)
	require.Equal(t, before.TotalFileCount, after.TotalFileCount)
	require.Equal(t, before.History, after.History)
	found, err := c.Catalog.ListLookupFiles(t.Context(), catalogclient.LookupRequest{Stream: first, MaxTime: catalogclient.MaxTime, MaxRevision: after.Snapshot})
	require.NoError(t, err)
	require.Equal(t, before.Files, found)

	commitAndSeal(t, c, c.NewFile(first, 0), c.NewFile(second, 4)) // These are late events.
	require.Equal(t, []int64{0, 1, 2}, c.ReadIDs(first))
	require.Len(t, listEntries(t, c, packmeta.TierManifest), 1)
	waitForGarbageCollection(t, c)
	storagetest.WaitForInventories(c)
	report := runVerify(t, c)
	require.Equal(t, &verify.Report{
		Snapshot: report.Snapshot, EntryCount: 2, ManifestCount: 1, FileCount: 4, RowCount: 5, ByteCount: report.ByteCount, Problems: []verify.Problem{},
		UsageObjectCount: report.UsageObjectCount,
	}, report)
}

func TestUnreadableManifestFailsOnlyItsTimeRangeAndStopsTheDeletionOfOrphans(t *testing.T) {
	c, first, second := startSealingCluster(t)
	stop := c.StartCatalog()
	commitAndSeal(t, c, c.NewFile(first, 1))
	waitForGarbageCollection(t, c)
	sealed, file := listEntries(t, c, packmeta.TierManifest)[0], c.ListFiles(first)[0]
	pack := file.Object
	stop()
	flipBits := func() {
		for _, backend := range c.Backends {
			backend.FlipBit(sealed.Object, 50)
			backend.FlipBit(pack, file.Size-20) // Its footer is corrupt too, so the manifest cannot be rebuilt.
		}
	}
	flipBits()
	orphan := packmeta.NewObjectName(int64(1))
	_, err := c.Objects.Put(t.Context(), orphan, []byte("abandoned"))
	require.NoError(t, err)
	c.Config.SealDelay = 0
	c.StartCatalog()
	c.Commit(c.NewFile(first, 1000), c.NewFile(second, 1))

	_, err = c.Catalog.ListFiles(t.Context(), newListRequest(first))
	require.True(t, apierror.HasCode(err, catalogclient.CodeManifestUnreadable), err)
	_, err = c.Catalog.ListLookupFiles(t.Context(), catalogclient.LookupRequest{Stream: first, MaxTime: catalogclient.MaxTime, MaxRevision: sealed.Revision})
	require.Error(t, err)
	recent := newListRequest(first)
	recent.Start = sealed.Segments[0].MaxTime + 1
	listing, err := c.Catalog.ListFiles(t.Context(), recent)
	require.NoError(t, err)
	require.Len(t, listing.Files, 1)
	require.Equal(t, []int64{1}, c.ReadIDs(second))
	c.WaitForProblems("task_failing")
	storagetest.WaitForInventories(c)
	require.Equal(t, []int{2, 2}, []int{c.CountCopies(pack), c.CountCopies(orphan)})
	require.True(t, slices.ContainsFunc(runVerify(t, c).Problems, func(problem verify.Problem) bool {
		return problem.Object == sealed.Object && problem.Kind == verify.KindCorrupt
	}))
	_, err = verify.ListOrphans(t.Context(), c.Metastore, catalog.NewReplica(c.Metastore, slog.New(slog.DiscardHandler)), c.Objects)
	require.ErrorContains(t, err, "no object counts as an orphan")

	flipBits()
	require.Equal(t, []int64{1, 1000}, c.ReadIDs(first))
	c.WaitUntil("the orphan is deleted", func() bool { return c.CountCopies(orphan) == 0 })
}

func TestLostManifestIsDroppedWithItsTenant(t *testing.T) {
	c, first, _ := startSealingCluster(t)
	stop := c.StartCatalog()
	commitAndSeal(t, c, c.NewFile(first, 1))
	pack := c.ListFiles(first)[0].Object
	stop()
	require.NoError(t, c.Objects.Delete(t.Context(), pack)) // So the manifest cannot be rebuilt.
	require.NoError(t, c.Objects.Delete(t.Context(), listEntries(t, c, packmeta.TierManifest)[0].Object, c.Objects.Locations()...))
	c.StartCatalog()
	c.WaitForProblems("objects_lost", "task_failing")
	require.NoError(t, c.Metastore.DeleteTenant(t.Context(), "first"))
	c.WaitForProblems()
	require.Empty(t, listEntries(t, c, packmeta.TierManifest))
}

func TestManifestsAndSealedPacksAreRepairedAndScrubbed(t *testing.T) {
	c, first, second := startSealingCluster(t)
	c.Config.ScrubInterval = time.Second
	c.StartCatalog()
	commitAndSeal(t, c, c.NewFile(first, 1), c.NewFile(second, 2))
	commitAndSeal(t, c, c.NewFile(first, 3))
	for index, backend := range c.Backends {
		backend.Clear()
		c.WaitUntil("the emptied store is ready", storagetest.AddStartMarker(t, backend, c.Objects.Locations()[index]))
	}
	require.Empty(t, runVerify(t, c).Problems)

	file, sealed := c.ListFiles(second)[0], listEntries(t, c, packmeta.TierManifest)[0]
	c.GetBackend(file.Locations[0]).FlipBit(file.Object, 10)
	c.GetBackend(sealed.Locations[0]).FlipBit(sealed.Object, 10)
	require.Len(t, c.ListFiles(first), 2, "a listing uses the intact copy")
	c.WaitUntil("the scrub has replaced both copies", func() bool { return len(runVerify(t, c).Problems) == 0 })

	dead := file.Locations[0]
	c.GetBackend(dead).SetHook(func(context.Context, objstoretest.Operation, string) error { return errors.New("connection refused") })
	c.WaitUntil("no sealed entry names the dead endpoint", func() bool {
		return !slices.ContainsFunc(slices.Concat(c.ListFiles(first), c.ListFiles(second)), func(file catalogclient.File) bool { return slices.Contains(file.Locations, dead) })
	})
	require.Equal(t, []int64{1, 3}, c.ReadIDs(first))
}

// The controller still knows the packs of a manifest that is lost during its term, but cannot record their new locations.
func TestLostManifestDoesNotStopTheRepairOfOtherPacks(t *testing.T) {
	c, first, second := startSealingCluster(t)
	loader, err := directload.NewLoader(t.Context(), c.Metastore)
	require.NoError(t, err)
	data := []byte("the bytes of a file")
	addPacks := func(stream packmeta.Stream, count int) (packs []*packmeta.Pack) {
		for range count {
			pack := loader.NewPack(stream, segment.Info{Size: int64(len(data)), FooterSize: 1, Checksum: crc32c.Checksum(data), RowCount: 1})
			pack.Locations = c.Objects.Locations()[:2]
			for _, location := range pack.Locations {
				require.NoError(t, c.GetBackend(location).Put(t.Context(), pack.Object, bytes.NewReader(data), pack.Size, crc32c.Checksum(data)))
			}
			packs = append(packs, pack)
		}
		require.NoError(t, loader.AddEntries(t.Context(), packs))
		return packs
	}
	addPacks(first, swap.MaxEntryCount+128) // They exceed one batch of repairs.
	otherPacks := addPacks(second, 64)
	loader.Resign()
	c.StartCatalog()
	c.WaitUntil("every final entry is sealed", func() bool { return len(listEntries(t, c, packmeta.TierFinal)) == 0 })
	storagetest.WaitForInventories(c)

	for _, sealed := range listEntries(t, c, packmeta.TierManifest) {
		if sealed.Segments[0].Stream() == first {
			require.NoError(t, c.Objects.Delete(t.Context(), sealed.Object, c.Objects.Locations()...))
		}
	}
	c.Backends[0].SetHook(func(context.Context, objstoretest.Operation, string) error { return errors.New("connection refused") })
	c.WaitUntil("each pack of the intact manifest has a second reachable copy", func() bool {
		names := c.Backends[2].ListNames()
		return !slices.ContainsFunc(otherPacks, func(pack *packmeta.Pack) bool { return !slices.Contains(names, pack.Object) })
	})
}

func TestLoweredRetentionHidesSealedFilesWithoutUnsealingThem(t *testing.T) {
	c, first, second := startSealingCluster(t)
	c.Config.RetentionGracePeriod = time.Hour
	stop := c.StartCatalog()
	commitAndSeal(t, c, c.NewFile(first, 1), c.NewFile(second, 1))
	commitAndSeal(t, c, c.NewFile(first, 2))
	time.Sleep(1100 * time.Millisecond) // All files expire in one sweep.
	before, err := c.Catalog.ListFiles(t.Context(), newListRequest(first))
	require.NoError(t, err)
	c.CreateTenant("first", time.Second)
	c.WaitUntil("the events have expired", func() bool { return len(c.ListFiles(first)) == 0 })
	after, err := c.Catalog.ListFiles(t.Context(), newListRequest(first))
	require.NoError(t, err)
	require.NotEqual(t, before.History, after.History, "cached results are invalidated")
	require.Empty(t, listEntries(t, c, packmeta.TierFinal))
	stop()
	c.StartCatalog()
	c.WaitForProblems("retention_lowered")
	require.Empty(t, c.ListFiles(first))

	c.CreateTenant("first", time.Hour)
	c.WaitUntil("the events are back", func() bool { return len(c.ListFiles(first)) == 2 })
	c.WaitForProblems()
	require.Equal(t, []int64{1, 2}, c.ReadIDs(first))
	require.Equal(t, []int64{1}, c.ReadIDs(second))
}

func TestExpiryAndTenantDeletionRemoveSealedPacks(t *testing.T) {
	c, first, second := startSealingCluster(t)
	third := c.CreateTenant("third", 0)
	c.StartCatalog()
	commitAndSeal(t, c, c.NewFile(first, 1), c.NewFile(second, 1), c.NewFile(third, 1))
	commitAndSeal(t, c, c.NewFile(first, 2))
	objects := []string{listEntries(t, c, packmeta.TierManifest)[0].Object}
	for _, file := range c.ListFiles(first) {
		objects = append(objects, file.Object)
	}
	c.CreateTenant("first", time.Second)
	c.WaitUntil("the events have expired", func() bool { return len(c.ListFiles(first)) == 0 })
	require.NoError(t, c.Metastore.DeleteTenant(t.Context(), "second"))
	c.WaitUntil("the objects are deleted, and a copy of the third tenant's file is sealed", func() bool {
		return !slices.ContainsFunc(objects, func(object string) bool { return c.CountCopies(object) > 0 }) && len(listEntries(t, c, packmeta.TierFinal)) == 0
	})
	require.Empty(t, slices.Concat(c.ListFiles(first), c.ListFiles(second)))
	require.Equal(t, []int64{1}, c.ReadIDs(third))
}
