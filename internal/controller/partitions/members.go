package partitions

import (
	"cmp"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/queue"
)

// maxMembershipSpread is how many more partitions one queue node may hold than another that could replace it.
const maxMembershipSpread = 3

// memberSelector chooses the members of partitions, from the counts of the partitions that will remain on each queue node.
//
// Invariant: selectMembers returns, of the triples that span the most zones, one that holds the fewest partitions. So each
// replacement that canSpanMoreZones or selectForRebalance causes is an improvement, and placement converges.
type memberSelector struct {
	view *clusterview.View
	// nodes holds the available queue nodes. maxZoneCount is the number of zones that a partition on them can span.
	nodes        []clusterview.Node
	maxZoneCount int
	// isFullyZoned is false while one of nodes has no zone, as during the restarts that give an existing cluster its zones.
	isFullyZoned               bool
	memberCounts, leaderCounts map[string]int
	// excludedName is set if only two nodes are available. It is a node that is down, and the third member of every new partition.
	excludedName string
}

func newMemberSelector(view *clusterview.View) *memberSelector {
	s := &memberSelector{view: view, nodes: listAvailableNodes(view, queueRole), memberCounts: map[string]int{}, leaderCounts: map[string]int{}}
	zones := map[string]bool{}
	for _, n := range s.nodes {
		zones[n.Zone] = true
	}
	s.maxZoneCount, s.isFullyZoned = min(len(zones), queue.ReplicaCount), !zones[""]
	if len(s.nodes) == queue.ReplicaCount-1 && len(view.Partitions) > 0 && view.GetClusterVersion() >= release.ClusterVersion3 {
		if down := slices.DeleteFunc(view.ListNodes(queueRole), func(n clusterview.Node) bool { return n.IsLive || n.IsDraining }); len(down) > 0 {
			s.excludedName = slices.MaxFunc(down, func(a, b clusterview.Node) int { return a.DownSince.Compare(b.DownSince) }).Name
		}
	}
	return s
}

// canPlace reports whether selectMembers has enough nodes.
func (s *memberSelector) canPlace() bool {
	return len(s.nodes) >= queue.ReplicaCount || s.excludedName != ""
}

// isObsolete reports whether a replacement of partition would be better. isStalled is true for a claims partition that does not answer.
func (s *memberSelector) isObsolete(partition clusterview.Partition, isSettled, isStalled bool) bool {
	view := s.view
	if s.excludedName != "" { // A replacement would lack a member too, so it is better only than a partition without a quorum.
		return countMatchingMembers(view, partition, clusterview.Node.IsDead) > 1 || isStalled && countMatchingMembers(view, partition, isNodeDown) > 1
	}
	return hasDrainingMember(view, partition) || hasDeadMember(view, partition) || isSettled && s.canSpanMoreZones(partition) ||
		isStalled && hasDownMember(view, partition) // Every commit waits for it, so it is replaced before the member is dead.
}

func (s *memberSelector) countMembers(members [queue.ReplicaCount]string) {
	s.leaderCounts[members[0]]++
	for _, name := range members {
		s.memberCounts[name]++
	}
}

func (s *memberSelector) countZones(members [queue.ReplicaCount]string) int {
	var zones [queue.ReplicaCount]string
	for index, name := range members {
		member, _ := s.view.GetNode(name)
		zones[index] = member.Zone
	}
	slices.Sort(zones[:])
	return len(slices.Compact(zones[:]))
}

// selectMembers returns and counts the members of a new partition, its preferred leader first. REQUIRES: canPlace.
//
// Ties are broken in a fixed order, so the same triples recur. A node then has few peers, and one write to each and one fsync
// carry a round of all its partitions (journal/ingest-density.md).
func (s *memberSelector) selectMembers() [queue.ReplicaCount]string {
	slices.SortStableFunc(s.nodes, func(a, b clusterview.Node) int {
		return cmp.Or(cmp.Compare(s.memberCounts[a.Name], s.memberCounts[b.Name]), cmp.Compare(a.Name, b.Name))
	})
	var firstOfZone, others []string
	isZoneUsed := map[string]bool{}
	for _, n := range s.nodes {
		if isZoneUsed[n.Zone] {
			others = append(others, n.Name)
		} else {
			firstOfZone, isZoneUsed[n.Zone] = append(firstOfZone, n.Name), true
		}
	}
	members := [queue.ReplicaCount]string(slices.Concat(firstOfZone, others, []string{s.excludedName}))
	slices.SortStableFunc(members[:min(len(s.nodes), len(members))], func(a, b string) int { return cmp.Compare(s.leaderCounts[a], s.leaderCounts[b]) })
	s.countMembers(members)
	return members
}

// canSpanMoreZones reports whether a replacement of partition would be in more zones.
func (s *memberSelector) canSpanMoreZones(partition clusterview.Partition) bool {
	return s.isFullyZoned && s.countZones(partition.Members) < s.maxZoneCount
}

// selectForRebalance returns at most one candidate that has a member whose replica a much emptier node can take without the loss of a zone.
func (s *memberSelector) selectForRebalance(candidates []clusterview.Partition) []clusterview.Partition {
	for _, partition := range candidates {
		for index, member := range partition.Members {
			for _, n := range s.nodes {
				moved := partition.Members
				moved[index] = n.Name
				if s.memberCounts[member]-s.memberCounts[n.Name] > maxMembershipSpread && !slices.Contains(partition.Members[:], n.Name) &&
					s.countZones(moved) >= s.maxZoneCount && !hasDownMember(s.view, partition) {
					return []clusterview.Partition{partition}
				}
			}
		}
	}
	return nil
}
