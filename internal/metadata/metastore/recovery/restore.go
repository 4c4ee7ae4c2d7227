package recovery

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

// TrimTimeout bounds each operation on the queue that cannot be undone, together with the sync of the change log that allows it. A restore
// without the whole log waits that long for those of the lost store.
const TrimTimeout = 10 * time.Second

var errRestoreFinished = fmt.Errorf("%w: the restore is already finished", metaapi.ErrConflict)

// AssignRestoreLogID gives the unfinished restore the random ID of its change log, unless it has one, and returns that ID.
func (c Store) AssignRestoreLogID(ctx context.Context) (logID string, err error) {
	_, err = c.etcd.UpdateKeys(ctx, []string{schema.RestoreKey, schema.ChangeLogKey}, func(current etcdclient.ReadSet) ([]clientv3.Op, error) {
		if current[schema.RestoreKey] == nil {
			return nil, errRestoreFinished
		}
		restore, restoreErr := schema.DecodeValue[clusterview.Restore](current[schema.RestoreKey])
		state, stateErr := schema.DecodeValue[LogState](current[schema.ChangeLogKey])
		if logID = state.ID; logID == "" || logID == restore.LogID {
			logID = rand.Text()
		}
		return current.PlanPut(schema.ChangeLogKey, schema.EncodeValue(LogState{ID: logID})), errors.Join(restoreErr, stateErr)
	})
	return logID, err
}

// DeleteRestoredEntries deletes the entries of objects that no longer exist, while the restore is unfinished.
func (c Store) DeleteRestoredEntries(ctx context.Context, objects []packmeta.ReplacedObject) error {
	for chunk := range slices.Chunk(objects, metaapi.MaxTransactionOperations/2) {
		if err := c.swapRestoredEntries(ctx, packmeta.Swap{Delete: chunk}); err != nil {
			return err
		}
	}
	return nil
}

// UnsealRestoredEntries replaces manifest by its entries during an unfinished restore. It does nothing if manifest has no entry any more.
func (c Store) UnsealRestoredEntries(ctx context.Context, manifest packmeta.Entry, entries []packmeta.Entry) error {
	swap := packmeta.Swap{Delete: []packmeta.ReplacedObject{manifest.ConvertToReplaced()}, Trim: map[string]packmeta.ItemSet{}, SoftDeleted: map[string]packmeta.ItemSet{}}
	for _, entry := range entries {
		if swap.Add = append(swap.Add, entry.Pack); entry.Removed != nil {
			swap.Trim[entry.Object], swap.SoftDeleted[entry.Object] = entry.Removed, entry.SoftDeleted
		}
	}
	return c.swapRestoredEntries(ctx, swap, schema.EntryPrefix+manifest.Object)
}

// AddRestoredDeletion adds the entry of a deletion during an unfinished restore, unless the entries have changed since snapshot.
func (c Store) AddRestoredDeletion(ctx context.Context, deletion *packmeta.Pack, snapshot int64) error {
	_, err := c.etcd.UpdateKeys(ctx, []string{schema.RestoreKey, schema.EntryHeadKey}, func(current etcdclient.ReadSet) ([]clientv3.Op, error) {
		if current[schema.RestoreKey] == nil {
			return nil, errRestoreFinished
		}
		if current[schema.EntryHeadKey].GetModRevision() > snapshot {
			return nil, fmt.Errorf("%w: the entries have changed since snapshot %d; stop the writers and the catalogs, and repeat the command", metaapi.ErrConflict, snapshot)
		}
		return schema.BuildSwapOps(&packmeta.Swap{Add: []*packmeta.Pack{deletion}})
	})
	return err
}

// swapRestoredEntries applies swap to the current entries, unless one of requiredKeys does not exist.
func (c Store) swapRestoredEntries(ctx context.Context, swap packmeta.Swap, requiredKeys ...string) error {
	_, err := c.etcd.UpdateKeys(ctx, append(requiredKeys, schema.RestoreKey, schema.EntrySwapKey), func(current etcdclient.ReadSet) ([]clientv3.Op, error) {
		if current[schema.RestoreKey] == nil {
			return nil, errRestoreFinished
		}
		if slices.ContainsFunc(requiredKeys, func(key string) bool { return current[key] == nil }) {
			return nil, nil
		}
		swap.BaseRevision = current[schema.EntrySwapKey].GetModRevision()
		return schema.BuildSwapOps(&swap)
	})
	return err
}

