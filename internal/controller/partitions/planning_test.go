package partitions

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/writer/writerclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/queue"
)

type model struct{ clusterview.ViewContents }

func (m *model) addNodes(role string, count int) {
	for range count {
		m.Nodes = append(m.Nodes, clusterview.Node{Name: fmt.Sprint(role, len(m.Nodes)), Role: role, IsLive: true, Lease: 1})
	}
}

func isNeverStalled(uint32) bool { return false }

// converge applies plans until none changes anything. Partitions activate and drain in one step.
func (m *model) converge(t *testing.T, measured loads) {
	for range 1000 {
		view := clusterview.NewView(m.ViewContents)
		created, drained := planPlacement(view, 8, true, isNeverStalled)
		assigned := planAssignment(view, measured)
		if len(created)+len(drained)+len(assigned) == 0 {
			return
		}
		for _, partition := range slices.Concat(assigned, drained) {
			m.Partitions[slices.IndexFunc(m.Partitions, func(p clusterview.Partition) bool { return p.ID == partition.ID })] = partition
		}
		m.Partitions = slices.DeleteFunc(m.Partitions, func(p clusterview.Partition) bool { return p.State == clusterview.PartitionDraining })
		for _, partition := range created {
			m.NextPartitionID++
			partition.ID, partition.State, partition.OwnerEpoch = m.NextPartitionID, clusterview.PartitionActive, 1
			m.Partitions = append(m.Partitions, partition)
		}
	}
	t.Fatal("the plans do not converge")
}

func (m *model) countPartitions() (byKind map[clusterview.PartitionKind]int, byNode map[string]int) {
	byKind, byNode = map[clusterview.PartitionKind]int{}, map[string]int{}
	for _, partition := range m.Partitions {
		byKind[partition.Kind]++
		for _, name := range append(partition.Members[:], partition.Owner) {
			byNode[name]++
		}
	}
	return byKind, byNode
}

func TestPartitionsFollowAddedAndDrainedNodes(t *testing.T) {
	var m model
	m.addNodes(queueRole, 3)
	m.addNodes(writerclient.Role, 12)
	m.converge(t, loads{})
	expected := map[clusterview.PartitionKind]int{clusterview.PartitionClaims: 8, clusterview.PartitionShared: 24, clusterview.PartitionOverflow: 6}
	byKind, _ := m.countPartitions()
	require.Equal(t, expected, byKind)

	m.addNodes(queueRole, 3)
	m.Nodes[0].IsDraining, m.Nodes[3].IsLive = true, false
	m.converge(t, loads{})
	byKind, byNode := m.countPartitions()
	require.Equal(t, expected, byKind)
	for index, n := range m.Nodes {
		switch {
		case index == 0 || index == 3:
			require.Zero(t, byNode[n.Name], n.Name)
		case n.Role == queueRole:
			require.InDelta(t, 38*3/5.0, byNode[n.Name], maxMembershipSpread, n.Name)
		default:
			require.InDelta(t, 30/11.0, byNode[n.Name], 1, n.Name)
		}
	}
}

func TestHeavyPartitionsGetWritersOfTheirOwn(t *testing.T) {
	var m model
	m.addNodes(queueRole, 3)
	m.addNodes(writerclient.Role, 4)
	m.converge(t, loads{})
	heavy := map[uint32]partitionLoad{}
	for _, partition := range m.Partitions {
		if partition.Owner == m.Nodes[3].Name && len(heavy) < 2 {
			heavy[partition.ID] = partitionLoad{bytesPerSecond: 20e6}
		}
	}
	m.converge(t, loads{partitions: heavy})
	_, byNode := m.countPartitions()
	for _, partition := range m.Partitions {
		if _, isHeavy := heavy[partition.ID]; isHeavy {
			require.Equal(t, 1, byNode[partition.Owner])
		}
	}
}

func TestStalledPartitionsLeaveTheirWriterUnlessMostWritersStall(t *testing.T) {
	for stalledWriterCount, expectedCount := range []int{4, 0, 4} {
		var m model
		m.addNodes(writerclient.Role, 3)
		m.addNodes(queueRole, 3)
		m.converge(t, loads{})
		var tracker loadTracker
		for survey := range uint64(4) {
			statuses, committed := map[uint32]queue.Status{}, map[uint32]clusterview.Position{}
			for _, partition := range m.Partitions {
				statuses[partition.ID] = queue.Status{End: queue.Position{Offset: survey + 1}}
				if partition.Owner >= m.Nodes[stalledWriterCount].Name {
					committed[partition.ID] = clusterview.Position{Offset: survey}
				}
			}
			tracker.update(clusterview.NewView(m.ViewContents), statuses, committed, time.Time{}.Add(time.Hour+time.Duration(survey)*surveyInterval))
		}
		m.converge(t, tracker.getLoads())
		_, byNode := m.countPartitions()
		require.Equal(t, expectedCount, byNode[m.Nodes[0].Name], "%d stalled writers", stalledWriterCount)
	}
}

// Each request is appended and claimed, and retried at random within its window.
// Writers stall at random. No claim may expire while a copy from its window is uncommitted or can still arrive.
func TestClaimsOutliveEveryCopyInTheirWindow(t *testing.T) {
	const interval, window = time.Minute, 10 * time.Minute
	type request struct {
		uptime                      time.Duration
		claimOffset, lastDataOffset uint64
	}
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		var state expiryState
		var requests []request
		var dataEnd, committed, claimEnd, trimmed uint64
		for range 1500 {
			switch action := random.IntN(10); {
			case action < 3:
				requests = append(requests, request{uptime: state.Uptime, claimOffset: claimEnd, lastDataOffset: dataEnd})
				dataEnd, claimEnd = dataEnd+1, claimEnd+1
			case action < 6 && len(requests) > 0:
				if r := &requests[max(0, len(requests)-1-random.IntN(20))]; state.Uptime-r.uptime <= window+interval {
					require.GreaterOrEqual(t, r.claimOffset, trimmed, "seed %d", seed)
					r.lastDataOffset = dataEnd
					dataEnd++
				}
			case action == 6 && random.IntN(4) == 0:
				committed += random.Uint64N(dataEnd - committed + 1)
			case action > 6:
				if state.Pending != nil && state.Pending.isDue(map[uint32]clusterview.Position{2: {Offset: committed}}) {
					trimmed, state.Pending = state.Pending.ClaimEnds[1].Offset, nil
				}
				state.addTick(interval, window, endPositions{1: {Offset: claimEnd}}, endPositions{2: {Offset: dataEnd}})
			}
			for _, r := range requests[:trimmed] {
				if r.lastDataOffset >= committed {
					t.Fatalf("seed %d: claim %d expired before the copy at %d was committed", seed, r.claimOffset, r.lastDataOffset)
				}
			}
		}
		require.Positive(t, trimmed, "seed %d", seed)
		require.LessOrEqual(t, len(state.Ticks), 14)
	}
}

func TestExpiryRecordGolden(t *testing.T) {
	const golden = `{"version":1,"uptime":60000000000,"ticks":[{"uptime":60000000000,"claim_ends":{"1":{"Offset":5,"Checksum":9}}}]}`
	state := expiryState{Version: expiryVersion}
	state.addTick(time.Minute, time.Hour, endPositions{1: {Offset: 5, Checksum: 9}}, nil)
	encoded, err := json.Marshal(state)
	require.NoError(t, err)
	require.JSONEq(t, golden, string(encoded))
}
