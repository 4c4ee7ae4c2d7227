package topology

import "github.com/zorvane/zorvane/internal/queue"

// WithPartition returns a topology in which a client also finds partition.
func WithPartition(base queue.Topology, partition queue.Partition) queue.Topology {
	return extendedTopology{Topology: base, partition: partition}
}

type extendedTopology struct {
	queue.Topology
	partition queue.Partition
}

func (t extendedTopology) GetPartition(id uint32) (queue.Partition, bool) {
	if id == t.partition.ID {
		return t.partition, true
	}
	return t.Topology.GetPartition(id)
}
