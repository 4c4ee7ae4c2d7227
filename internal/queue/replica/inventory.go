package replica

import "github.com/zorvane/zorvane/internal/queue"

// ListReplicas returns the node's replicas and tombstones. It is read-only.
func (n *Node) ListReplicas() (replicas []queue.Replica) {
	for _, g := range n.groupList {
		replicas = append(replicas, queue.Replica{
			Partition:       queue.Partition{ID: g.id, Class: n.config.Class, Members: g.members},
			WasWritten:      g.log.base.position.Offset > 0 || g.log.payloadBytes > 0,
			IsUnjoined:      !g.hasJoined || g.joinBatch > n.syncedBatch,
			AcceptsDataLoss: n.config.AcceptDataLoss,
		})
	}
	for id := range n.tombstones {
		replicas = append(replicas, queue.Replica{Partition: queue.Partition{ID: id, Class: n.config.Class}, IsDeleted: true})
	}
	return replicas
}

// ListTrimmedOffsets returns the first retained offset of each replica that retains a record. It is read-only.
func (n *Node) ListTrimmedOffsets() map[uint32]uint64 {
	offsets := map[uint32]uint64{}
	for _, g := range n.groupList {
		if g.log.payloadBytes > 0 {
			offsets[g.id] = g.log.base.position.Offset
		}
	}
	return offsets
}
