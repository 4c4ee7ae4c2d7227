package compaction_test

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/controller/storagetest"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/query/deletion"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
	"github.com/zorvane/zorvane/test/knownbugs"
)

const testDeletionID = "first"

// createDeletion deletes the event of stream whose id is 1.
func createDeletion(t *testing.T, c *storagetest.Cluster, stream packmeta.Stream) {
	predicate, err := deletion.EncodePredicate(plan.Request{SQL: "SELECT count(*) FROM logs WHERE id = 1"})
	require.NoError(t, err)
	request := &catalogclient.DeletionRequest{
		Tenant: stream.Tenant, Deletion: api.Deletion{ID: testDeletionID, Table: stream.Table, CreatedAt: time.Now()}, Predicate: predicate, MinTime: math.MinInt64, MaxTime: math.MaxInt64,
	}
	c.WaitUntil("the deletion exists", func() bool {
		_, err := c.Catalog.CreateDeletion(t.Context(), request)
		return err == nil && c.Controller.Entries.Sync(t.Context()) == nil
	})
}

// blockPredicate blocks the reads of the predicate of stream's deletion until release is called. That stands for a slow condition.
func blockPredicate(c *storagetest.Cluster, stream packmeta.Stream) (release func()) {
	object, released := c.Controller.Entries.ListDeletions(stream.Tenant)[0].Object, make(chan struct{})
	storagetest.SetHook(c, func(ctx context.Context, operation objstoretest.Operation, name string) error {
		if operation == objstoretest.Get && name == object {
			select {
			case <-released:
			case <-ctx.Done():
			}
		}
		return ctx.Err()
	})
	return func() { close(released) }
}

func TestKnownBugSlowDeletionDelaysAnErasureInASharedPack(t *testing.T) {
	c, slow, other := storagetest.StartWithTwoTenants(t)
	unaffected := c.CreateTenant("unaffected", 0)
	c.StartCatalog()
	for id := range int64(3) {
		if c.Commit(c.NewFile(unaffected, id)); knownbugs.IsControl() {
			c.Commit(c.NewFile(slow, id))
			c.Commit(c.NewFile(other, id))
		} else {
			c.Commit(c.NewFile(slow, id), c.NewFile(other, id))
		}
	}
	for _, stream := range []packmeta.Stream{slow, other, unaffected} {
		createDeletion(t, c, stream)
	}
	release := blockPredicate(c, slow)
	c.StartCompactor()
	result := startCompact(t.Context(), c)
	getStage := func(stream packmeta.Stream) api.ErasureStage {
		record, err := c.Metastore.GetDeletion(t.Context(), stream.Tenant, testDeletionID)
		require.NoError(t, err)
		return record.WaitingFor
	}
	hasLeftPacks := func(stream packmeta.Stream) bool {
		stage := getStage(stream)
		return stage != api.StageFiles && stage != api.StageSharedPacks
	}
	c.WaitUntil("the other tenant's files are rewritten, and the deletion in unshared packs has left them", func() bool {
		return hasLeftPacks(unaffected) && (hasLeftPacks(other) || !knownbugs.IsControl() && getStage(other) == api.StageSharedPacks)
	})
	storagetest.WaitForInventories(c)
	stage := getStage(other)
	knownbugs.ReportResult(t, stage == api.StageSharedPacks, "while one tenant's condition runs, another tenant's deletion waits for %q", stage)
	release()
	require.NoError(t, <-result)
	c.WaitUntil("the other tenant's deletion has left the packs", func() bool { return hasLeftPacks(other) })
}
