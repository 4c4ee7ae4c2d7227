package metastore

import (
	"errors"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// restorePartitionIDGap is skipped by a restore, because partitions may have been created after the restored revision.
const restorePartitionIDGap = 1 << 20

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
func MarkLogReplayed(store OfflineStore, logID string, location LogLocation, revision int64) {
	store.Put(changeLogKey, encodeValue(LogState{ID: logID, Revision: revision, IsReplayed: true, Location: location}))
}

// PrepareRestoredKeys makes a database that had the given revision safe for processes that outlived the previous one. It
// ends their sessions and upload leases, skips partition IDs that may be in use, starts a new snapshot, and suspends
// garbage collection and the change log until [RecoveryStore.FinishRestore].
func PrepareRestoredKeys(store OfflineStore, revision int64) error {
	counter, counterErr := getOfflineValue(store, nextPartitionKey, partitionCounter{NextID: firstPartitionID})
	state, stateErr := getOfflineValue(store, changeLogKey, LogState{})
	if err := errors.Join(counterErr, stateErr); err != nil {
		return err
	}
	for _, prefix := range []string{sessionPrefix, controllerKey, uploadLeasePrefix, uploadFencePrefix, fullKey, haltedKey} {
		store.DeleteRange(prefix, clientv3.GetPrefixRangeEnd(prefix))
	}
	restore := Restore{Revision: revision, HasWholeLog: state.IsReplayed, LogID: state.ID, LogLocation: state.Location, NextPartitionID: counter.NextID}
	if state.IsReplayed {
		restore.Revision = state.Revision
	} else {
		state.ID = "" // The old log may have revisions that this store will issue.
	}
	store.Put(changeLogKey, encodeValue(LogState{ID: state.ID}))
	store.Put(restoreKey, encodeValue(restore))
	store.Put(nextPartitionKey, encodeValue(partitionCounter{NextID: counter.NextID + restorePartitionIDGap}))
	store.Put(entryHeadKey, "")
	store.Put(entrySwapKey, "")
	suspension, err := store.Get(gcSuspendedKey)
	if suspension == nil {
		store.Put(gcSuspendedKey, encodeValue(restoreSuspensionReason))
	}
	return err
}
