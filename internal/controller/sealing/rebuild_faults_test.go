package sealing_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/controller/storagetest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

func TestLostManifestTakesNoEqualOrphan(t *testing.T) {
	c, first, second := startSealingCluster(t)
	stop := c.StartCatalog()
	file := c.NewFile(first, 1)
	commitAndSeal(t, c, file)
	file.Stream = second
	commitAndSeal(t, c, file)
	waitForGarbageCollection(t, c)
	lostPack, remaining, manifests := c.ListFiles(first)[0].Object, c.ListFiles(second)[0], listEntries(t, c, packmeta.TierManifest)
	require.Len(t, manifests, 2)
	if manifests[0].Segments[0].Tenant != first.Tenant {
		slices.Reverse(manifests)
	}
	stop()
	for _, object := range []string{lostPack, manifests[0].Object, manifests[1].Object} {
		require.NoError(t, c.Objects.Delete(t.Context(), object))
	}
	c.StartCatalog()
	hasEntry := func(lost packmeta.Entry) bool {
		_, exists := c.Controller.Entries.GetEntry(lost.Object)
		return exists
	}
	c.WaitUntil("the manifest that has its pack is rebuilt", func() bool { return !hasEntry(manifests[1]) })
	require.Equal(t, remaining.Object, c.ListFiles(second)[0].Object)
	data, err := c.Objects.ReadRange(t.Context(), objstore.Object{Name: remaining.Object}, remaining.Offset, remaining.Size)
	require.NoError(t, err)
	_, err = c.Objects.Put(t.Context(), packmeta.NewObjectName(int64(1)), data)
	require.NoError(t, err)
	for range 3 {
		storagetest.WaitForInventories(c)
	}
	require.True(t, hasEntry(manifests[0]))
}

// At cluster version 3, an entry has no digest of its packs.
func TestLostManifestTakesNoEqualPackOfAnotherTenant(t *testing.T) {
	c, first, second := startSealingCluster(t)
	c.SetClusterVersion(release.ClusterVersion3)
	stop := c.StartCatalog()
	file := c.NewFile(first, 1)
	commitAndSeal(t, c, file)
	file.Stream = second
	commitAndSeal(t, c, file)
	waitForGarbageCollection(t, c)
	lostPack, manifests := c.ListFiles(first)[0].Object, listEntries(t, c, packmeta.TierManifest)
	require.Len(t, manifests, 2)
	stop()
	for _, object := range []string{lostPack, manifests[0].Object, manifests[1].Object} {
		require.NoError(t, c.Objects.Delete(t.Context(), object))
	}
	c.StartCatalog()
	requireNoRebuild := func() {
		for range 3 {
			storagetest.WaitForInventories(c)
		}
		for _, lost := range manifests {
			_, exists := c.Controller.Entries.GetEntry(lost.Object)
			require.True(t, exists, "the manifest of tenant %s", lost.Segments[0].Tenant.ID)
		}
	}
	requireNoRebuild()
	require.NoError(t, c.Metastore.DeleteTenant(t.Context(), second.Tenant.ID))
	c.WaitUntil("its entry is dropped", func() bool { return len(listEntries(t, c, packmeta.TierManifest)) == 1 })
	manifests = slices.DeleteFunc(manifests, func(lost packmeta.Entry) bool { return lost.Segments[0].Tenant == second.Tenant })
	requireNoRebuild() // The pack of the deleted tenant is now an orphan.
	require.NoError(t, c.Metastore.DeleteTenant(t.Context(), first.Tenant.ID))
	c.WaitUntil("both entries are dropped", func() bool { return len(listEntries(t, c, packmeta.TierManifest)) == 0 })
}

func TestManifestThatBecomesCorruptDuringATermIsRebuilt(t *testing.T) {
	c, first, _ := startSealingCluster(t)
	c.Config.ScrubInterval = time.Second
	c.StartCatalog()
	commitAndSeal(t, c, c.NewFile(first, 1, 2))
	waitForGarbageCollection(t, c)
	storagetest.WaitForInventories(c)
	corrupt := listEntries(t, c, packmeta.TierManifest)[0]
	// The scrub can repair one copy before the next is changed.
	c.WaitUntil("the manifest is replaced", func() bool {
		_, exists := c.Controller.Entries.GetEntry(corrupt.Object)
		for _, location := range corrupt.Locations {
			if exists {
				require.NoError(t, c.Objects.PutCopy(t.Context(), location, corrupt.Object, make([]byte, corrupt.Size)))
			}
		}
		return !exists
	})
	c.WaitForProblems()
	require.Equal(t, []int64{1, 2}, c.ReadIDs(first))
}
