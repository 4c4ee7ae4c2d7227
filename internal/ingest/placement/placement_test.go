package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	requestBytes = 100_000
	// firstOverflowID separates the IDs of shared and overflow partitions.
	firstOverflowID = 1000
)

var (
	testConfig = Config{SharedRate: 8e6, OverflowRate: 64e6}
	heavy      = tenant.Ref{ID: "heavy", Incarnation: 1}
)

func newPartitions(sharedCount, overflowCount, nodeCount int) []Partition {
	var partitions []Partition
	for index := range sharedCount + overflowCount {
		partition := Partition{ID: uint32(index), Leader: fmt.Sprint(index % nodeCount), Writer: fmt.Sprint(index / nodeCount % nodeCount)}
		if index >= sharedCount {
			partition.ID, partition.IsOverflow = uint32(firstOverflowID+index-sharedCount), true
		}
		partitions = append(partitions, partition)
	}
	return partitions
}

// countFirstChoices routes rate bytes per second for 10 s and returns the bytes per second that each partition gets.
func countFirstChoices(topology *Topology, demand Demand) map[uint32]float64 {
	router, rates := NewRouter(testConfig, heavy), map[uint32]float64{}
	for now := time.Duration(0); now < 15*time.Second; now += time.Duration(requestBytes / demand.Local * 1e9) {
		route := router.ChooseRoute(now, topology, demand, requestBytes)
		if now >= 5*time.Second {
			rates[route.GetPartitions()[0]] += requestBytes / 10
		}
	}
	return rates
}

func TestSharedShardsHaveDistinctLeadersAndWritersAndAreBalanced(t *testing.T) {
	partitions := newPartitions(36, 0, 6)
	topology, tenantCounts := NewTopology(partitions), map[uint32]int{}
	for index := range 3600 {
		shard := topology.GetSharedShard(tenant.Ref{ID: fmt.Sprint("t", index), Incarnation: uint64(index)})
		leaders, writers := map[string]bool{}, map[string]bool{}
		for _, id := range shard {
			leaders[partitions[id].Leader], writers[partitions[id].Writer] = true, true
		}
		require.Len(t, leaders, sharedShardSize)
		require.Len(t, writers, sharedShardSize)
		tenantCounts[shard[0]]++
	}
	for _, count := range tenantCounts {
		require.InDelta(t, 100, count, 40)
	}
	require.Len(t, NewTopology(newPartitions(2, 0, 1)).GetSharedShard(heavy), 2)
}

func TestSmallTenantUsesOnePartition(t *testing.T) {
	topology := NewTopology(newPartitions(12, 6, 3))
	rates := countFirstChoices(topology, Demand{Local: 7e6, Cluster: 7e6})
	require.Len(t, rates, 1)
	require.Contains(t, rates, topology.GetSharedShard(heavy)[0])
}

func TestSpikeGoesToOverflowPartitions(t *testing.T) {
	topology := NewTopology(newPartitions(12, 6, 3))
	shared := topology.GetSharedShard(heavy)[0]
	for _, gatewayCount := range []float64{1, 10} {
		rates := countFirstChoices(topology, Demand{Local: 200e6 / gatewayCount, Cluster: 200e6})
		require.InEpsilon(t, testConfig.SharedRate, rates[shared]*gatewayCount, 0.05)
		require.Len(t, rates, 1+3)
		for _, id := range topology.GetOverflowOrder(heavy).IDs[:3] {
			require.InEpsilon(t, testConfig.OverflowRate, rates[id]*gatewayCount, 0.05)
		}
	}
}

func TestLargeRequestOfSmallTenantGoesToOverflowPartition(t *testing.T) {
	route := NewRouter(testConfig, heavy).ChooseRoute(0, NewTopology(newPartitions(12, 6, 3)), Demand{}, 32<<20)
	require.True(t, route.IsOverflow)
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(route.GetPartitions()))), MaxRouteLength)
}

func TestOtherTenantsPartitionsAreTheLastChoice(t *testing.T) {
	partitions := newPartitions(3, 3, 3)
	other := tenant.Ref{ID: "other", Incarnation: 2}
	partitions[3].ReservedFor, partitions[4].ReservedFor = other, other
	rates := countFirstChoices(NewTopology(partitions), Demand{Local: 500e6, Cluster: 500e6})
	require.Len(t, rates, 2)
	require.Contains(t, rates, partitions[5].ID)

	partitions[5].ReservedFor = other
	require.Len(t, countFirstChoices(NewTopology(partitions), Demand{Local: 500e6, Cluster: 500e6}), 1+3)
}

