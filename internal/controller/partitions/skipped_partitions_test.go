package partitions

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
)

// startUnavailablePartition returns a fixture with one claim, whose draining data partition has an uncommitted record and no quorum.
func startUnavailablePartition(t *testing.T) (*expiryFixture, clusterview.Partition) {
	f := newExpiryFixture(t)
	f.appendRecord(f.claimsID, []byte("claim"))
	f.appendRecord(f.dataID, []byte("record"))
	f.runTicks(lifetimeTickCount - 1)
	partition, _ := f.Views.GetView().GetPartition(f.dataID)
	partition.State, f.records.stalledID = clusterview.PartitionDraining, f.dataID
	require.NoError(t, f.updatePartitions(t.Context(), []clusterview.Partition{partition}))
	return f, partition
}

func TestClaimsExpireBesideAPartitionWithoutQuorum(t *testing.T) {
	f, _ := startUnavailablePartition(t)
	f.runTicks(4)
	require.Empty(t, f.records.ListRecords(f.claimsID))
	first, err := f.Partitions.ReadClaimHorizon(t.Context())
	require.NoError(t, err)
	require.Contains(t, first.SkippedPartitions, f.dataID)
	f.appendRecord(f.claimsID, []byte("later claim"))
	f.runTicks(lifetimeTickCount + 1)
	require.Empty(t, f.records.ListRecords(f.claimsID))
	horizon, err := f.Partitions.ReadClaimHorizon(t.Context())
	require.NoError(t, err)
	require.Equal(t, first.SkippedPartitions, horizon.SkippedPartitions)
	require.True(t, horizon.ExpiredUntil.After(horizon.SkippedPartitions[f.dataID]))

	f.appendRecord(f.claimsID, []byte("last claim"))
	f.records.stalledID = 0
	f.runTicks(2 * lifetimeTickCount)
	require.Len(t, f.records.ListRecords(f.claimsID), 1, "a partition that answers again is waited for")
}

func TestClaimOfAnUncommittedRecordOutlivesTheLossOfItsQuorum(t *testing.T) {
	f, partition := startUnavailablePartition(t)
	advance := metastore.Advance{Partition: f.dataID, OwnerEpoch: partition.OwnerEpoch, Next: clusterview.Position{Offset: 1}}
	require.NoError(t, f.Partitions.RaiseClaimedPositions(t.Context(), []metastore.Advance{advance}))
	f.runTicks(2 * lifetimeTickCount)
	require.Len(t, f.records.ListRecords(f.claimsID), 1)
}
