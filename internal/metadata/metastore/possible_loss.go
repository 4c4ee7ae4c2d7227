package metastore

import (
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// RecordPossibleLoss adds a [Loss] that is only reported. Unlike RecordLoss it keeps the confirmed position, which may still exist.
func (c PartitionStore) RecordPossibleLoss(ctx context.Context, partition uint32, isClaims bool, lossTime time.Time) error {
	_, err := c.updateKeys(ctx, []string{lossesKey}, func(current readSet) ([]clientv3.Op, error) {
		putLosses, err := current.planLosses([]Loss{{Partition: partition, IsClaims: isClaims, Time: lossTime}})
		return []clientv3.Op{putLosses}, err
	})
	return err
}
