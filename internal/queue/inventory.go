package queue

import "github.com/zorvane/zorvane/internal/platform/rpc"

// ListReplicas asks one node for everything that its disk has, whatever the topology says.
var ListReplicas = rpc.Procedure[struct{}, []Replica]("queue/ListReplicas")

// Replica is one node's copy of a partition.
type Replica struct {
	Partition Partition
	// WasWritten is true if the replica has or had a record.
	WasWritten bool
	// IsUnjoined is true until the disk records that the replica has been a voter.
	IsUnjoined bool
	// IsDeleted is true for a tombstone, which has no members.
	IsDeleted bool
	// AcceptsDataLoss is true if the node continues a partition that has lost records.
	AcceptsDataLoss bool
	// LossTime identifies the last possible loss that the node has recorded for the partition, in Unix nanoseconds. It is 0 if there is none.
	LossTime int64
}
