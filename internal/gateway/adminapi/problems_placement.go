package adminapi

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/queue"
)

// minTolerantZoneCount is the fewest zones in which a majority can survive the loss of any one.
const minTolerantZoneCount = 3

// statelessRoles each need one node.
var statelessRoles = []string{"gateway", "writer", "deduplicator", "catalog", "query-worker", "compactor"}

// listPlacementProblems names what the loss of another node or of a zone would stop.
func listPlacementProblems(status *api.ClusterStatus) (problems []api.Problem) {
	if ids := listPartitionIDs(status, 1, func(n api.NodeStatus) bool { return !n.Live }); len(ids) > 0 {
		problems = append(problems, api.NewProblem("partition_degraded", api.SeverityWarning,
			"a member is down in %s: until they are replaced, which takes three live queue nodes, a restart of another stops them", describePartitions(ids)))
	}
	namesByZone := map[string][]string{}
	for index := range status.Nodes {
		n := &status.Nodes[index]
		namesByZone[n.Zone] = append(namesByZone[n.Zone], n.Name)
	}
	if len(namesByZone) < 2 {
		return problems
	}
	if names := namesByZone[""]; len(names) > 0 {
		problems = append(problems, api.NewProblem("zone_missing", api.SeverityWarning, "these nodes have no --zone: %s", strings.Join(names, ", ")))
		delete(namesByZone, "")
	}
	for _, zone := range slices.Sorted(maps.Keys(namesByZone)) {
		problems = append(problems, listZoneProblems(status, zone)...)
	}
	return problems
}

// raiseZoneSeverity makes zone_unsafe an error in a cluster that has enough zones to survive the loss of one. A healthy status then
// implies that any zone may fail, which is false from a zone's return until the partitions and voters have moved back.
func raiseZoneSeverity(status *api.ClusterStatus, problems []api.Problem) {
	zones := map[string]bool{}
	for index := range status.Nodes {
		if n := &status.Nodes[index]; n.Zone != "" && !n.Draining {
			zones[n.Zone] = true
		}
	}
	for index := range problems {
		if problems[index].Code == "zone_unsafe" && len(zones) >= minTolerantZoneCount {
			problems[index].Severity = api.SeverityError
		}
	}
}

func countVoters(status *api.ClusterStatus) int {
	return status.CountNodes(clusterview.MemberRole, func(n api.NodeStatus) bool { return n.Voter })
}

// listZoneProblems assumes that a node without --zone is in zone.
func listZoneProblems(status *api.ClusterStatus, zone string) (problems []api.Problem) {
	isSurvivor := func(n api.NodeStatus) bool { return n.Live && n.Zone != zone && n.Zone != "" }
	isAvailable := func(n api.NodeStatus) bool { return isSurvivor(n) && !n.Draining }
	var stopped, fragile []string
	if ids := listPartitionIDs(status, 2, func(n api.NodeStatus) bool { return !isSurvivor(n) }); len(ids) > 0 {
		stopped = append(stopped, describePartitions(ids))
	} else if status.CountNodes(queue.Role, isAvailable) < queue.ReplicaCount {
		fragile = append(fragile, "queue nodes")
	}
	if voterCount := countVoters(status); voterCount > 0 {
		remainingCount := status.CountNodes(clusterview.MemberRole, func(n api.NodeStatus) bool { return n.Voter && isSurvivor(n) })
		if 2*remainingCount <= voterCount {
			stopped = append(stopped, "the metastore")
		} else if remainingCount < metastore.MinVoterCount {
			fragile = append(fragile, "metastore members")
		}
	}
	for _, role := range statelessRoles {
		if status.CountNodes(role, isAvailable) == 0 {
			stopped = append(stopped, "every "+role)
		}
	}
	if len(stopped) > 0 {
		problems = append(problems, api.NewProblem("zone_unsafe", api.SeverityWarning, "the loss of zone %s would stop %s", zone, strings.Join(stopped, ", ")))
	}
	if len(fragile) > 0 {
		problems = append(problems, api.NewProblem("zone_without_spare", api.SeverityWarning,
			"the loss of zone %s would leave fewer than three %s, which have no quorum while one of them restarts", zone, strings.Join(fragile, " and ")))
	}
	return problems
}

// listPartitionIDs returns the partitions that have at least minCount members for which isLost is true.
func listPartitionIDs(status *api.ClusterStatus, minCount int, isLost func(api.NodeStatus) bool) (ids []uint32) {
	isNameLost := map[string]bool{}
	for index := range status.Nodes {
		isNameLost[status.Nodes[index].Name] = isLost(status.Nodes[index])
	}
	for index := range status.Partitions {
		partition := &status.Partitions[index]
		if len(slices.DeleteFunc(slices.Clone(partition.Members), func(name string) bool { return !isNameLost[name] })) >= minCount {
			ids = append(ids, partition.ID)
		}
	}
	return ids
}

func describePartitions(ids []uint32) string {
	const maxListedCount = 8
	if len(ids) > maxListedCount {
		return fmt.Sprintf("the partitions %v and %d more", ids[:maxListedCount], len(ids)-maxListedCount)
	}
	return fmt.Sprint("the partitions ", ids)
}
