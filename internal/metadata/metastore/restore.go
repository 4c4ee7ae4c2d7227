package metastore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/tenant"
)

// RestoreRevisionBump is added to the revision of a restored backup. It exceeds two years of 1,000 writes per second, so
// snapshots, incarnations and upload leases that were issued after the backup are not issued again.
const RestoreRevisionBump = 1 << 36

// TrimTimeout bounds each operation on the queue that cannot be undone, together with the sync of the change log that allows it. A restore
// without the whole log waits that long for those of the lost store.
const TrimTimeout = 10 * time.Second

// Restore describes a restore that is not finished.
type Restore struct {
	// Revision is the last revision of the lost store that the restored one has.
	Revision int64 `json:"revision"`
	// HasWholeLog is true if the change log was applied up to where it ended when the file was made, and no loss was accepted since.
	HasWholeLog bool `json:"whole_log,omitempty"`
	// HadWholeLog is true if an accepted loss has cleared HasWholeLog.
	HadWholeLog bool `json:"had_whole_log,omitempty"`
	// LogID names the change log of the lost store, if it had one.
	LogID       string      `json:"log_id,omitempty"`
	LogLocation LogLocation `json:"log_location,omitzero"`
	// NextPartitionID is the first ID that the restored file had not issued.
	NextPartitionID uint32 `json:"next_partition_id,omitempty"`
}

// IsPartitionSkipped reports whether only a lost store can have issued id. An unfinished restore creates no partition.
func (r *Restore) IsPartitionSkipped(id uint32) bool {
	return r.NextPartitionID != 0 && id >= r.NextPartitionID
}

const (
	restoreSuspensionReason     = "suspended by a restore"
	lostCommitsSuspensionReason = "suspended by a restore that lost commits"
	// earlierRestoreSuspensionReason replaces the reason that a finished restore has left, so that the next one does not end it.
	earlierRestoreSuspensionReason = "suspended by an earlier restore"
)

// isRestoreSuspension reports whether a restore has stored value under gcSuspendedKey.
func isRestoreSuspension(value string) bool {
	return value == encodeValue(restoreSuspensionReason) || value == encodeValue(lostCommitsSuspensionReason) || value == encodeValue(earlierRestoreSuspensionReason)
}

var errRestoreFinished = fmt.Errorf("%w: the restore is already finished", ErrConflict)

// AssignRestoreLogID gives the unfinished restore the random ID of its change log, unless it has one, and returns that ID.
func (c RecoveryStore) AssignRestoreLogID(ctx context.Context) (logID string, err error) {
	_, err = c.updateKeys(ctx, []string{restoreKey, changeLogKey}, func(current readSet) ([]clientv3.Op, error) {
		if current[restoreKey] == nil {
			return nil, errRestoreFinished
		}
		restore, restoreErr := decodeValue[Restore](current[restoreKey])
		state, stateErr := decodeValue[LogState](current[changeLogKey])
		if logID = state.ID; logID == "" || logID == restore.LogID {
			logID = rand.Text()
		}
		return current.planPut(changeLogKey, encodeValue(LogState{ID: logID})), errors.Join(restoreErr, stateErr)
	})
	return logID, err
}

// DeleteRestoredEntries deletes the entries of objects that no longer exist, while the restore is unfinished.
func (c RecoveryStore) DeleteRestoredEntries(ctx context.Context, objects []ReplacedObject) error {
	for chunk := range slices.Chunk(objects, MaxTransactionOperations/2) {
		if _, err := c.updateKeys(ctx, []string{restoreKey, entrySwapKey}, func(current readSet) ([]clientv3.Op, error) {
			if current[restoreKey] == nil {
				return nil, errRestoreFinished
			}
			return buildSwapOps(&Swap{BaseRevision: current[entrySwapKey].GetModRevision(), Delete: chunk})
		}); err != nil {
			return err
		}
	}
	return nil
}

// AcceptRestoreLoss records that the unfinished restore is not lossless.
// It adds the adopted partitions, which the queue has, as draining.
func (c RecoveryStore) AcceptRestoreLoss(ctx context.Context, hasLostCommits bool, losses []Loss, adopted []Partition) error {
	_, err := c.updateKeys(ctx, []string{restoreKey, lossesKey}, func(current readSet) ([]clientv3.Op, error) {
		if current[restoreKey] == nil {
			return nil, errRestoreFinished
		}
		restore, decodeErr := decodeValue[Restore](current[restoreKey])
		restore.HasWholeLog, restore.HadWholeLog = false, restore.HasWholeLog || restore.HadWholeLog
		putLosses, err := current.planLosses(losses)
		operations := []clientv3.Op{putLosses, clientv3.OpPut(restoreKey, encodeValue(restore))}
		if hasLostCommits {
			operations = append(operations, clientv3.OpPut(gcSuspendedKey, encodeValue(lostCommitsSuspensionReason)))
		}
		return operations, errors.Join(decodeErr, err)
	})
	for index := 0; err == nil && index < len(adopted); index++ {
		err = c.adoptPartition(ctx, adopted[index])
	}
	return err
}

func (c *connection) adoptPartition(ctx context.Context, partition Partition) error {
	key := formatPartitionKey(positionPrefix, partition.ID)
	partition.State, partition.Epoch = PartitionDraining, 1
	_, err := c.updateKeys(ctx, []string{key}, func(current readSet) ([]clientv3.Op, error) {
		if current[key] != nil {
			return nil, nil
		}
		return append(buildPartitionPuts(partition), clientv3.OpPut(key, encodePosition(Position{}))), nil
	})
	return err
}

