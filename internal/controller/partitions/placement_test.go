package partitions

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/writer/writerclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
)

// requireZoneCount checks that every partition is on live nodes in zoneCount zones.
func (m *model) requireZoneCount(t *testing.T, zoneCount int) {
	t.Helper()
	view := clusterview.NewView(m.ViewContents)
	for _, partition := range m.Partitions {
		zones := map[string]bool{}
		for _, name := range partition.Members {
			member, _ := view.GetNode(name)
			require.True(t, member.IsLive, "%+v", partition)
			zones[member.Zone] = true
		}
		require.Len(t, zones, zoneCount, "%+v", partition)
	}
	require.Len(t, listClaimLogs(view), 8)
}

func (m *model) setZoneDown(zone string, duration time.Duration) {
	for index := range m.Nodes {
		if n := &m.Nodes[index]; n.Zone == zone {
			n.IsLive, n.DownSince = duration == 0, time.Now().Add(-duration)
		}
	}
}

// A cluster without zones gets them node by node, loses one and gets it back. The zones have random sizes.
func TestPartitionsSpanTheAvailableZones(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		var m model
		nodeCount := 6 + random.IntN(30)
		m.addNodes(queueRole, nodeCount)
		m.addNodes(writerclient.Role, 1+random.IntN(30))
		m.converge(t, loads{})
		initialID := m.NextPartitionID
		for rank, index := range random.Perm(nodeCount) {
			require.Equal(t, initialID, m.NextPartitionID, "seed %d: partitions moved while a node had no zone", seed)
			if m.Nodes[index].Zone = string("abc"[rank%3]); rank >= 6 {
				m.Nodes[index].Zone = string("aabc"[random.IntN(4)])
			}
			m.converge(t, loads{})
		}
		m.requireZoneCount(t, 3)

		spreadID := m.NextPartitionID
		m.setZoneDown("a", clusterview.ReplacementDelay/2)
		m.converge(t, loads{})
		require.Equal(t, spreadID, m.NextPartitionID, "seed %d: partitions moved before the replacement delay", seed)
		m.setZoneDown("a", clusterview.ReplacementDelay)
		m.converge(t, loads{})
		m.requireZoneCount(t, 2)

		m.setZoneDown("a", 0)
		m.converge(t, loads{})
		m.requireZoneCount(t, 3)
		_, byNode := m.countPartitions()
		for _, a := range m.Nodes[:nodeCount] {
			for _, b := range m.Nodes[:nodeCount] {
				if a.Zone == b.Zone {
					require.InDelta(t, byNode[a.Name], byNode[b.Name], maxMembershipSpread, "seed %d", seed)
				}
			}
		}
	}
}

func TestPartitionThatStaysInCreationDelaysOnlyOneDrain(t *testing.T) {
	var m model
	m.addNodes(queueRole, 3)
	m.converge(t, loads{})
	oldCount := len(m.Partitions)
	m.addNodes(queueRole, 1)
	m.Nodes[0].IsDraining = true
	created, drained := planPlacement(clusterview.NewView(m.ViewContents), 8, true, isNeverStalled)
	require.Len(t, created, oldCount)
	require.Empty(t, drained)
	for _, stuckIndex := range []int{0, 8, oldCount - 1} {
		contents := m.ViewContents
		contents.Partitions = slices.Clone(contents.Partitions)
		for index, partition := range created {
			if partition.ID = uint32(100 + index); index != stuckIndex {
				partition.State = clusterview.PartitionActive
			}
			contents.Partitions = append(contents.Partitions, partition)
		}
		_, drained = planPlacement(clusterview.NewView(contents), 8, true, isNeverStalled)
		require.Len(t, drained, oldCount-1, "a %s partition is stuck", created[stuckIndex].Kind)
	}
}

func TestOnlyPartitionsWithoutRecordsAreDiscarded(t *testing.T) {
	newPartition := func(id uint32, kind clusterview.PartitionKind, member string, revision int64) clusterview.Partition {
		return clusterview.Partition{ID: id, Kind: kind, State: clusterview.PartitionCreating, Members: [3]string{member}, Revision: revision}
	}
	const revision = clusterview.RestoreRevisionBump + 10
	view := clusterview.NewView(clusterview.ViewContents{
		Revision: revision, Nodes: []clusterview.Node{{Name: "dead"}, {Name: "down", DownSince: time.Now()}},
		Partitions: []clusterview.Partition{
			newPartition(1, clusterview.PartitionShared, "dead", revision), newPartition(2, clusterview.PartitionClaims, "dead", revision),
			newPartition(3, clusterview.PartitionShared, "down", revision), newPartition(4, clusterview.PartitionShared, "dead", 5),
			newPartition(5, clusterview.PartitionClaims, "dead", revision),
		},
	})
	for _, partition := range view.Partitions {
		require.Equal(t, partition.ID <= 2, isDiscardable(view, partition), "partition %d", partition.ID)
	}
}

func TestQueueNodesHaveFewPeersAndEqualLeaderships(t *testing.T) {
	for nodeCount, maxPeerCount := range map[int]int{6: 2, 10: 4, 47: 4, 48: 2} {
		var m model
		m.addNodes(queueRole, nodeCount)
		m.addNodes(writerclient.Role, 300)
		m.converge(t, loads{})
		members, leaderCounts := map[string][]string{}, map[string]int{}
		for _, partition := range m.Partitions {
			leaderCounts[partition.Members[0]]++
			for _, name := range partition.Members {
				members[name] = append(members[name], partition.Members[:]...)
			}
		}
		require.Len(t, members, nodeCount)
		for name, names := range members {
			slices.Sort(names)
			require.LessOrEqual(t, len(slices.Compact(names))-1, maxPeerCount, "%s of %d nodes", name, nodeCount)
			require.InDelta(t, float64(len(m.Partitions))/float64(nodeCount), leaderCounts[name], 2, "%s of %d nodes", name, nodeCount)
		}
	}
}

func TestStalledClaimsPartitionIsReplacedBeforeItsMemberIsDead(t *testing.T) {
	var m model
	m.addNodes(queueRole, 4)
	m.converge(t, loads{})
	stalled := m.Partitions[0]
	isStalled := func(partition uint32) bool { return partition == stalled.ID }
	created, _ := planPlacement(clusterview.NewView(m.ViewContents), 8, true, isStalled)
	require.Empty(t, created, "every member is live")

	member := &m.Nodes[slices.IndexFunc(m.Nodes, func(n clusterview.Node) bool { return n.Name == stalled.Members[0] })]
	member.IsLive, member.DownSince = false, time.Now()
	created, _ = planPlacement(clusterview.NewView(m.ViewContents), 8, false, isStalled)
	require.Len(t, created, 1)
	require.Equal(t, clusterview.PartitionClaims, created[0].Kind)
	require.Equal(t, stalled.ClaimShard, created[0].ClaimShard)
	require.NotContains(t, created[0].Members, member.Name)
}
