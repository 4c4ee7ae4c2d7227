package sealing_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/controller/storagetest"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/query/deletion"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/test/knownbugs"
)

func TestKnownBugUnreadableManifestDelaysErasuresOfOtherTenants(t *testing.T) {
	c, first, second := startSealingCluster(t)
	stop := c.StartCatalog()
	commitAndSeal(t, c, c.NewFile(first, 1))
	waitForGarbageCollection(t, c)
	sealed, file := listEntries(t, c, packmeta.TierManifest)[0], c.ListFiles(first)[0]
	stop()
	if !knownbugs.IsControl() {
		require.NoError(t, c.Objects.Delete(t.Context(), sealed.Object, c.Objects.Locations()...))
		for _, location := range file.Locations { // With a damaged footer in its pack, the manifest cannot be rebuilt.
			c.GetBackend(location).FlipBit(file.Object, file.Offset+file.Size-1)
		}
	}
	c.StartCatalog()
	predicate, err := deletion.EncodePredicate(plan.Request{SQL: "SELECT count(*) FROM logs WHERE user = 'deleted'"})
	require.NoError(t, err)
	request := &catalogclient.DeletionRequest{
		Tenant: second.Tenant, Deletion: api.Deletion{ID: "first", Table: second.Table}, Predicate: predicate, MinTime: math.MinInt64, MaxTime: math.MaxInt64,
	}
	c.WaitUntil("the controller accepts the deletion", func() bool {
		_, err := c.Catalog.CreateDeletion(t.Context(), request)
		return err == nil
	})
	getStage := func() api.ErasureStage {
		record, err := c.Metastore.GetDeletion(t.Context(), second.Tenant, "first")
		require.NoError(t, err)
		return record.WaitingFor
	}
	c.WaitUntil("the deletion is erased or waits for orphans", func() bool {
		stage := getStage()
		return stage == "" || stage == api.StageOrphans && !knownbugs.IsControl()
	})
	storagetest.WaitForInventories(c)
	stage := getStage()
	knownbugs.ReportResult(t, stage == api.StageOrphans, "after three inventories, another tenant's deletion waits for %q", stage)
}
