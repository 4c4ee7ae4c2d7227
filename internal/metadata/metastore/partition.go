package metastore

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"math"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/tenant"
)

// CreatePartitions creates up to a thousand partitions in one transaction, with new IDs, epoch 1 and position zero, and
// returns them. After ErrUnavailable they may exist or appear later, all or none.
func (l *Leadership) CreatePartitions(ctx context.Context, partitions ...clusterview.Partition) ([]clusterview.Partition, error) {
	if len(partitions) == 0 {
		return nil, nil
	}
	var created []clusterview.Partition
	var planned schema.PartitionCounter
	var existingRevision int64
	token := rand.Text()
	l.creationMutex.Lock()
	defer l.creationMutex.Unlock()
	revision, err := l.updateKeys(ctx, []string{schema.NextPartitionKey}, func(current etcdclient.ReadSet) ([]clientv3.Op, error) {
		counter, err := schema.DecodePartitionCounter(current[schema.NextPartitionKey])
		if err != nil || counter.Token == token {
			existingRevision = current[schema.NextPartitionKey].GetModRevision()
			return nil, err
		}
		if uint64(counter.NextID)+uint64(len(partitions)) > math.MaxUint32 {
			return nil, apierror.New(apierror.Invalid, "partition_ids_exhausted", "the next partition ID %d is at the limit", counter.NextID)
		}
		planned, created = schema.PartitionCounter{NextID: counter.NextID, Token: token}, nil
		var operations []clientv3.Op
		for _, partition := range partitions {
			partition.ID, partition.OwnerEpoch = planned.NextID, 1
			planned.NextID++
			created = append(created, partition)
			operations = append(operations, schema.BuildPartitionPuts(partition)...)
			operations = append(operations, clientv3.OpPut(schema.FormatPartitionKey(schema.PositionPrefix, partition.ID), schema.EncodePosition(clusterview.Position{})))
			if partition.Kind == clusterview.PartitionClaims {
				operations = append(operations, buildSortablePositionPut(confirmedClaimsPrefix, partition.ID, clusterview.Position{}))
			}
		}
		return append(operations, clientv3.OpPut(schema.NextPartitionKey, schema.EncodeValue(planned))), nil
	})
	if err != nil {
		return nil, fmt.Errorf("create %d partitions: %w", len(partitions), err)
	}
	for index := range created {
		created[index].Revision = cmp.Or(existingRevision, revision)
	}
	return created, nil
}

