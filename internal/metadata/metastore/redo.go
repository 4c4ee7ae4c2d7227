package metastore

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

// ReadStorageID returns the cluster's storage ID, which is empty until a controller has created one.
func (c PartitionStore) ReadStorageID(ctx context.Context) (string, error) {
	record, err := RecordStore(c).GetRecord(ctx, metaapi.StorageIDRecordName)
	return string(record.Value), err
}

// AppendIntent appends the [packmeta.Intent] of the commit to data, the items of its pack, and updates the pack's size. viewRevision
// must be read after the claim horizon, so that it follows each deletion that was confirmed before one of the records was sent.
func (c *Commit) AppendIntent(data []byte, storageID string, viewRevision int64, sequence uint64) []byte {
	intent := packmeta.Intent{StorageID: storageID, Revision: viewRevision, Sequence: sequence, Pack: c.Pack}
	for _, a := range c.Advances {
		intent.Advances = append(intent.Advances, packmeta.IntentAdvance{
			Partition: a.Partition, OwnerEpoch: a.OwnerEpoch, LogGeneration: a.LogGeneration, Previous: packmeta.IntentPosition(a.Previous), Next: packmeta.IntentPosition(a.Next),
		})
	}
	return intent.AppendTo(data)
}

// RedoCommit applies the commit of intent during an unfinished restore, and records losses with it. It returns ErrConflict unless each
// of its partitions has the position in committed.
func (c PartitionStore) RedoCommit(ctx context.Context, intent packmeta.Intent, committed map[uint32]clusterview.Position, losses []clusterview.Loss) error {
	keys := []string{schema.RestoreKey, schema.LossesKey}
	for _, advance := range intent.Advances {
		keys = append(keys, schema.FormatPartitionKey(schema.PositionPrefix, advance.Partition))
	}
	_, err := c.etcd.UpdateKeys(ctx, keys, func(current etcdclient.ReadSet) ([]clientv3.Op, error) {
		writes, err := schema.BuildPackPuts(intent.Pack)
		for _, advance := range intent.Advances {
			key := schema.FormatPartitionKey(schema.PositionPrefix, advance.Partition)
			if current[schema.RestoreKey] == nil || string(current[key].GetValue()) != schema.EncodePosition(committed[advance.Partition]) {
				return nil, fmt.Errorf("%w: the restore is finished, or partition %d has another commit; stop the writers and repeat the command", metaapi.ErrConflict, advance.Partition)
			}
			writes = append(writes, clientv3.OpPut(key, schema.EncodePosition(clusterview.Position(advance.Next))),
				clientv3.OpPut(formatLogGenerationKey(advance.Partition, advance.LogGeneration), schema.EncodeBytes(nil)))
		}
		if err != nil || len(losses) == 0 {
			return writes, err
		}
		putLosses, err := schema.BuildLossesPut(current[schema.LossesKey], losses)
		return append(writes, putLosses), err
	})
	return err
}