// RecoverTenant recreates, with default limits and no keys, a tenant that was created after the restored revision.
// Its retention is unknown, so it gets the longest. An earlier incarnation is deleted, as it was in the lost store.
// It does nothing if the tenant was recovered before.
func (c RecoveryStore) RecoverTenant(ctx context.Context, ref tenant.Ref) error {
	tenants := TenantStore(c)
	stored, err := tenants.GetTenant(ctx, ref.ID)
	if err == nil && stored.Incarnation < ref.Incarnation {
		if err := tenants.DeleteTenant(ctx, ref.ID); err != nil {
			return err
		}
	}
	key := tenantPrefix + ref.ID
	_, err = c.updateKeys(ctx, []string{key, restoreGapsKey}, func(current readSet) ([]clientv3.Op, error) {
		if current[key] == nil {
			gaps, err := decodeRestoreGaps(current[restoreGapsKey])
			if err != nil || slices.Contains(gaps.Recovered, ref.Incarnation) {
				return nil, err
			}
			gaps.Recovered = append(gaps.Recovered, ref.Incarnation)
			recovered := storedTenant{Limits: tenant.Limits{Retention: tenant.MaxRetention}.WithDefaults(), Incarnation: ref.Incarnation}
			return []clientv3.Op{clientv3.OpPut(key, encodeValue(recovered)), clientv3.OpPut(restoreGapsKey, encodeValue(gaps))}, nil
		}
		existing, err := decodeTenant(current[key])
		if err == nil && existing.Incarnation != ref.Incarnation {
			err = fmt.Errorf("%w: tenant %s has acknowledged events, but its ID now belongs to %s, which must be deleted first", ErrConflict, ref, existing.Ref())
		}
		return nil, err
	})
	return err
}

// FinishRestore lets the change log start again. If isLossless, it also ends a suspension of garbage collection by the restore.
// queueEnds holds the end offset of each data partition, for [EntryStore.FindCompleteSnapshot].
func (c RecoveryStore) FinishRestore(ctx context.Context, isLossless bool, queueEnds map[uint32]uint64) error {
	_, err := c.updateKeys(ctx, []string{restoreKey, gcSuspendedKey, restoreGapsKey, changeLogKey}, func(current readSet) (operations []clientv3.Op, err error) {
		if current[restoreKey] == nil {
			return nil, nil
		}
		restore, restoreErr := decodeValue[Restore](current[restoreKey])
		gaps, gapsErr := decodeRestoreGaps(current[restoreGapsKey])
		if err := errors.Join(restoreErr, gapsErr); err != nil {
			return nil, err
		}
		// This store has written changeLogKey, and has created no tenant yet.
		gaps.Ranges = append(gaps.Ranges, [2]uint64{uint64(restore.Revision), uint64(current[changeLogKey].GetModRevision())})
		operations = append(operations, clientv3.OpPut(restoreGapsKey, encodeValue(gaps)))
		switch reason := string(current[gcSuspendedKey].GetValue()); {
		case isLossless && reason == encodeValue(restoreSuspensionReason):
			operations = append(operations, clientv3.OpDelete(gcSuspendedKey))
		case !isLossless && reason == encodeValue(operatorSuspensionReason):
			operations = append(operations, clientv3.OpPut(gcSuspendedKey, encodeValue(restoreSuspensionReason)))
		}
		return append(operations, clientv3.OpDelete(restoreKey), clientv3.OpPut(restoreEndsKey, encodeValue(queueEnds))), nil
	})
	return err
}

// NoCompleteSnapshot is the result of [EntryStore.FindCompleteSnapshot] while there is none. It exceeds every snapshot.
const NoCompleteSnapshot = math.MaxInt64

// FindCompleteSnapshot returns a snapshot that has every record that was in the queue at the last restore, or 0 if there
// never was a restore. Earlier snapshots can lack events that the lost store had made visible.
func (c EntryStore) FindCompleteSnapshot(ctx context.Context) (int64, error) {
	return findCompleteSnapshot(ctx, c.scanPrefix)
}

// FindCompleteSnapshotStale is FindCompleteSnapshot at committed revisions that may be old. It needs no quorum.
func (c EntryStore) FindCompleteSnapshotStale(ctx context.Context) (int64, error) {
	return findCompleteSnapshot(ctx, c.scanPrefixStale)
}

func findCompleteSnapshot(ctx context.Context, scan func(context.Context, string, func([]*mvccpb.KeyValue) error) (int64, error)) (int64, error) {
	current := readSet{}
	for _, prefix := range []string{restoreKey, restoreEndsKey, positionPrefix, entryHeadKey} {
		if _, err := scan(ctx, prefix, func(results []*mvccpb.KeyValue) error {
			for _, stored := range results {
				current[string(stored.Key)] = stored
			}
			return nil
		}); err != nil || current[restoreKey] != nil {
			return NoCompleteSnapshot, err
		}
		if prefix == restoreEndsKey && current[restoreEndsKey] == nil {
			return 0, nil
		}
	}
	queueEnds, err := decodeValue[map[uint32]uint64](current[restoreEndsKey])
	if err != nil {
		return NoCompleteSnapshot, err
	}
	for partition, endOffset := range queueEnds {
		if stored := current[formatPartitionKey(positionPrefix, partition)]; stored != nil {
			if position, err := decodePosition(stored); err != nil || position.Offset < endOffset {
				return NoCompleteSnapshot, err
			}
		}
	}
	return current[entryHeadKey].GetModRevision(), nil
}
