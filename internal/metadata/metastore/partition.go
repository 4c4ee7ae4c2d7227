package metastore

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"math"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/tenant"
)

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

// firstPartitionID leaves 0 to mean no partition.
const firstPartitionID = 1

// Partition describes one queue partition.
//
// Invariants: an ID is never reused; Members never change; Epoch increases whenever Owner or OwnerLease changes.
type Partition struct {
	ID      uint32         `json:"id"`
	Members [3]string      `json:"members"`
	Kind    PartitionKind  `json:"kind"`
	State   PartitionState `json:"state"`
	// ClaimShard is the deduplication shard of a claims partition.
	ClaimShard int `json:"claim_shard,omitempty"`
	// ReservedFor is the tenant of an overflow partition, or zero while it is in the pool.
	ReservedFor tenant.Ref `json:"reserved_for,omitzero"`
	// Owner is the name of the writer that consumes the partition, and OwnerLease its lease when it was assigned.
	Owner      string  `json:"owner,omitempty"`
	OwnerLease LeaseID `json:"owner_lease,omitempty"`
	// Epoch fences commits. The metastore maintains it.
	Epoch uint64 `json:"epoch"`
	// Revision is the revision of the last change. Updates compare it.
	Revision int64 `json:"revision,omitempty"`
}

func encodePartition(partition Partition) string {
	partition.Revision = 0
	return encodeValue(partition)
}

func decodePartition(stored *mvccpb.KeyValue) (Partition, error) {
	partition, err := decodeValue[Partition](stored)
	partition.Revision = stored.ModRevision
	return partition, err
}

// buildPartitionPuts stores the epoch a second time under a key of its own. A commit compares that key, so that a change
// of state or reservation does not fail it.
func buildPartitionPuts(partition Partition) []clientv3.Op {
	return []clientv3.Op{
		clientv3.OpPut(formatPartitionKey(partitionPrefix, partition.ID), encodePartition(partition)),
		clientv3.OpPut(formatPartitionKey(epochPrefix, partition.ID), encodeValue(partition.Epoch)),
	}
}

// CreatePartitions creates up to a thousand partitions in one transaction, with new IDs, epoch 1 and position zero, and
// returns them. After ErrUnavailable they may exist or appear later, all or none.
func (l *Leadership) CreatePartitions(ctx context.Context, partitions ...Partition) ([]Partition, error) {
	if len(partitions) == 0 {
		return nil, nil
	}
	var created []Partition
	var planned partitionCounter
	var existingRevision int64
	token := rand.Text()
	l.creationMutex.Lock()
	defer l.creationMutex.Unlock()
	revision, err := l.updateKeys(ctx, []string{nextPartitionKey}, func(current readSet) ([]clientv3.Op, error) {
		counter, err := decodePartitionCounter(current[nextPartitionKey])
		if err != nil || counter.Token == token {
			existingRevision = current[nextPartitionKey].GetModRevision()
			return nil, err
		}
		if uint64(counter.NextID)+uint64(len(partitions)) > math.MaxUint32 {
			return nil, apierror.New(apierror.Invalid, "partition_ids_exhausted", "the next partition ID %d is at the limit", counter.NextID)
		}
		planned, created = partitionCounter{NextID: counter.NextID, Token: token}, nil
		var operations []clientv3.Op
		for _, partition := range partitions {
			partition.ID, partition.Epoch = planned.NextID, 1
			planned.NextID++
			created = append(created, partition)
			operations = append(operations, buildPartitionPuts(partition)...)
			operations = append(operations, clientv3.OpPut(formatPartitionKey(positionPrefix, partition.ID), encodePosition(Position{})))
			if partition.Kind == PartitionClaims {
				operations = append(operations, buildSortablePositionPut(confirmedClaimsPrefix, partition.ID, Position{}))
			}
		}
		return append(operations, clientv3.OpPut(nextPartitionKey, encodeValue(planned))), nil
	})
	if err != nil {
		return nil, fmt.Errorf("create %d partitions: %w", len(partitions), err)
	}
	for index := range created {
		created[index].Revision = cmp.Or(existingRevision, revision)
	}
	return created, nil
}

// partitionCounter is the value of nextPartitionKey.
type partitionCounter struct {
	NextID uint32 `json:"next_id"`
	// Token identifies the call that last advanced the counter.
	Token string `json:"token,omitempty"`
}

func decodePartitionCounter(stored *mvccpb.KeyValue) (partitionCounter, error) {
	if stored == nil {
		return partitionCounter{NextID: firstPartitionID}, nil
	}
	return decodeValue[partitionCounter](stored)
}

