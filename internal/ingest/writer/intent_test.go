package writer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

func TestPackEndsWithItsCommitFromClusterVersion4On(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t), t.Context()
	c.stopCompactor()
	var storageID string
	c.WaitUntil("the cluster has a storage ID", func() bool {
		storageID, _ = c.Metastore.ReadStorageID(ctx)
		return storageID != ""
	})
	for offset, version := range []int{release.ClusterVersion3, release.ClusterVersion4} {
		c.SetClusterVersion(version)
		_, err := c.dependencies.Views.(*metastore.Watcher).WaitUntil(ctx, func(view *clusterview.View) bool { return view.ClusterVersion == version })
		require.NoError(t, err)
		c.commitRequests(sharedPartition, request{key: "key", ids: []int64{int64(version)}})
		require.NoError(t, c.Controller.Entries.Sync(ctx))
		var entry packmeta.Entry
		for candidate := range c.Controller.Entries.Entries(packmeta.TierWriter, packmeta.TierWriter) {
			if candidate.Revision > entry.Revision {
				entry = candidate
			}
		}
		data, err := c.Objects.ReadRange(ctx, objstore.Object{Name: entry.Object}, 0, entry.Size)
		require.NoError(t, err)
		require.Equal(t, []objstore.RangeChecksum{{Size: entry.Size, Checksum: crc32c.Checksum(data)}}, entry.ConvertToReplaced().ListChecksums())
		size := packmeta.ParseIntentSize(data[len(data)-packmeta.IntentFooterSize:])
		if version == release.ClusterVersion3 {
			require.Zero(t, size)
			continue
		}
		intent, err := packmeta.DecodeIntent(entry.Object, entry.Size, data[entry.Size-size:])
		require.NoError(t, err)
		require.Equal(t, storageID, intent.StorageID)
		require.Equal(t, entry.Segments, packmeta.NewEntry(intent.Pack, entry.Revision).Segments)
		positions, err := c.Metastore.GetPositions(ctx, c.partitions[sharedPartition].ID)
		require.NoError(t, err)
		require.Len(t, intent.Advances, 1)
		require.EqualValues(t, offset, intent.Advances[0].Previous.Offset)
		require.Equal(t, positions[intent.Advances[0].Partition], clusterview.Position(intent.Advances[0].Next))
	}
}
