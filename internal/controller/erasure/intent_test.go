package erasure_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/controller/storagetest"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/query/deletion"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

func TestPredicateEndsWithItsEntryFromClusterVersion4On(t *testing.T) {
	for _, version := range []int{release.ClusterVersion3, release.ClusterVersion4} {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			c, ctx := storagetest.Start(t), t.Context()
			c.SetClusterVersion(version)
			stream := c.CreateTenant("acme", 0)
			c.Commit(c.NewFile(stream, 1, 2))
			c.StartCatalog()
			predicate, err := deletion.EncodePredicate(plan.Request{SQL: "SELECT count(*) FROM logs WHERE id = 1"})
			require.NoError(t, err)
			before, err := c.Metastore.ReadRevision(ctx)
			require.NoError(t, err)
			snapshot, err := c.Catalog.CreateDeletion(ctx, &catalogclient.DeletionRequest{
				Tenant: stream.Tenant, Deletion: api.Deletion{ID: "first"}, Predicate: predicate, MinTime: math.MinInt64, MaxTime: math.MaxInt64,
			})
			require.NoError(t, err)
			entry := c.Controller.Entries.ListDeletions(stream.Tenant)[0]
			data, err := c.Objects.ReadRange(ctx, objstore.Object{Name: entry.Object}, 0, entry.Size)
			require.NoError(t, err)
			storageID, err := c.Metastore.ReadStorageID(ctx)
			require.NoError(t, err)
			tombstoneName := packmeta.Tombstone{Revision: snapshot, Object: entry.Object}.FormatName(storageID)
			if version == release.ClusterVersion3 {
				require.Equal(t, predicate, data)
				require.Zero(t, c.CountCopies(tombstoneName))
			} else {
				require.Equal(t, c.Objects.CopyCount(), c.CountCopies(tombstoneName))
				intent, err := packmeta.DecodeIntent(entry.Object, entry.Size, data[len(predicate):])
				require.NoError(t, err)
				require.Equal(t, storageID, intent.StorageID)
				require.True(t, before <= intent.Revision && intent.Revision < snapshot, intent.Revision)
				require.Equal(t, entry.Deletion, intent.Pack.Deletion)
				require.Equal(t, stream, intent.Pack.Segments[0].Stream())
			}
			c.StartCompactor()
			c.WaitUntil("the event is removed", func() bool { return len(c.Controller.Entries.ListDeletions(stream.Tenant)) == 0 })
			require.Equal(t, []int64{2}, c.ReadIDs(stream))
		})
	}
}
