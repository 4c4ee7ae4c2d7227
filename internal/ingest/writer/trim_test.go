package writer

import (
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
)

// After a restore, another writer can repeat the lost commit.
func TestCommitThatFollowsTheSyncIsNotTrimmed(t *testing.T) {
	f := newFixture(t)
	f.appendRecord(0, f.encodeRequest(0))
	partition := f.partitions[0]
	appended, err := f.Queue.Status(t.Context(), partition.ID)
	require.NoError(t, err)
	advances := []metastore.Advance{{Partition: partition.ID, OwnerEpoch: partition.OwnerEpoch, Next: clusterview.Position(appended.End)}}
	w := &writer{Dependencies: f.Dependencies, logger: slog.New(slog.DiscardHandler)}
	w.SyncChangeLog = func(ctx context.Context) error {
		_, err := f.Partitions.CommitPack(ctx, metastore.Commit{Advances: advances})
		require.NoError(t, err)
		return nil
	}
	w.trimPartitions(t.Context(), advances)
	actual, err := f.Queue.Status(t.Context(), partition.ID)
	require.NoError(t, err)
	require.Zero(t, actual.Trimmed)
}
