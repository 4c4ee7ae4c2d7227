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
			topology.shared = append(topology.shared, partition)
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
	ranked := rankPartitions(owner, t.shared)
	var chosen []Partition
	for _, isConflict := range []func(a, b Partition) bool{
		func(a, b Partition) bool {
			return a.Leader == b.Leader || a.Writer == b.Writer || a.ReplicaSet == b.ReplicaSet
		},
		func(a, b Partition) bool { return a.Leader == b.Leader || a.Writer == b.Writer },
		func(a, b Partition) bool { return a.Leader == b.Leader },
		func(a, b Partition) bool { return a.ID == b.ID },
	} {
		for _, candidate := range ranked {
			if len(chosen) == sharedShardSize {
				break
			}
			if !slices.ContainsFunc(chosen, func(other Partition) bool { return isConflict(candidate, other) }) {
				chosen = append(chosen, candidate)
			}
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
	for _, partition := range rankPartitions(owner, t.overflow) {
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

func rankPartitions(owner tenant.Ref, partitions []Partition) []Partition {
	return shuffleshard.Select(owner.ID, partitions, func(p Partition) string { return strconv.FormatUint(uint64(p.ID), 10) }, len(partitions))
}
