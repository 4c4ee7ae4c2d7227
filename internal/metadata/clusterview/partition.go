package clusterview

import "github.com/zorvane/zorvane/internal/tenant"

// PartitionKind says what a partition holds.
type PartitionKind string

// The kinds of partition.
const (
	// PartitionShared holds the requests of many tenants.
	PartitionShared PartitionKind = "shared"
	// PartitionOverflow holds the requests of one heavy tenant, once it is reserved.
	PartitionOverflow PartitionKind = "overflow"
	// PartitionClaims holds one shard of the deduplication log.
	PartitionClaims PartitionKind = "claims"
)

// PartitionState is the stage of a partition's life.
type PartitionState string

// The states of a partition, in order.
const (
	// PartitionCreating means that the members are starting the partition.
	PartitionCreating PartitionState = "creating"
	// PartitionActive means that the partition accepts appends.
	PartitionActive PartitionState = "active"
	// PartitionDraining means that the partition is being sealed and consumed to its end.
	PartitionDraining PartitionState = "draining"
)

// Partition describes one queue partition.
//
// Invariants: an ID is never reused; Members and ExcludedMember never change; OwnerEpoch increases whenever Owner or OwnerLease changes.
type Partition struct {
	ID      uint32         `json:"id"`
	Members [3]string      `json:"members"`
	Kind    PartitionKind  `json:"kind"`
	State   PartitionState `json:"state"`
	// ExcludedMember was down when only two queue nodes were available. The other members start the partition without it.
	ExcludedMember string `json:"excluded_member,omitempty"`
	// ClaimShard is the deduplication shard of a claims partition.
	ClaimShard int `json:"claim_shard,omitempty"`
	// ReservedFor is the tenant of an overflow partition, or zero while it is in the pool.
	ReservedFor tenant.Ref `json:"reserved_for,omitzero"`
	// Owner is the name of the writer that consumes the partition, and OwnerLease its lease when it was assigned.
	Owner      string  `json:"owner,omitempty"`
	OwnerLease LeaseID `json:"owner_lease,omitempty"`
	// OwnerEpoch fences commits. The metastore maintains it.
	OwnerEpoch uint64 `json:"epoch"`
	// Revision is the revision of the last change. Updates compare it.
	Revision int64 `json:"revision,omitempty"`
}

// Position identifies a prefix of a partition. It converts to and from the queue's Position. A partition starts at zero.
type Position struct {
	// Offset is the number of records in the prefix.
	Offset uint64
	// Checksum is chained over every record in the prefix.
	Checksum uint64
}

// PartitionTenants says whose acknowledged records a data partition has, other than those that are committed. It is specified in
// docs/formats/metadata.md.
type PartitionTenants struct {
	// The records before SharedEnd can be any tenant's.
	SharedEnd uint64 `json:"shared_end"`
	// Ends maps the hash of each tenant that has a later one to the offset after its last.
	Ends map[uint64]uint64 `json:"ends"`
}
