// Package topology presents the metastore's view as a queue.Topology, so that the queue's other
// packages do not depend on the metastore.
package topology

import (
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/queue"
)

// New returns the topology that source describes.
func New(source clusterview.ViewSource) queue.Topology { return topology{source: source} }

type topology struct{ source clusterview.ViewSource }

func (t topology) GetPartition(id uint32) (queue.Partition, bool) {
	partition, exists := t.source.GetView().GetPartition(id)
	return convertPartition(partition), exists
}

func (t topology) ListPartitions() []queue.Partition {
	view := t.source.GetView()
	partitions := make([]queue.Partition, len(view.Partitions))
	for i, partition := range view.Partitions {
		partitions[i] = convertPartition(partition)
	}
	return partitions
}

func (t topology) GetRemoval(id uint32) queue.Removal {
	view := t.source.GetView()
	switch _, exists := view.GetPartition(id); {
	case !exists && view.Restore.IsPartitionSkipped(id):
		return queue.RemovalProvisional
	case !view.IsPartitionDeleted(id):
		return queue.RemovalNone
	case view.IsGarbageCollectionSuspended || view.Restore.Revision != 0:
		return queue.RemovalProvisional
	default:
		return queue.RemovalFinal
	}
}

// GetNodeURL ignores the node's liveness, which is unknown while the metastore has no quorum.
func (t topology) GetNodeURL(name string) (string, bool) {
	node, exists := t.source.GetView().GetNode(name)
	return node.URL, exists
}

func (t topology) GetClusterVersion() int { return t.source.GetView().GetClusterVersion() }

func (t topology) WatchChanges() <-chan struct{} { return t.source.GetView().Changed() }

func convertPartition(partition clusterview.Partition) queue.Partition {
	converted := queue.Partition{
		ID: partition.ID, Members: partition.Members, ExcludedMember: partition.ExcludedMember, Initialized: partition.State != clusterview.PartitionCreating,
	}
	if partition.Kind == clusterview.PartitionClaims {
		converted.Class = queue.ClassClaims
	}
	return converted
}
