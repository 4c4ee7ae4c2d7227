package metastore

import (
	"context"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
)

// GetPositions returns the committed positions of up to [metaapi.MaxTransactionOperations] partitions at one linearizable
// revision. A partition that does not exist is omitted.
func (c PartitionStore) GetPositions(ctx context.Context, ids ...uint32) (map[uint32]clusterview.Position, error) {
	reads := make([]clientv3.Op, len(ids))
	for index, id := range ids {
		reads[index] = clientv3.OpGet(schema.FormatPartitionKey(schema.PositionPrefix, id))
	}
	response, err := c.etcd.RunTransaction(ctx, nil, reads, nil)
	if err != nil {
		return nil, err
	}
	positions := make(map[uint32]clusterview.Position, len(ids))
	for index, id := range ids {
		if stored := etcdclient.GetFirstResult(response, index); stored != nil {
			if positions[id], err = schema.DecodePosition(stored); err != nil {
				return nil, err
			}
		}
	}
	return positions, nil
}

// ListPositions returns the committed position of every partition, and the linearizable revision that it read.
func (c PartitionStore) ListPositions(ctx context.Context) (map[uint32]clusterview.Position, int64, error) {
	response, err := c.etcd.ReadKeys(ctx, schema.PositionPrefix, clientv3.WithPrefix())
	if err != nil {
		return nil, 0, err
	}
	positions := make(map[uint32]clusterview.Position, len(response.Kvs))
	for _, stored := range response.Kvs {
		id, err := schema.ParsePartitionKey(schema.PositionPrefix, stored)
		if err == nil {
			positions[id], err = schema.DecodePosition(stored)
		}
		if err != nil {
			return nil, 0, err
		}
	}
	return positions, response.Header.Revision, nil
}

// HaltIfTrimmedPastCommit halts the store if the partition is not committed up to trimmedOffset, which the queue reported before the call.
func (c PartitionStore) HaltIfTrimmedPastCommit(ctx context.Context, partition uint32, trimmedOffset uint64) error {
	key := schema.FormatPartitionKey(schema.PositionPrefix, partition)
	evidence := fmt.Sprintf("queue partition %d is trimmed up to offset %d, but the store has no commit of those records", partition, trimmedOffset)
	return c.etcd.HaltStore(ctx, evidence, key, func(stored *mvccpb.KeyValue) (bool, error) {
		if stored == nil {
			return false, nil
		}
		committed, err := schema.DecodePosition(stored)
		return committed.Offset < trimmedOffset, err
	})
}
