package metastore

import (
	"context"
	"errors"
	"fmt"
	"math"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/tenant"
)

// RestoreRevisionBump is added to the revision of a restored backup. It exceeds two years of 1,000 writes per second, so
// snapshots, incarnations and upload leases that were issued after the backup are not issued again.
const RestoreRevisionBump = 1 << 36

// restorePartitionIDGap is skipped by a restore, because partitions may have been created after the restored revision.
const restorePartitionIDGap = 1 << 20

// Restore describes a restore that is not finished.
type Restore struct {
	// Revision is the last revision of the lost store that the restored one has.
	Revision int64 `json:"revision"`
	// HasWholeLog is true if the whole change log was applied, so that no pack holds the only copy of a later commit.
	HasWholeLog bool `json:"whole_log,omitempty"`
}

// OfflineStore is one transaction on a database that no server has open. Ranges exclude their end.
type OfflineStore interface {
	// Get returns nil if the key does not exist.
	Get(key string) (*mvccpb.KeyValue, error)
	DeleteRange(start, end string)
	Put(key, value string)
}

// getOfflineValue returns fallback if the key does not exist.
func getOfflineValue[Value any](store OfflineStore, key string, fallback Value) (Value, error) {
	stored, err := store.Get(key)
	if err != nil || stored == nil {
		return fallback, err
	}
	return decodeValue[Value](stored)
}

// GetOfflineLogID returns the ID of the change log that continues a database, or "" if it has none.
func GetOfflineLogID(store OfflineStore) (string, error) {
	evidence, haltErr := getOfflineValue(store, haltedKey, "")
	state, err := getOfflineValue(store, changeLogKey, LogState{})
	switch {
	case evidence != "":
		return "", fmt.Errorf("the change log does not continue this database, which was rolled back: %s", evidence)
	case state.IsReplayed:
		return "", errors.New("the change log was already applied to this file")
	}
	return state.ID, errors.Join(haltErr, err)
}

// ApplyChanges writes the changes of one revision. Without any, it rewrites an unrelated key to consume the revision.
func ApplyChanges(store OfflineStore, changes []Change) {
	if len(changes) == 0 {
		store.Put(deletionMarkerKey, encodeBytes(nil))
	}
	for _, change := range changes {
		if change.IsDeleted {
			store.DeleteRange(change.Key, change.Key+"\x00")
		} else {
			store.Put(change.Key, change.Value)
		}
	}
}

// MarkLogReplayed records that the database has all of the log logID, which ends at revision.
func MarkLogReplayed(store OfflineStore, logID string, revision int64) {
	store.Put(changeLogKey, encodeValue(LogState{ID: logID, Revision: revision, IsReplayed: true}))
}

// PrepareRestoredKeys makes a database that had the given revision safe for processes that outlived the previous one. It
// ends their sessions and upload leases, skips partition IDs that may be in use, starts a new snapshot, and suspends
// garbage collection and the change log until [Client.FinishRestore].
func PrepareRestoredKeys(store OfflineStore, revision int64) error {
	counter, counterErr := getOfflineValue(store, nextPartitionKey, partitionCounter{NextID: firstPartitionID})
	state, stateErr := getOfflineValue(store, changeLogKey, LogState{})
	if err := errors.Join(counterErr, stateErr); err != nil {
		return err
	}
	for _, prefix := range []string{sessionPrefix, controllerKey, uploadLeasePrefix, uploadFencePrefix, fullKey, haltedKey} {
		store.DeleteRange(prefix, clientv3.GetPrefixRangeEnd(prefix))
	}
	if state.IsReplayed {
		revision = state.Revision
	} else {
		state.ID = "" // The old log may have revisions that this store will issue.
	}
	store.Put(changeLogKey, encodeValue(LogState{ID: state.ID}))
	store.Put(restoreKey, encodeValue(Restore{Revision: revision, HasWholeLog: state.IsReplayed}))
	store.Put(nextPartitionKey, encodeValue(partitionCounter{NextID: counter.NextID + restorePartitionIDGap}))
	store.Put(entryHeadKey, "")
	store.Put(entrySwapKey, "")
	suspension, err := store.Get(gcSuspendedKey)
	if suspension == nil {
		store.Put(gcSuspendedKey, encodeValue(restoreSuspensionReason))
	}
	return err
}

const restoreSuspensionReason = "suspended by a restore"

// RecoverTenant recreates, with default limits and no keys, a tenant that was created after the restored revision.
// An earlier incarnation is deleted, as it was in the lost store.
func (c *Client) RecoverTenant(ctx context.Context, ref tenant.Ref) error {
	stored, err := c.GetTenant(ctx, ref.ID)
	if err == nil && stored.Incarnation < ref.Incarnation {
		if err := c.DeleteTenant(ctx, ref.ID); err != nil {
			return err
		}
	}
	key := tenantPrefix + ref.ID
	_, err = c.update(ctx, []string{key}, func(current snapshot) ([]clientv3.Op, error) {
		if current[key] == nil {
			return current.planPut(key, encodeValue(storedTenant{Limits: tenant.Limits{}.WithDefaults(), Incarnation: ref.Incarnation})), nil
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
// queueEnds holds the end offset of each data partition, for [Client.FindCompleteSnapshot].
func (c *Client) FinishRestore(ctx context.Context, isLossless bool, queueEnds map[uint32]uint64) error {
	_, err := c.update(ctx, []string{restoreKey, gcSuspendedKey}, func(current snapshot) (operations []clientv3.Op, err error) {
		if current[restoreKey] == nil {
			return nil, nil
		}
		if isLossless && string(current[gcSuspendedKey].GetValue()) == encodeValue(restoreSuspensionReason) {
			operations = append(operations, clientv3.OpDelete(gcSuspendedKey))
		}
		return append(operations, clientv3.OpDelete(restoreKey), clientv3.OpPut(restoreEndsKey, encodeValue(queueEnds))), nil
	})
	return err
}

// NoCompleteSnapshot is the result of [Client.FindCompleteSnapshot] while there is none. It exceeds every snapshot.
const NoCompleteSnapshot = math.MaxInt64

// FindCompleteSnapshot returns a snapshot that has every record that was in the queue at the last restore, or 0 if there
// never was a restore. Earlier snapshots can lack events that the lost store had made visible.
func (c *Client) FindCompleteSnapshot(ctx context.Context) (int64, error) {
	response, err := c.runTransaction(ctx, nil, []clientv3.Op{clientv3.OpGet(restoreKey), clientv3.OpGet(restoreEndsKey)}, nil)
	if err != nil || getFirstResult(response, 0) != nil {
		return NoCompleteSnapshot, err
	}
	stored := getFirstResult(response, 1)
	if stored == nil {
		return 0, nil
	}
	queueEnds, decodeErr := decodeValue[map[uint32]uint64](stored)
	positions, _, err := c.ListPositions(ctx)
	if err := errors.Join(decodeErr, err); err != nil {
		return NoCompleteSnapshot, err
	}
	for partition, position := range positions {
		if position.Offset < queueEnds[partition] {
			return NoCompleteSnapshot, nil
		}
	}
	return c.ReadSnapshot(ctx)
}
