package schema

import (
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
)

// FirstPartitionID leaves 0 to mean no partition.
const FirstPartitionID = 1

// EncodePartition omits the Revision, which is the key's modification revision.
func EncodePartition(partition clusterview.Partition) string {
	partition.Revision = 0
	return EncodeValue(partition)
}

// DecodePartition is the inverse of EncodePartition.
func DecodePartition(stored *mvccpb.KeyValue) (clusterview.Partition, error) {
	partition, err := DecodeValue[clusterview.Partition](stored)
	partition.Revision = stored.ModRevision
	return partition, err
}

// BuildPartitionPuts stores the epoch a second time under a key of its own. A commit compares that key, so that a change
// of state or reservation does not fail it.
func BuildPartitionPuts(partition clusterview.Partition) []clientv3.Op {
	return []clientv3.Op{
		clientv3.OpPut(FormatPartitionKey(PartitionPrefix, partition.ID), EncodePartition(partition)),
		clientv3.OpPut(FormatPartitionKey(OwnerEpochPrefix, partition.ID), EncodeValue(partition.OwnerEpoch)),
	}
}

// PartitionCounter is the value of NextPartitionKey.
type PartitionCounter struct {
	NextID uint32 `json:"next_id"`
	// Token identifies the call that last advanced the counter.
	Token string `json:"token,omitempty"`
}

// DecodePartitionCounter returns the initial counter if stored is nil.
func DecodePartitionCounter(stored *mvccpb.KeyValue) (PartitionCounter, error) {
	if stored == nil {
		return PartitionCounter{NextID: FirstPartitionID}, nil
	}
	return DecodeValue[PartitionCounter](stored)
}

// EncodePosition is canonical, because commits compare stored values.
func EncodePosition(position clusterview.Position) string {
	return EncodeBytes(fmt.Appendf(nil, "[%d,%d]", position.Offset, position.Checksum))
}

// DecodePosition is the inverse of EncodePosition.
func DecodePosition(stored *mvccpb.KeyValue) (clusterview.Position, error) {
	fields, err := DecodeValue[[2]uint64](stored)
	return clusterview.Position{Offset: fields[0], Checksum: fields[1]}, err
}
