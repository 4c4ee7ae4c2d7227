package adminapi

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
)

// newZonedStatus returns a cluster that survives the loss of any zone. Node number N of each role is in zone "abc"[N%3].
func newZonedStatus() (*api.ClusterStatus, map[string]*api.NodeStatus) {
	status := &api.ClusterStatus{Partitions: []api.PartitionStatus{{ID: 1, Members: []string{"queue-0", "queue-1", "queue-2"}}}}
	for _, role := range append([]string{"queue", "metastore"}, statelessRoles...) {
		for index := range max(map[string]int{"queue": 6, "metastore": 5}[role], 2) {
			status.Nodes = append(status.Nodes, api.NodeStatus{
				Name: fmt.Sprint(role, "-", index), Role: role, Zone: string("abc"[index%3]), Live: true, Ready: true, Voter: role == "metastore",
			})
		}
	}
	nodes := map[string]*api.NodeStatus{}
	for index := range status.Nodes {
		nodes[status.Nodes[index].Name] = &status.Nodes[index]
	}
	return status, nodes
}

func TestPlacementProblemsNameWhatAZoneLossWouldStop(t *testing.T) {
	status, _ := newZonedStatus()
	require.Empty(t, listPlacementProblems(status))
	for _, test := range []struct {
		name           string
		change         func(*api.NodeStatus)
		code, expected string
	}{
		{"queue-1", func(n *api.NodeStatus) { n.Zone = "a" }, "zone_unsafe", "zone a would stop the partitions [1]"},
		{"metastore-2", func(n *api.NodeStatus) { n.Zone = "a" }, "zone_unsafe", "zone a would stop the metastore"},
		{"metastore-2", func(n *api.NodeStatus) { n.Voter = false }, "zone_unsafe", "zone a would stop the metastore"},
		{"writer-0", func(n *api.NodeStatus) { n.Draining = true }, "zone_unsafe", "zone b would stop every writer"},
		{"queue-0", func(n *api.NodeStatus) { n.Live = false }, "partition_degraded", "the partitions [1]"},
		{"catalog-1", func(n *api.NodeStatus) { n.Zone = "" }, "zone_missing", "catalog-1"},
	} {
		status, nodes := newZonedStatus()
		test.change(nodes[test.name])
		problems := listPlacementProblems(status)
		require.NotEmpty(t, problems, test.expected)
		require.Equal(t, test.code, problems[0].Code)
		require.Contains(t, problems[0].Message, test.expected)
	}
	status, nodes := newZonedStatus()
	nodes["queue-4"].Draining, nodes["queue-5"].Draining = true, true
	require.Equal(t, []api.Problem{api.NewProblem("zone_without_spare", api.SeverityWarning,
		"the loss of zone a would leave fewer than three queue nodes, which have no quorum while one of them restarts")}, listPlacementProblems(status))
}

// isStatusHealthy reports whether `zorvane status` would exit with 0.
func isStatusHealthy(status *api.ClusterStatus, controllerProblems ...api.Problem) bool {
	var contents clusterview.ViewContents
	for _, n := range status.Nodes {
		contents.Nodes = append(contents.Nodes, clusterview.Node{Name: n.Name, Role: n.Role, IsLive: n.Live})
	}
	status.Problems = listProblems(status, clusterview.NewView(contents), controllerProblems)
	return status.IsHealthy()
}

// Each seed is a moment after a zone has returned: every node is ready, but partitions can still have two members in one zone,
// and evicted metastore members can still be learners.
func TestStatusIsHealthyOnlyIfEveryQuorumSurvivesAnyZone(t *testing.T) {
	healthyCount := 0
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		status, nodes := newZonedStatus()
		partition := api.PartitionStatus{ID: 2, Kind: "claims", State: []string{"creating", "active", "draining"}[random.IntN(3)]}
		for _, index := range random.Perm(6)[:3] {
			partition.Members = append(partition.Members, fmt.Sprint("queue-", index))
		}
		status.Partitions = append(status.Partitions, partition)
		var voters []string
		voterCount := []int{0, 3, 4, 5}[random.IntN(4)] // No node is a voter if the metastore did not list them.
		for rank, index := range random.Perm(5) {
			member := nodes[fmt.Sprint("metastore-", index)]
			if member.Voter = rank < voterCount; member.Voter {
				voters = append(voters, member.Name)
			}
		}
		expected := true
		for _, zone := range []string{"a", "b", "c"} {
			for _, group := range [][]string{partition.Members, voters} {
				survivors := slices.DeleteFunc(slices.Clone(group), func(name string) bool { return nodes[name].Zone == zone })
				expected = expected && 2*len(survivors) > len(group)
			}
		}
		require.Equal(t, expected, isStatusHealthy(status), "seed %d: members %v, voters %v", seed, partition.Members, voters)
		if expected {
			healthyCount++
		}
	}
	require.Greater(t, healthyCount, 100)
}

func TestUnsafeZoneIsAnErrorOnlyWithThreeZones(t *testing.T) {
	singleZoneObjects := api.NewProblem("zone_unsafe", api.SeverityWarning, "objects have all of their copies in one zone")
	status, _ := newZonedStatus()
	require.False(t, isStatusHealthy(status, singleZoneObjects))

	status, nodes := newZonedStatus()
	nodes["queue-1"].Zone = ""
	require.False(t, isStatusHealthy(status), "a member without a zone may share that of another")

	status, _ = newZonedStatus()
	for index := range status.Nodes {
		status.Nodes[index].Zone = string("ab"[index%2])
	}
	require.True(t, isStatusHealthy(status, singleZoneObjects))
	require.NotEmpty(t, status.Problems)
}

func TestDeduplicatorMayNotStopWhileAnotherLoads(t *testing.T) {
	status, _ := newZonedStatus()
	target := api.NodeStatus{Name: "deduplicator-0", Role: "deduplicator"}
	require.NoError(t, status.CheckStop(target))
	status.Nodes = append(status.Nodes, api.NodeStatus{Name: "deduplicator-2", Role: "deduplicator", Live: true})
	require.ErrorContains(t, status.CheckStop(target), "another deduplicator is not ready")
}
