package partitions

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/writer/writerclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/release"
)

func newModelWithDeadQueueNodes(t *testing.T, nodeCount, deadCount, clusterVersion int) *model {
	m := &model{}
	m.ClusterVersion = clusterVersion
	m.addNodes(queueRole, nodeCount)
	m.addNodes(writerclient.Role, 2)
	m.converge(t, loads{})
	for index := range deadCount {
		m.Nodes[index].IsLive, m.Nodes[index].DownSince = false, time.Now().Add(-clusterview.ReplacementDelay)
	}
	return m
}

func TestTwoNodesReplaceOnlyThePartitionsWithoutQuorum(t *testing.T) {
	m := newModelWithDeadQueueNodes(t, 4, 2, release.ClusterVersion3)
	before, view := slices.Clone(m.Partitions), clusterview.NewView(m.ViewContents)
	m.converge(t, loads{})
	require.Len(t, m.Partitions, len(before))
	for _, partition := range before {
		_, isKept := clusterview.NewView(m.ViewContents).GetPartition(partition.ID)
		require.Equal(t, countMatchingMembers(view, partition, isNodeDown) < 2, isKept, "%+v", partition)
	}
	for _, partition := range m.Partitions {
		if partition.ID > before[len(before)-1].ID {
			require.Equal(t, partition.Members[2], partition.ExcludedMember)
			require.False(t, hasDownFounder(view, partition, isNodeDown), "%+v", partition)
			require.False(t, isDiscardable(view, partition))
		}
	}

	m.addNodes(queueRole, 1)
	m.converge(t, loads{})
	m.requireZoneCount(t, 1)
}

func TestNoPartitionIsPlacedOnTwoNodesWithoutNeedOrBeforeClusterVersion3(t *testing.T) {
	for _, m := range []*model{
		newModelWithDeadQueueNodes(t, 3, 1, release.ClusterVersion3),
		newModelWithDeadQueueNodes(t, 4, 3, release.ClusterVersion3),
		newModelWithDeadQueueNodes(t, 4, 2, release.MinClusterVersion),
	} {
		before := slices.Clone(m.Partitions)
		m.converge(t, loads{})
		require.Equal(t, before, m.Partitions)
	}
}
