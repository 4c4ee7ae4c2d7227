package api

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// ErrQueueNodeFull ends the [NodeStatus.Reason] of a queue node that votes in all its partitions, and has no fault but a lack of space.
var ErrQueueNodeFull = errors.New("no space for appends: the disk is full, or --max-data-bytes or --max-claims-bytes is reached")

// GetNode returns the node with the given name. Of an object store, only the name and the role are known.
func (s ClusterStatus) GetNode(name string) (NodeStatus, bool) {
	if index := slices.IndexFunc(s.Nodes, func(n NodeStatus) bool { return n.Name == name }); index >= 0 {
		return s.Nodes[index], true
	}
	return NodeStatus{Name: name, Role: "object-store"}, slices.Contains(s.ObjectStores, name)
}

// CountNodes returns the number of nodes of a role for which isCounted is true.
func (s ClusterStatus) CountNodes(role string, isCounted func(NodeStatus) bool) (count int) {
	for index := range s.Nodes {
		if s.Nodes[index].Role == role && isCounted(s.Nodes[index]) {
			count++
		}
	}
	return count
}

// CheckStop returns nil if the cluster keeps working without target, and target can rejoin it afterwards. Otherwise it returns the reason.
func (s ClusterStatus) CheckStop(target NodeStatus) error {
	if s.Stale {
		return errors.New("the metastore has no quorum, so the state of the other nodes is unknown")
	}
	isOtherReady := func(n NodeStatus) bool { return n.Name != target.Name && n.Ready }
	switch target.Role {
	case "queue":
		for index := range s.Partitions {
			partition := &s.Partitions[index]
			if !slices.Contains(partition.Members, target.Name) {
				continue
			}
			for _, name := range partition.Members {
				member, _ := s.GetNode(name)
				// A full member keeps the quorum for reads, trims and the rejoin. An unready target adds nothing for appends.
				isSufficient := member.Ready || !target.Ready && strings.HasSuffix(member.Reason, ErrQueueNodeFull.Error())
				if name != target.Name && !isSufficient {
					return fmt.Errorf("partition %d would have no quorum, because its member %s is not ready", partition.ID, name)
				}
			}
		}
	case "metastore":
		voterCount := s.CountNodes(target.Role, func(n NodeStatus) bool { return n.Voter })
		if readyCount := s.CountNodes(target.Role, func(n NodeStatus) bool { return n.Voter && isOtherReady(n) }); 2*readyCount <= voterCount {
			return fmt.Errorf("the metastore would have no quorum, with %d of %d voters ready", readyCount, voterCount)
		}
	case "object-store":
		if s.ObjectCopies < 2 || len(s.ObjectStores) <= s.ObjectCopies {
			return fmt.Errorf("with %d copies of each object on %d stores, every store is needed", s.ObjectCopies, len(s.ObjectStores))
		}
		if !slices.Contains(s.FullObjectStores, target.Name) {
			s.ObjectStores = slices.DeleteFunc(slices.Clone(s.ObjectStores), func(name string) bool { return slices.Contains(s.FullObjectStores, name) })
			if len(s.ObjectStores) <= s.ObjectCopies {
				return fmt.Errorf("an upload needs %d object stores, and %q are full", s.ObjectCopies, s.FullObjectStores)
			}
		}
		if s.isSoleStoreOfSecondZone(target.Name) {
			return errors.New("an upload needs object stores in two zones, and the others are all in one")
		}
		for _, problem := range s.Problems {
			if problem.Severity == SeverityError && strings.HasPrefix(problem.Code, "object") {
				return errors.New(problem.Message)
			}
		}
	case "deduplicator":
		if s.CountNodes(target.Role, func(n NodeStatus) bool { return n.Name != target.Name && n.Live && !n.Ready }) > 0 {
			return errors.New("another deduplicator is not ready, and may be the only other replica of a claim shard")
		}
		fallthrough
	default:
		if s.CountNodes(target.Role, func(n NodeStatus) bool { return isOtherReady(n) && !n.Draining }) == 0 {
			return fmt.Errorf("no other %s is ready", target.Role)
		}
	}
	return nil
}

// isSoleStoreOfSecondZone reports whether the store targetName has a zone, and all other stores share one other zone.
func (s ClusterStatus) isSoleStoreOfSecondZone(targetName string) bool {
	otherZones := map[string]bool{}
	for _, name := range s.ObjectStores {
		if name != targetName {
			otherZones[s.ObjectStoreZones[name]] = true
		}
	}
	targetZone := s.ObjectStoreZones[targetName]
	return targetZone != "" && len(otherZones) == 1 && !otherZones[targetZone] && !otherZones[""]
}
