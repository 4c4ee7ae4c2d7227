package metastore

import (
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
)

// RecordPossibleLoss adds a [clusterview.Loss] that is only reported. Unlike RecordLoss it keeps the confirmed position, which may still exist.
func (c PartitionStore) RecordPossibleLoss(ctx context.Context, partition uint32, isClaims bool, lossTime time.Time) error {
	_, err := c.etcd.UpdateKeys(ctx, []string{schema.LossesKey}, func(current etcdclient.ReadSet) ([]clientv3.Op, error) {
		putLosses, err := schema.BuildLossesPut(current[schema.LossesKey], []clusterview.Loss{{Partition: partition, IsClaims: isClaims, Time: lossTime}})
		return []clientv3.Op{putLosses}, err
	})
	return err
}
