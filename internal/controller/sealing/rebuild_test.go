package sealing_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/controller/storagetest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/test/knownbugs"
)

func TestLostManifestIsRebuiltFromItsPacks(t *testing.T) {
	for _, loss := range []string{"deleted during a term", "deleted between terms", "corrupt"} {
		t.Run(loss, func(t *testing.T) {
			c, first, second := startSealingCluster(t)
			stop := c.StartCatalog()
			commitAndSeal(t, c, c.NewFile(first, 1, 2), c.NewFile(second, 2, 3, 4))
			commitAndSeal(t, c, c.NewFile(first, 5), c.NewFile(second, 6, 7))
			commitAndSeal(t, c, c.NewFile(first, 8, 9))
			waitForGarbageCollection(t, c)
			storagetest.WaitForInventories(c)
			before, manifests := c.ListFiles(first), listEntries(t, c, packmeta.TierManifest)
			if loss != "deleted during a term" {
				stop()
			}
			for _, lost := range manifests {
				for _, backend := range c.Backends {
					if backend.FlipBit(lost.Object, 50); loss != "corrupt" {
						require.NoError(t, backend.Delete(t.Context(), lost.Object))
					}
				}
			}
			orphan := packmeta.NewObjectName(int64(1))
			_, err := c.Objects.Put(t.Context(), orphan, c.NewFile(first, 1, 2, 2).Data) // It has a row that a deletion has removed.
			require.NoError(t, err)
			if loss != "deleted during a term" {
				c.StartCatalog()
			}
			for _, lost := range manifests {
				c.WaitUntil("the manifest is replaced", func() bool {
					_, exists := c.Controller.Entries.GetEntry(lost.Object)
					return !exists
				})
			}
			c.WaitUntil("the orphan is deleted", func() bool { return c.CountCopies(orphan) == 0 })
			c.WaitForProblems()
			require.Equal(t, []int64{1, 2, 5, 8, 9}, c.ReadIDs(first))
			require.Equal(t, []int64{2, 3, 4, 6, 7}, c.ReadIDs(second))
			require.Len(t, c.ListFiles(first), len(before))
			waitForGarbageCollection(t, c)
			require.Empty(t, runVerify(t, c).Problems)
		})
	}
}

func TestKnownBugManifestOfClusterVersion3IsNotRebuiltIfItIsLostBetweenTerms(t *testing.T) {
	c, first, _ := startSealingCluster(t)
	if !knownbugs.IsControl() {
		c.SetClusterVersion(release.ClusterVersion3)
	}
	stop := c.StartCatalog()
	commitAndSeal(t, c, c.NewFile(first, 1, 2))
	waitForGarbageCollection(t, c)
	lost := listEntries(t, c, packmeta.TierManifest)[0]
	require.Equal(t, knownbugs.IsControl(), lost.Manifest.PackDigest != 0, "the previous release cannot read a digest")
	hasEntry := func() bool {
		_, exists := c.Controller.Entries.GetEntry(lost.Object)
		return exists
	}
	stop()
	require.NoError(t, c.Objects.Delete(t.Context(), lost.Object))
	c.StartCatalog()
	if storagetest.WaitForInventories(c); knownbugs.IsControl() {
		c.WaitUntil("the manifest is replaced", func() bool { return !hasEntry() })
	}
	knownbugs.ReportResult(t, hasEntry(), "the lost manifest %s has an entry: %t", lost.Object, hasEntry())
}