func TestBacklogCountsOnlyForOverflowTrafficAndExpires(t *testing.T) {
	topology, router := NewTopology(newPartitions(3, 3, 3)), NewRouter(testConfig, heavy)
	route := router.ChooseRoute(0, topology, Demand{}, requestBytes)
	router.RecordBacklog(0, route.GetPartitions()[0], 1, true)
	router.RecordBacklog(0, firstOverflowID, 10, false)
	ignoredBytes, _ := router.GetBacklog(0, Demand{}, 1<<30)
	require.Zero(t, ignoredBytes, "a backlog must not count while its nodes have space")
	router.RecordBacklog(0, firstOverflowID+1, 100, true)
	getBacklog := func(now time.Duration, byteCount int) int64 {
		backlogBytes, _ := router.GetBacklog(now, Demand{}, byteCount)
		return backlogBytes
	}
	require.Zero(t, getBacklog(0, requestBytes))
	require.EqualValues(t, 110, getBacklog(0, 32<<20))
	require.Zero(t, getBacklog(2*backlogLifetime, 32<<20))
}

func TestPlannerFollowsTheRate(t *testing.T) {
	partitions, planner, now := newPartitions(3, 6, 3), NewPlanner(testConfig), time.Duration(0)
	runFor := func(duration time.Duration, rate float64) int {
		for end := now + duration; now < end; now += time.Second {
			for _, change := range planner.PlanChanges(now, NewTopology(partitions), map[tenant.Ref]float64{heavy: rate}) {
				partition := &partitions[3+change.Partition-firstOverflowID]
				if partition.ReservedFor = change.Tenant; change.IsRelease {
					partition.ReservedFor = tenant.Ref{}
				}
			}
		}
		return NewTopology(partitions).CountReservations()[heavy]
	}
	require.Equal(t, 0, runFor(time.Minute, 7e6))
	require.Equal(t, 0, runFor(time.Second, 50e6), "one large request")
	require.Equal(t, 0, runFor(time.Second, 7e6))
	require.Equal(t, 1, runFor(2*time.Second, 50e6))
	require.Equal(t, 3, runFor(2*time.Second, 150e6))
	require.Equal(t, 3, runFor(time.Minute, 130e6), "just under the threshold")
	require.Equal(t, 5, runFor(time.Minute, 1e9), "one partition stays free")
	require.Equal(t, 5, runFor(releaseDelay/2, 0))
	require.Equal(t, 0, runFor(releaseDelay, 0))

	require.Equal(t, 1, runFor(2*time.Second, 50e6))
	require.Equal(t, 1, runFor(releaseDelay/2, 5e6))
	require.Equal(t, 1, runFor(releaseDelay, 7e6), "near the threshold")
	require.Equal(t, 0, runFor(time.Second, 5e6), "a rate near the threshold does not restart the delay")
}

func TestPlannerGivesEachPartitionToOneTenant(t *testing.T) {
	topology, planner := NewTopology(newPartitions(3, 2, 3)), NewPlanner(testConfig)
	rates := map[tenant.Ref]float64{heavy: 1e9, {ID: "b", Incarnation: 2}: 5e8, {ID: "c", Incarnation: 3}: 1e8}
	require.Empty(t, planner.PlanChanges(0, topology, rates))
	changes := planner.PlanChanges(reserveDelay, topology, rates)
	require.Len(t, changes, 2)
	require.NotEqual(t, changes[0].Partition, changes[1].Partition)
	require.Equal(t, []string{"heavy", "b"}, []string{changes[0].Tenant.ID, changes[1].Tenant.ID})
}

func TestShardSpansReplicaSetsAndFollowsTheSharedPartitions(t *testing.T) {
	partitions := newPartitions(144, 0, 12)
	for index := range partitions {
		partitions[index].ReplicaSet = fmt.Sprint(index % 12 / 3)
	}
	router := NewRouter(testConfig, heavy)
	for range 50 {
		route := router.ChooseRoute(0, NewTopology(partitions), Demand{}, requestBytes)
		replicaSets := map[string]bool{}
		partitions = slices.DeleteFunc(slices.Clone(partitions), func(partition Partition) bool {
			if slices.Contains(route.GetPartitions(), partition.ID) {
				replicaSets[partition.ReplicaSet] = true
			}
			return partition.ID == route.GetPartitions()[0]
		})
		require.Len(t, replicaSets, sharedShardSize)
	}
}

func BenchmarkGetSharedShard(b *testing.B) {
	for _, partitionCount := range []int{600, 2000} {
		partitions := newPartitions(partitionCount, 0, 48)
		for index := range partitions {
			partitions[index].ReplicaSet = fmt.Sprint(index % 48 / 3)
		}
		topology := NewTopology(partitions)
		b.Run(fmt.Sprint(partitionCount), func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				topology.GetSharedShard(tenant.Ref{ID: fmt.Sprint("tenant-", index)})
			}
		})
	}
}
