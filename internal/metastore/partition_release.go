package metastore

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/tenant"
)

// ReleasePartition returns an overflow partition to the pool if it is reserved for owner, and otherwise does nothing. Any
// node may call it.
func (c *Client) ReleasePartition(ctx context.Context, id uint32, owner tenant.Ref) error {
	key := formatPartitionKey(partitionPrefix, id)
	_, err := c.update(ctx, []string{key}, func(current snapshot) ([]clientv3.Op, error) {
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
