package metastore

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
)

const partitionTenantsPrefix = schema.RootPrefix + "partition-tenants/"

// GetPartitionTenants returns nil unless PutPartitionTenants has stored a value for the partition.
func (c PartitionStore) GetPartitionTenants(ctx context.Context, partition uint32) (*clusterview.PartitionTenants, error) {
	response, err := c.etcd.RunTransaction(ctx, nil, []clientv3.Op{clientv3.OpGet(schema.FormatPartitionKey(partitionTenantsPrefix, partition))}, nil)
	if err != nil || etcdclient.GetFirstResult(response, 0) == nil {
		return nil, err
	}
	tenants, err := schema.DecodeValue[clusterview.PartitionTenants](etcdclient.GetFirstResult(response, 0))
	return &tenants, err
}

// PutPartitionTenants stores tenants until the partition is deleted, unless it has a value. Any node may call it.
// REQUIRES: no gateway acknowledges another record of the partition.
func (c PartitionStore) PutPartitionTenants(ctx context.Context, partition uint32, tenants clusterview.PartitionTenants) error {
	key := schema.FormatPartitionKey(partitionTenantsPrefix, partition)
	_, err := c.etcd.RunTransaction(ctx, []clientv3.Cmp{
		clientv3.Compare(clientv3.CreateRevision(schema.FormatPartitionKey(schema.PartitionPrefix, partition)), ">", 0),
		clientv3.Compare(clientv3.CreateRevision(key), "=", 0),
	}, []clientv3.Op{clientv3.OpPut(key, schema.EncodeValue(tenants))}, nil)
	return err
}

// GetClaimedOffset returns the offset after the last record of a data partition that a writer may have claimed.
func (c PartitionStore) GetClaimedOffset(ctx context.Context, partition uint32) (uint64, error) {
	ranges, err := c.ListClaimedRanges(ctx, partition)
	if err != nil {
		return 0, err
	}
	if len(ranges) == 0 {
		return 0, metaapi.NewNotFoundError("partition", fmt.Sprint(partition))
	}
	return ranges[0].Claimed.Offset, nil
}
