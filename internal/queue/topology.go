package queue

// Class selects the WAL and the disk budget of a partition.
type Class uint8

const (
	// ClassData partitions hold event records.
	ClassData Class = iota
	// ClassClaims partitions hold deduplication claims. They have their own WAL and reserved space,
	// because the data partitions cannot drain without them.
	ClassClaims
)

// String returns the name of the class in paths and metrics.
func (c Class) String() string {
	if c == ClassClaims {
		return "claims"
	}
	return "data"
}

// ReplicaCount is the number of members of every partition.
const ReplicaCount = 3

// Partition describes the placement of a partition. Only Initialized changes.
type Partition struct {
	ID    uint32
	Class Class
	// Members are node names. Members[0] is the preferred leader, so rotate it across partitions.
	Members [ReplicaCount]string
	// Initialized is set once a Status call has succeeded. From then on the members refuse to
	// start the partition from three empty disks.
	Initialized bool
	// ExcludedMember, if set, was down when the partition was placed. The other two start it alone, and that member counts once it returns.
	ExcludedMember string
}

// Removal says whether a partition has left the topology.
type Removal uint8

const (
	// RemovalNone is for a partition that is in the topology, or is newer than it.
	RemovalNone Removal = iota
	// RemovalProvisional is for one that is absent from restored or rolled-back metadata. Its records may still be needed.
	RemovalProvisional
	// RemovalFinal is for one whose records are never read again.
	RemovalFinal
)

// Topology maps partitions to their nodes, for clients and servers. It may be stale, and must not block.
type Topology interface {
	// GetPartition returns the partition with this ID.
	GetPartition(id uint32) (Partition, bool)
	// ListPartitions returns all partitions.
	ListPartitions() []Partition
	// GetRemoval reports whether the partition with this ID was removed.
	GetRemoval(id uint32) Removal
	// GetNodeURL returns the internal URL of the queue node with this name.
	GetNodeURL(name string) (string, bool)
	// GetClusterVersion returns the cluster version, or 0 if it is unknown.
	GetClusterVersion() int
	// WatchChanges returns a channel that is closed at the next change.
	WatchChanges() <-chan struct{}
}
