package metastore

import (
	"context"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
)

// DiscardRestoredPartition gives up a partition of an unfinished restore whose members no longer have it, and records that loss. A data
// partition is deleted. A claims partition keeps its shard's number in use, so it is abandoned, with nothing to copy.
func (c PartitionStore) DiscardRestoredPartition(ctx context.Context, discarded clusterview.Partition, now time.Time) error {
	id := discarded.ID
	key, positionKey := schema.FormatPartitionKey(schema.PartitionPrefix, id), schema.FormatPartitionKey(schema.PositionPrefix, id)
	keys := []string{key, positionKey, schema.LossesKey, schema.RestoreKey, formatClaimFenceKey(discarded.ClaimShard)}
	_, err := c.etcd.UpdateKeys(ctx, keys, func(current etcdclient.ReadSet) ([]clientv3.Op, error) {
		if current[schema.RestoreKey] == nil {
			return nil, fmt.Errorf("%w: the restore is finished", metaapi.ErrConflict)
		}
		if current[key] == nil {
			return nil, nil
		}
		partition, err := schema.DecodePartition(current[key])
		if err != nil {
			return nil, err
		}
		committed, err := schema.DecodePosition(current[positionKey])
		if err != nil {
			return nil, err
		}
		loss := clusterview.Loss{Partition: id, StartOffset: committed.Offset, EndOffset: clusterview.UnboundedOffset, IsSkipped: true, Time: now}
		writes := buildPartitionDeletes(id)
		if partition.Kind == clusterview.PartitionClaims {
			partition.State, loss = clusterview.PartitionDraining, clusterview.Loss{Partition: id, IsClaims: true, Time: now}
			// Without the fence, a deduplicator that still has its claims would confirm them again.
			if writes, err = planClaimFence(current, partition); err != nil {
				return nil, err
			}
			writes = append(append(writes, schema.BuildPartitionPuts(partition)...), buildSortablePositionPut(confirmedClaimsPrefix, id, clusterview.Position{}))
		}
		putLosses, err := schema.BuildLossesPut(current[schema.LossesKey], []clusterview.Loss{loss})
		return append(writes, putLosses), err
	})
	return err
}
