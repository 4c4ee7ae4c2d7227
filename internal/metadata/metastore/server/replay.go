package server

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"

	"go.etcd.io/etcd/etcdutl/v3/snapshot"
	"go.uber.org/zap"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
)

// LogReader calls apply for each revision of the change log logID after afterRevision, in order. It reports whether it
// reached the end of the log.
type LogReader func(logID string, afterRevision int64, apply func(revision int64, changes []metastore.Change) error) (isWhole bool, err error)

// ReplayResult describes a file after [ReplayLog].
type ReplayResult struct {
	// BaseRevision and Revision are the file's revision before and after.
	BaseRevision, Revision int64
	// HasLog is false for a file that was written without a change log.
	HasLog bool
}

// ReplayLog applies the change log to the snapshot or member's database at path, and leaves a snapshot there. Every change
// gets its original revision, because incarnations and the ages of files are revisions. After an error, discard the file.
func ReplayLog(path string, location metastore.LogLocation, readLog LogReader) (result ReplayResult, err error) {
	if err := removeSnapshotHash(path); err != nil {
		return result, err
	}
	if _, err := snapshot.NewV3(zap.NewNop()).Status(path); err != nil { // Opening a damaged file would panic.
		return result, fmt.Errorf("check database %s: %w", path, err)
	}
	database := openOfflineDatabase(zap.NewNop(), path)
	result, err = database.replayLog(location, readLog)
	if err = errors.Join(err, database.close()); err != nil {
		return result, err
	}
	return result, appendSnapshotHash(path)
}

func (d offlineDatabase) replayLog(location metastore.LogLocation, readLog LogReader) (result ReplayResult, err error) {
	var logID string
	err = d.update(func(store metastore.OfflineStore) (err error) {
		logID, err = metastore.GetOfflineLogID(store)
		return err
	})
	result = ReplayResult{BaseRevision: d.store.Rev(), Revision: d.store.Rev(), HasLog: logID != ""}
	if err != nil || !result.HasLog {
		return result, err
	}
	isWhole, err := readLog(logID, result.BaseRevision, func(revision int64, changes []metastore.Change) error {
		_ = d.update(func(store metastore.OfflineStore) error {
			metastore.ApplyChanges(store, changes)
			return nil
		})
		if result.Revision = d.store.Rev(); result.Revision != revision {
			return fmt.Errorf("the database is at revision %d after the changes of revision %d: the change log does not continue it", result.Revision, revision)
		}
		return nil
	})
	if err != nil || !isWhole {
		return result, err
	}
	return result, d.update(func(store metastore.OfflineStore) error {
		metastore.MarkLogReplayed(store, logID, location, result.Revision)
		return nil
	})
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
