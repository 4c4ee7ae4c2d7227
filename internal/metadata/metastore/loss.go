package metastore

import (
	"context"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
)

// GetLossRevision returns the revision at which the last loss was recorded, or 0.
func (c PartitionStore) GetLossRevision(ctx context.Context) (int64, error) {
	return c.etcd.GetModRevision(ctx, schema.LossesKey)
}

// RecordLoss adds loss. For a claims partition it also deletes the confirmed position, which no member has any longer.
func (c PartitionStore) RecordLoss(ctx context.Context, loss clusterview.Loss) error {
	_, err := c.etcd.UpdateKeys(ctx, []string{schema.LossesKey}, func(current etcdclient.ReadSet) ([]clientv3.Op, error) {
		putLosses, err := schema.BuildLossesPut(current[schema.LossesKey], []clusterview.Loss{loss})
		return []clientv3.Op{putLosses, clientv3.OpDelete(schema.FormatPartitionKey(confirmedClaimsPrefix, loss.Partition))}, err
	})
	return err
}

// AcknowledgeLosses sets IsAcknowledged in every recorded loss, and returns those that it changed. Their claims stay void.
// It fails during an unfinished restore, whose report must include them.
func (c PartitionStore) AcknowledgeLosses(ctx context.Context) (changed []clusterview.Loss, _ error) {
	_, err := c.etcd.UpdateKeys(ctx, []string{schema.LossesKey, schema.RestoreKey}, func(current etcdclient.ReadSet) ([]clientv3.Op, error) {
		if current[schema.RestoreKey] != nil {
			return nil, metaapi.ErrRestoreUnfinished
		}
		losses, err := schema.DecodeLosses(current[schema.LossesKey])
		changed = slices.DeleteFunc(slices.Clone(losses), func(loss clusterview.Loss) bool { return loss.IsAcknowledged })
		if len(changed) == 0 {
			return nil, err
		}
		for index := range losses {
			losses[index].IsAcknowledged = true
		}
		return []clientv3.Op{clientv3.OpPut(schema.LossesKey, schema.EncodeValue(losses))}, err
	})
	if err != nil {
		return nil, err
	}
	return changed, nil
}

// Reset replaces a committed position that the queue does not continue.
type Reset struct {
	Partition      uint32
	Previous, Next clusterview.Position
	Losses         []clusterview.Loss
}

// ResetPartition applies reset, fences the partition's writer and starts to drain the partition, in one transaction. It returns
// ErrConflict if the partition is deleted or its position is not reset.Previous.
func (c PartitionStore) ResetPartition(ctx context.Context, reset Reset) error {
	partitionKey, positionKey := schema.FormatPartitionKey(schema.PartitionPrefix, reset.Partition), schema.FormatPartitionKey(schema.PositionPrefix, reset.Partition)
	_, err := c.etcd.UpdateKeys(ctx, []string{partitionKey, positionKey, schema.LossesKey}, func(current etcdclient.ReadSet) ([]clientv3.Op, error) {
		if string(current[positionKey].GetValue()) != schema.EncodePosition(reset.Previous) {
			return nil, fmt.Errorf("%w: partition %d is no longer committed up to offset %d", metaapi.ErrConflict, reset.Partition, reset.Previous.Offset)
		}
		partition, err := schema.DecodePartition(current[partitionKey])
		if err != nil {
			return nil, err
		}
		partition.State, partition.OwnerEpoch = clusterview.PartitionDraining, partition.OwnerEpoch+1
		putLosses, err := schema.BuildLossesPut(current[schema.LossesKey], reset.Losses)
		writes := append(schema.BuildPartitionPuts(partition), clientv3.OpPut(positionKey, schema.EncodePosition(reset.Next)), putLosses)
		if slices.ContainsFunc(reset.Losses, func(loss clusterview.Loss) bool { return loss.EndOffset == clusterview.UnboundedOffset }) {
			writes = append(writes, clientv3.OpDelete(schema.FormatPartitionKey(claimedPositionPrefix, reset.Partition)))
		}
		return writes, err
	})
	return err
}

func formatLogGenerationPrefix(partition uint32) string {
	return schema.FormatPartitionKey(schema.LogGenerationPrefix, partition) + "/"
}

func formatLogGenerationKey(partition uint32, logGeneration uint64) string {
	return fmt.Sprint(formatLogGenerationPrefix(partition), logGeneration)
}

// HasCommittedLogGeneration reports whether any record of a generation of the partition was committed.
func (c PartitionStore) HasCommittedLogGeneration(ctx context.Context, partition uint32, logGeneration uint64) (bool, error) {
	response, err := c.etcd.ReadKeys(ctx, formatLogGenerationKey(partition, logGeneration))
	return err == nil && len(response.Kvs) > 0, err
}
