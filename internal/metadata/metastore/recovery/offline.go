package recovery

import (
	"cmp"
	"errors"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
)

// restorePartitionIDGap is skipped for each generation, because partitions may have been created after the restored revision.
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
	return schema.DecodeValue[Value](stored)
}

// DatabaseState describes a database from which a file for a restore is made.
type DatabaseState struct {
	// StorageID is empty if no controller has run.
	StorageID string
	Revision  int64
	Log       LogState
	// IsPrepared is true if the database is such a file already, or has an unfinished restore. No log continues it.
	IsPrepared bool
}

// HasLog reports whether a change log continues the database.
func (s DatabaseState) HasLog() bool { return s.Log.ID != "" && !s.Log.IsStopped && !s.IsPrepared }

// ReadDatabaseState returns the state of a database that is at revision. It fails for one that was halted.
func ReadDatabaseState(store OfflineStore, revision int64) (DatabaseState, error) {
	evidence, haltErr := getOfflineValue(store, schema.HaltedKey, "")
	if evidence != "" {
		return DatabaseState{}, fmt.Errorf("%w: %s", ErrDivergedDatabase, evidence)
	}
	log, logErr := getOfflineValue(store, schema.ChangeLogKey, LogState{})
	restore, restoreErr := store.Get(schema.RestoreKey)
	state := DatabaseState{Revision: revision, Log: log, IsPrepared: log.IsReplayed || restore != nil}
	var err error
	state.StorageID, err = ReadOfflineStorageID(store)
	return state, errors.Join(haltErr, logErr, restoreErr, err)
}

// ReadOfflineStorageID returns the database's storage ID, which is empty if no controller has created one.
func ReadOfflineStorageID(store OfflineStore) (string, error) {
	record, err := store.Get(schema.RecordPrefix + metaapi.StorageIDRecordName)
	if record == nil {
		return "", err
	}
	storageID, err := schema.DecodeBytes(record)
	return string(storageID), err
}

// ErrDivergedDatabase reports a database that has other transactions than the change log at the same revisions.
var ErrDivergedDatabase = errors.New("the change log does not continue this database, which was rolled back")

// ApplyChanges writes the changes of one revision. Without any, it rewrites an unrelated key to consume the revision.
func ApplyChanges(store OfflineStore, changes []Change) {
	if len(changes) == 0 {
		store.Put(schema.DeletionMarkerKey, schema.EncodeBytes(nil))
	}
	for _, change := range changes {
		if change.IsDeleted {
			store.DeleteRange(change.Key, change.Key+"\x00")
		} else {
			store.Put(change.Key, change.Value)
		}
	}
}

// MarkRestoreSource records that the database has the lost store's changes up to revision, and where the bucket is. A database that has
// such a record keeps it, apart from the location.
func MarkRestoreSource(store OfflineStore, revision int64, hasWholeLog bool, location clusterview.LogLocation) (clusterview.Restore, error) {
	counter, counterErr := getOfflineValue(store, schema.NextPartitionKey, schema.PartitionCounter{NextID: schema.FirstPartitionID})
	state, stateErr := getOfflineValue(store, schema.ChangeLogKey, LogState{})
	restore, restoreErr := getOfflineValue(store, schema.RestoreKey, clusterview.Restore{})
	suspension, suspensionErr := getOfflineValue(store, schema.GCSuspendedKey, "")
	if err := errors.Join(counterErr, stateErr, restoreErr, suspensionErr); err != nil {
		return restore, err
	}
	switch {
	case suspension == "":
		store.Put(schema.GCSuspendedKey, schema.EncodeValue(schema.RestoreSuspensionReason))
	case suspension == schema.RestoreSuspensionReason && restore.Revision == 0:
		store.Put(schema.GCSuspendedKey, schema.EncodeValue(schema.EarlierRestoreSuspensionReason))
	}
	if restore.Revision == 0 {
		restore = clusterview.Restore{Revision: revision, HasWholeLog: hasWholeLog, LogID: state.ID, NextPartitionID: counter.NextID}
		if state.IsReplayed {
			restore.Revision, restore.HasWholeLog, restore.LogLocation = state.Revision, true, state.Location
		}
	}
	restore.LogLocation = cmp.Or(location, restore.LogLocation)
	store.Put(schema.RestoreKey, schema.EncodeValue(restore))
	return restore, nil
}

// PrepareRestoredKeys makes a database that had the given revision safe for processes that outlived the previous one. It
// ends their sessions and upload leases, skips partition IDs that may be in use, starts a new snapshot, and suspends
// garbage collection and the change log until [Store.FinishRestore].
func PrepareRestoredKeys(store OfflineStore, revision int64) error {
	restore, restoreErr := MarkRestoreSource(store, revision, false, clusterview.LogLocation{})
	counter, counterErr := getOfflineValue(store, schema.NextPartitionKey, schema.PartitionCounter{NextID: schema.FirstPartitionID})
	storedVersion, readErr := store.Get(schema.ClusterVersionKey)
	version, versionErr := schema.DecodeClusterVersion(storedVersion)
	if err := errors.Join(restoreErr, counterErr, readErr, versionErr); err != nil {
		return err
	}
	for _, prefix := range []string{schema.SessionPrefix, schema.SelectElectionKey(version), schema.UploadLeasePrefix, schema.UploadFencePrefix, schema.FullKey, schema.HaltedKey} {
		store.DeleteRange(prefix, clientv3.GetPrefixRangeEnd(prefix))
	}
	restoreGenerationCount := clusterview.GetRestoreGeneration(revision) + 1 - clusterview.GetRestoreGeneration(restore.Revision)
	store.Put(schema.NextPartitionKey, schema.EncodeValue(schema.PartitionCounter{NextID: counter.NextID + uint32(restoreGenerationCount)*restorePartitionIDGap}))
	store.Put(schema.ChangeLogKey, schema.EncodeValue(LogState{}))
	store.Put(schema.EntryHeadKey, "")
	store.Put(schema.EntrySwapKey, "")
	return nil
}
