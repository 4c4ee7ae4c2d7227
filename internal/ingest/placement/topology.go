// Package placement chooses the queue partitions for a tenant's requests, and plans the reservation of overflow partitions.
// It does no I/O and reads no clock. No choice made here affects correctness: any request may enter any partition.
package placement

import (
	"fmt"
	"slices"
	"strconv"
	"unique"

	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/platform/shuffleshard"
	"github.com/zorvane/zorvane/internal/tenant"
)

// sharedShardSize is the number of shared partitions in a tenant's shuffle shard.
const sharedShardSize = 3

// Partition is a data partition that accepts appends.
type Partition struct {
	ID uint32
	// Leader is the name of the preferred queue leader, and Writer the name of the writer that owns the partition.
	Leader, Writer string
	// ReplicaSet is equal for partitions with the same members, which lose their majority together.
	ReplicaSet string
	IsOverflow bool
	// ReservedFor is zero for a shared partition and for a free overflow partition.
	ReservedFor tenant.Ref
}

// Topology is an immutable set of partitions.
type Topology struct {
	partitions       []Partition
	shared, overflow []Partition
	// sharedNames is parallel to shared.
	sharedNames []string
	// sharedIdentity is equal in topologies with equal shared partitions.
	sharedIdentity unique.Handle[string]
}

// NewTopology returns the topology of partitions, which must be ordered by ID.
func NewTopology(partitions []Partition) *Topology {
	topology := &Topology{partitions: partitions}
	for _, partition := range partitions {
		if partition.IsOverflow {
			topology.overflow = append(topology.overflow, partition)
		} else {
			topology.shared, topology.sharedNames = append(topology.shared, partition), append(topology.sharedNames, formatName(partition))
		}
	}
	topology.sharedIdentity = unique.Make(fmt.Sprint(topology.shared))
	return topology
}

// Equal reports whether t and other have the same partitions.
func (t *Topology) Equal(other *Topology) bool {
	return slices.Equal(t.partitions, other.partitions)
}

// GetSharedShard returns the tenant's shuffle shard in order of preference. Its partitions have distinct leaders, writers
// and replica sets. Where the topology does not allow all three, the last is given up first.
func (t *Topology) GetSharedShard(owner tenant.Ref) []uint32 {
	if failpoint.IsSet("disable/shuffle-sharding") {
		owner = tenant.Ref{} // Every tenant gets the same shard.
	}
	// Every tenant does this again when a shared partition moves, so it searches the scores and sorts nothing.
	scores := shuffleshard.ComputeScores(owner.ID, t.sharedNames)
	chosen := make([]*Partition, 0, sharedShardSize)
	for _, isConflict := range []func(a, b *Partition) bool{
		func(a, b *Partition) bool {
			return a.Leader == b.Leader || a.Writer == b.Writer || a.ReplicaSet == b.ReplicaSet
		},
		func(a, b *Partition) bool { return a.Leader == b.Leader || a.Writer == b.Writer },
		func(a, b *Partition) bool { return a.Leader == b.Leader },
		func(a, b *Partition) bool { return a.ID == b.ID },
	} {
		for len(chosen) < sharedShardSize {
			var best *Partition
			var bestScore uint64
			for index, score := range scores {
				candidate := &t.shared[index]
				if score >= bestScore && !slices.ContainsFunc(chosen, func(other *Partition) bool { return isConflict(candidate, other) }) {
					best, bestScore = candidate, score
				}
			}
			if best == nil {
				break
			}
			chosen = append(chosen, best)
		}
	}
	ids := make([]uint32, len(chosen))
	for index, partition := range chosen {
		ids[index] = partition.ID
	}
	return ids
}

// OverflowOrder lists every overflow partition in a tenant's order of preference: those reserved for it, then the free ones,
// then those of other tenants. All gateways with the same topology compute the same order, so the free partitions that they
// start to use at once are the ones that get reserved.
type OverflowOrder struct {
	IDs                      []uint32
	ReservedCount, FreeCount int
}

// GetReserved returns the partitions that are reserved for the tenant.
func (o OverflowOrder) GetReserved() []uint32 {
	return o.IDs[:o.ReservedCount]
}

// GetOverflowOrder returns the overflow partitions in the order in which owner uses them.
func (t *Topology) GetOverflowOrder(owner tenant.Ref) OverflowOrder {
	reserved, free, foreign := []uint32{}, []uint32(nil), []uint32(nil)
	for _, partition := range shuffleshard.Select(owner.ID, t.overflow, formatName, len(t.overflow)) {
		switch {
		case partition.ReservedFor == owner:
			reserved = append(reserved, partition.ID)
		case partition.ReservedFor.IsZero():
			free = append(free, partition.ID)
		default:
			foreign = append(foreign, partition.ID)
		}
	}
	return OverflowOrder{IDs: append(append(reserved, free...), foreign...), ReservedCount: len(reserved), FreeCount: len(free)}
}

// CountReservations returns the number of reserved partitions of each tenant that has any.
func (t *Topology) CountReservations() map[tenant.Ref]int {
	counts := map[tenant.Ref]int{}
	for _, partition := range t.overflow {
		if !partition.ReservedFor.IsZero() {
			counts[partition.ReservedFor]++
		}
	}
	return counts
}

// formatName returns the name by which a partition is ranked.
func formatName(partition Partition) string { return strconv.FormatUint(uint64(partition.ID), 10) }