// UpdatePartitions stores the State, ReservedFor, Owner and OwnerLease of up to a thousand partitions in one
// transaction, and returns them as stored. It increments the epoch of each whose owner or owner lease changes. If one
// was changed or deleted since its Revision, and differs from the requested state, it returns ErrConflict.
func (l *Leadership) UpdatePartitions(ctx context.Context, partitions ...Partition) ([]Partition, error) {
	keys := make([]string, len(partitions))
	for index, partition := range partitions {
		keys[index] = formatPartitionKey(partitionPrefix, partition.ID)
	}
	updated := make([]Partition, len(partitions))
	revision, err := l.updateKeys(ctx, keys, func(current readSet) (operations []clientv3.Op, err error) {
		for index, key := range keys {
			if updated[index], err = planPartitionUpdate(key, current[key], partitions[index]); err != nil {
				return nil, err
			}
			if updated[index].Revision == 0 {
				operations = append(operations, buildPartitionPuts(updated[index])...)
			}
		}
		return operations, nil
	})
	if err != nil {
		return nil, fmt.Errorf("update %d partitions: %w", len(partitions), err)
	}
	for index := range updated {
		updated[index].Revision = cmp.Or(updated[index].Revision, revision)
	}
	return updated, nil
}

// planPartitionUpdate returns stored with the mutable fields of requested. Its Revision is 0 if it must be written.
func planPartitionUpdate(key string, stored *mvccpb.KeyValue, requested Partition) (Partition, error) {
	if stored == nil {
		return Partition{}, fmt.Errorf("%w: partition %d does not exist", ErrConflict, requested.ID)
	}
	previous, err := decodePartition(stored)
	next := previous
	next.State, next.ReservedFor, next.Owner, next.OwnerLease = requested.State, requested.ReservedFor, requested.Owner, requested.OwnerLease
	if err != nil || next == previous {
		return previous, err
	}
	if next.Owner != previous.Owner || next.OwnerLease != previous.OwnerLease {
		next.Epoch++
	}
	next.Revision = 0
	return next, checkRevision(key, stored, requested.Revision)
}

// DeletePartition deletes a partition and its position if it still has partition.Revision, and succeeds if it does not
// exist. The caller has checked that a commit covers its seal.
func (l *Leadership) DeletePartition(ctx context.Context, partition Partition) error {
	key := formatPartitionKey(partitionPrefix, partition.ID)
	_, err := l.updateKeys(ctx, []string{key}, func(current readSet) ([]clientv3.Op, error) {
		if current[key] == nil {
			return nil, nil
		}
		return []clientv3.Op{
			clientv3.OpDelete(key),
			clientv3.OpDelete(formatPartitionKey(epochPrefix, partition.ID)),
			clientv3.OpDelete(formatPartitionKey(positionPrefix, partition.ID)),
			clientv3.OpDelete(formatPartitionKey(confirmedClaimsPrefix, partition.ID)),
			clientv3.OpDelete(formatPartitionKey(claimedPositionPrefix, partition.ID)),
			clientv3.OpDelete(formatGenerationPrefix(partition.ID), clientv3.WithPrefix()),
		}, checkRevision(key, current[key], partition.Revision)
	})
	return err
}

// ReservePartition reserves an active overflow partition for owner. Any node may call it. It returns ErrConflict if the
// partition is reserved for another tenant or is not in the pool.
func (c PartitionStore) ReservePartition(ctx context.Context, id uint32, owner tenant.Ref) error {
	key := formatPartitionKey(partitionPrefix, id)
	_, err := c.updateKeys(ctx, []string{key}, func(current readSet) ([]clientv3.Op, error) {
		if current[key] == nil {
			return nil, fmt.Errorf("%w: partition %d does not exist", ErrConflict, id)
		}
		partition, err := decodePartition(current[key])
		if err != nil {
			return nil, err
		}
		if partition.Kind != PartitionOverflow || partition.State != PartitionActive || !partition.ReservedFor.IsZero() && partition.ReservedFor != owner {
			return nil, fmt.Errorf("%w: partition %d is %s, %s and reserved for %q", ErrConflict, id, partition.Kind, partition.State, partition.ReservedFor.ID)
		}
		partition.ReservedFor = owner
		return current.planPut(key, encodePartition(partition)), nil
	})
	return err
}

// ReleasePartition returns an overflow partition to the pool if it is reserved for owner. Any node may call it.
func (c PartitionStore) ReleasePartition(ctx context.Context, id uint32, owner tenant.Ref) error {
	key := formatPartitionKey(partitionPrefix, id)
	_, err := c.updateKeys(ctx, []string{key}, func(current readSet) ([]clientv3.Op, error) {
		if current[key] == nil {
			return nil, nil
		}
		partition, err := decodePartition(current[key])
		if err != nil || partition.ReservedFor != owner {
			return nil, err
		}
		partition.ReservedFor = tenant.Ref{}
		return current.planPut(key, encodePartition(partition)), nil
	})
	return err
}