// AcceptRestoreLoss records that the unfinished restore is not lossless.
// It adds the adopted partitions, which the queue has, as draining.
func (c Store) AcceptRestoreLoss(ctx context.Context, hasLostCommits bool, losses []clusterview.Loss, adopted []clusterview.Partition) error {
	_, err := c.etcd.UpdateKeys(ctx, []string{schema.RestoreKey, schema.LossesKey}, func(current etcdclient.ReadSet) ([]clientv3.Op, error) {
		if current[schema.RestoreKey] == nil {
			return nil, errRestoreFinished
		}
		restore, decodeErr := schema.DecodeValue[clusterview.Restore](current[schema.RestoreKey])
		restore.HasWholeLog, restore.HadWholeLog = false, restore.HasWholeLog || restore.HadWholeLog
		putLosses, err := schema.BuildLossesPut(current[schema.LossesKey], losses)
		operations := []clientv3.Op{putLosses, clientv3.OpPut(schema.RestoreKey, schema.EncodeValue(restore))}
		if hasLostCommits {
			operations = append(operations, clientv3.OpPut(schema.GCSuspendedKey, schema.EncodeValue(schema.LostCommitsSuspensionReason)))
		}
		return operations, errors.Join(decodeErr, err)
	})
	for index := 0; err == nil && index < len(adopted); index++ {
		err = c.adoptPartition(ctx, adopted[index])
	}
	return err
}

func (c Store) adoptPartition(ctx context.Context, partition clusterview.Partition) error {
	key := schema.FormatPartitionKey(schema.PositionPrefix, partition.ID)
	partition.State, partition.OwnerEpoch = clusterview.PartitionDraining, 1
	_, err := c.etcd.UpdateKeys(ctx, []string{key}, func(current etcdclient.ReadSet) ([]clientv3.Op, error) {
		if current[key] != nil {
			return nil, nil
		}
		return append(schema.BuildPartitionPuts(partition), clientv3.OpPut(key, schema.EncodePosition(clusterview.Position{}))), nil
	})
	return err
}

// RestoreEnds bounds, by partition, the offsets of the records that the lost store may have made visible.
type RestoreEnds struct {
	// Queue has the end offset of each data partition.
	Queue map[uint32]uint64
	// Deferred also follows the deferred records in the restored entries, whose partitions may be deleted or have lost their records.
	Deferred packmeta.DeferredEnds
}

// FinishRestore lets the change log start again. If isLossless, it also ends a suspension of garbage collection by the restore.
// [metastore.EntryStore.FindCompleteSnapshot] reads ends.
func (c Store) FinishRestore(ctx context.Context, isLossless bool, ends RestoreEnds) error {
	_, err := c.etcd.UpdateKeys(ctx, []string{schema.RestoreKey, schema.GCSuspendedKey, schema.RestoreGapsKey, schema.ChangeLogKey}, func(current etcdclient.ReadSet) (operations []clientv3.Op, err error) {
		if current[schema.RestoreKey] == nil {
			return nil, nil
		}
		restore, restoreErr := schema.DecodeValue[clusterview.Restore](current[schema.RestoreKey])
		gaps, gapsErr := schema.DecodeRestoreGaps(current[schema.RestoreGapsKey])
		if err := errors.Join(restoreErr, gapsErr); err != nil {
			return nil, err
		}
		// This store has written schema.ChangeLogKey, and has created no tenant yet.
		gaps.Ranges = append(gaps.Ranges, [2]uint64{uint64(restore.Revision), uint64(current[schema.ChangeLogKey].GetModRevision())})
		operations = append(operations, clientv3.OpPut(schema.RestoreGapsKey, schema.EncodeValue(gaps)))
		switch reason := string(current[schema.GCSuspendedKey].GetValue()); {
		case isLossless && reason == schema.EncodeValue(schema.RestoreSuspensionReason):
			operations = append(operations, clientv3.OpDelete(schema.GCSuspendedKey))
		case !isLossless && reason == schema.EncodeValue(operatorSuspensionReason):
			operations = append(operations, clientv3.OpPut(schema.GCSuspendedKey, schema.EncodeValue(schema.RestoreSuspensionReason)))
		}
		return append(operations, clientv3.OpDelete(schema.RestoreKey), clientv3.OpPut(schema.RestoreEndsKey, schema.EncodeValue(ends.Queue)),
			clientv3.OpPut(schema.RestoreDeferredEndsKey, schema.EncodeValue(ends.Deferred))), nil
	})
	return err
}
