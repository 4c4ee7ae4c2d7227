package server

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"

	"go.etcd.io/etcd/etcdutl/v3/snapshot"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.uber.org/zap"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
)

// ChangeLog is the bucket's record of the cluster. backup.Replayer implements it.
type ChangeLog interface {
	// FindLastRestoreGeneration returns the generation of the cluster's last finished restore.
	FindLastRestoreGeneration(ctx context.Context, storageID string) (int64, error)
	// VisitOverlap calls visit for the logged changes at revisions that base has, but has not recorded as logged.
	VisitOverlap(ctx context.Context, base recovery.DatabaseState, visit func(recovery.Change) error) error
	// ReplayChanges calls apply for each logged revision after base, in order. It reports whether it reached the end of the log.
	ReplayChanges(ctx context.Context, base recovery.DatabaseState, apply func(revision int64, changes []recovery.Change) error) (isWhole bool, err error)
}

// ReplayResult describes a file after [ReplayLog].
type ReplayResult struct {
	// Base is the file's state before, and Revision the last revision that was applied.
	Base     recovery.DatabaseState
	Revision int64
	// StorageID is that of the cluster. It may be set even if the replay has failed.
	StorageID string
}

// ReplayLog applies the change log to the snapshot or member's database at path, and leaves a snapshot there. Every change
// gets its original revision, because incarnations and the ages of files are revisions. The snapshot's revision is then raised to the
// cluster's last generation, so that a restore begins the next one. After an error, discard the file.
func ReplayLog(ctx context.Context, path string, location clusterview.LogLocation, log ChangeLog) (result ReplayResult, err error) {
	if err := removeSnapshotHash(path); err != nil {
		return result, err
	}
	if _, err := snapshot.NewV3(zap.NewNop()).Status(path); err != nil { // Opening a damaged file would panic.
		return result, fmt.Errorf("check database %s: %w", path, err)
	}
	database := openOfflineDatabase(zap.NewNop(), path)
	result, err = database.replayLog(ctx, location, log)
	if err = errors.Join(err, database.close()); err != nil {
		return result, err
	}
	return result, appendSnapshotHash(path)
}

func (d offlineDatabase) replayLog(ctx context.Context, location clusterview.LogLocation, log ChangeLog) (result ReplayResult, err error) {
	baseRevision, isWhole := d.store.Rev(), false
	err = d.update(func(store recovery.OfflineStore) (err error) {
		result.Base, err = recovery.ReadDatabaseState(store, baseRevision)
		return err
	})
	if result.StorageID = result.Base.StorageID; err == nil && result.Base.HasLog() {
		if err = log.VisitOverlap(ctx, result.Base, func(change recovery.Change) error { return d.checkChange(ctx, change) }); err == nil {
			isWhole, err = log.ReplayChanges(ctx, result.Base, d.applyRevision)
		}
	}
	if err != nil {
		return result, err
	}
	result.Revision = d.store.Rev()
	if err := d.update(func(store recovery.OfflineStore) (err error) {
		result.StorageID, err = recovery.ReadOfflineStorageID(store) // The log may have created it.
		return err
	}); err != nil {
		return result, err
	}
	restoreGeneration, err := log.FindLastRestoreGeneration(ctx, result.StorageID)
	if err != nil {
		return result, err
	}
	err = d.update(func(store recovery.OfflineStore) error {
		_, err := recovery.MarkRestoreSource(store, result.Revision, isWhole, location)
		return err
	})
	if err == nil {
		err = d.discardHistory()
	}
	d.raiseRestoreGeneration(restoreGeneration)
	return result, err
}

func (d offlineDatabase) applyRevision(revision int64, changes []recovery.Change) error {
	_ = d.update(func(store recovery.OfflineStore) error {
		recovery.ApplyChanges(store, changes)
		return nil
	})
	if actual := d.store.Rev(); actual != revision {
		return fmt.Errorf("the database is at revision %d after the changes of revision %d: the change log does not continue it", actual, revision)
	}
	return nil
}

// checkChange returns ErrDivergedDatabase if the database's history lacks change. If that part of the history is compacted, a later write
// of the key hides the difference.
func (d offlineDatabase) checkChange(ctx context.Context, change recovery.Change) error {
	readRevision := max(change.Revision, d.store.FirstRev())
	result, err := d.store.Range(ctx, []byte(change.Key), nil, mvcc.RangeOptions{Rev: readRevision})
	if err != nil {
		return err
	}
	isConsistent := change.IsDeleted || readRevision > change.Revision
	if len(result.KVs) > 0 {
		stored := result.KVs[0]
		isConsistent = stored.ModRevision > change.Revision || change == recovery.Change{Revision: stored.ModRevision, Key: change.Key, Value: string(stored.Value)}
	}
	if !isConsistent {
		return fmt.Errorf("%w: it lacks the change of %s at revision %d; use an earlier backup", recovery.ErrDivergedDatabase, change.Key, change.Revision)
	}
	return nil
}

// removeSnapshotHash truncates a snapshot to its database, whose size is a multiple of the sector size.
func removeSnapshotHash(path string) error {
	const sectorSize = 512
	info, err := os.Stat(path)
	if err != nil || info.Size()%sectorSize != sha256.Size {
		return err
	}
	return os.Truncate(path, info.Size()-sha256.Size)
}

func appendSnapshotHash(path string) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	hash := sha256.New()
	if _, err = io.Copy(hash, file); err == nil {
		_, err = file.Write(hash.Sum(nil))
	}
	return errors.Join(err, file.Sync(), file.Close())
}