// UpdatePartitions stores the State, ReservedFor, Owner and OwnerLease of up to a thousand partitions in one
// transaction, and returns them as stored. It increments the epoch of each whose owner or owner lease changes. If one
// was changed or deleted since its Revision, and differs from the requested state, it returns ErrConflict.
func (l *Leadership) UpdatePartitions(ctx context.Context, partitions ...clusterview.Partition) ([]clusterview.Partition, error) {
	keys := make([]string, len(partitions))
	for index, partition := range partitions {
		keys[index] = schema.FormatPartitionKey(schema.PartitionPrefix, partition.ID)
	}
	updated := make([]clusterview.Partition, len(partitions))
	revision, err := l.updateKeys(ctx, keys, func(current etcdclient.ReadSet) (operations []clientv3.Op, err error) {
		for index, key := range keys {
			if updated[index], err = planPartitionUpdate(key, current[key], partitions[index]); err != nil {
				return nil, err
			}
			if updated[index].Revision == 0 {
				operations = append(operations, schema.BuildPartitionPuts(updated[index])...)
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
func planPartitionUpdate(key string, stored *mvccpb.KeyValue, requested clusterview.Partition) (clusterview.Partition, error) {
	if stored == nil {
		return clusterview.Partition{}, fmt.Errorf("%w: partition %d does not exist", metaapi.ErrConflict, requested.ID)
	}
	previous, err := schema.DecodePartition(stored)
	next := previous
	next.State, next.ReservedFor, next.Owner, next.OwnerLease = requested.State, requested.ReservedFor, requested.Owner, requested.OwnerLease
	if err != nil || next == previous {
		return previous, err
	}
	if next.Owner != previous.Owner || next.OwnerLease != previous.OwnerLease {
		next.OwnerEpoch++
	}
	next.Revision = 0
	return next, etcdclient.CheckRevision(key, stored, requested.Revision)
}

// DeletePartition deletes a partition and its position if it still has partition.Revision, and succeeds if it does not
// exist. The caller has checked that a commit covers its seal.
func (l *Leadership) DeletePartition(ctx context.Context, partition clusterview.Partition) error {
	key := schema.FormatPartitionKey(schema.PartitionPrefix, partition.ID)
	_, err := l.updateKeys(ctx, []string{key}, func(current etcdclient.ReadSet) ([]clientv3.Op, error) {
		if current[key] == nil {
			return nil, nil
		}
		return buildPartitionDeletes(partition.ID), etcdclient.CheckRevision(key, current[key], partition.Revision)
	})
	return err
}

func buildPartitionDeletes(id uint32) []clientv3.Op {
	return []clientv3.Op{
		clientv3.OpDelete(schema.FormatPartitionKey(schema.PartitionPrefix, id)),
		clientv3.OpDelete(schema.FormatPartitionKey(schema.OwnerEpochPrefix, id)),
		clientv3.OpDelete(schema.FormatPartitionKey(schema.PositionPrefix, id)),
		clientv3.OpDelete(schema.FormatPartitionKey(confirmedClaimsPrefix, id)),
		clientv3.OpDelete(schema.FormatPartitionKey(claimedPositionPrefix, id)),
		clientv3.OpDelete(schema.FormatPartitionKey(partitionTenantsPrefix, id)),
		clientv3.OpDelete(formatLogGenerationPrefix(id), clientv3.WithPrefix()),
	}
}

// ReservePartition reserves an active overflow partition for owner. Any node may call it. It returns ErrConflict if the
// partition is reserved for another tenant or is not in the pool.
func (c PartitionStore) ReservePartition(ctx context.Context, id uint32, owner tenant.Ref) error {
	key := schema.FormatPartitionKey(schema.PartitionPrefix, id)
	_, err := c.etcd.UpdateKeys(ctx, []string{key}, func(current etcdclient.ReadSet) ([]clientv3.Op, error) {
		if current[key] == nil {
			return nil, fmt.Errorf("%w: partition %d does not exist", metaapi.ErrConflict, id)
		}
		partition, err := schema.DecodePartition(current[key])
		if err != nil {
			return nil, err
		}
		if partition.Kind != clusterview.PartitionOverflow || partition.State != clusterview.PartitionActive || !partition.ReservedFor.IsZero() && partition.ReservedFor != owner {
			return nil, fmt.Errorf("%w: partition %d is %s, %s and reserved for %q", metaapi.ErrConflict, id, partition.Kind, partition.State, partition.ReservedFor.ID)
		}
		partition.ReservedFor = owner
		return current.PlanPut(key, schema.EncodePartition(partition)), nil
	})
	return err
}

// ReleasePartition returns an overflow partition to the pool if it is reserved for owner. Any node may call it.
func (c PartitionStore) ReleasePartition(ctx context.Context, id uint32, owner tenant.Ref) error {
	key := schema.FormatPartitionKey(schema.PartitionPrefix, id)
	_, err := c.etcd.UpdateKeys(ctx, []string{key}, func(current etcdclient.ReadSet) ([]clientv3.Op, error) {
		if current[key] == nil {
			return nil, nil
		}
		partition, err := schema.DecodePartition(current[key])
		if err != nil || partition.ReservedFor != owner {
			return nil, err
		}
		partition.ReservedFor = tenant.Ref{}
		return current.PlanPut(key, schema.EncodePartition(partition)), nil
	})
	return err
}
