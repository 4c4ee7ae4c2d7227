package backup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// prunedRecordPrefix + a backup's name names an empty record, which exists until every location has deleted that backup.
// Objects are never deleted because they lack a record: they can belong to another cluster, or to the store before a restore.
const prunedRecordPrefix = "pruned-backups/"

// prune deletes the complete backups beyond BackupCount, the spaceHolders that have a complete successor, every incomplete one that
// cannot be in progress, and the change log and the tombstones before those that remain. failedName may be empty. A location that fails stops
// nothing, and is pruned once it answers. It does nothing while garbage collection is suspended.
func (s *Service) prune(ctx context.Context, leadership *metastore.Leadership, log recovery.LogStatus, failedName string, spaceHolders map[string]bool) error {
	view, err := s.Metastore.LoadView(ctx)
	if err != nil || view.IsGarbageCollectionSuspended {
		return err
	}
	backups, err := s.Metastore.Recovery.ListBackups(ctx)
	if err != nil {
		return err
	}
	var completeCount uint
	var oldestRevision int64
	var prunedNames []string
	for index, b := range slices.Backward(backups) {
		isObsolete := false
		switch {
		case !b.IsComplete && completeCount == 0 && b.Name != failedName && clusterview.IsRestoredBetween(b.StartRevision, log.StoreRevision):
			// It may be the source of the restore, whose snapshot precedes its own completion.
		case spaceHolders[b.Name] && completeCount > 0:
			s.Logger.Warn("a scheduled backup is pruned early, because the object store is full and needs the space of its packs", "backup", b.Name)
			isObsolete = true
		case b.IsComplete && completeCount < max(s.BackupCount, 1):
			completeCount, oldestRevision = completeCount+1, b.StartRevision
		default:
			isObsolete = b.IsComplete || index < len(backups)-1 || b.Name == failedName
		}
		if isObsolete {
			if _, err := leadership.SwapRecord(ctx, metastore.StateRecord{Name: prunedRecordPrefix + b.Name}); err != nil {
				return fmt.Errorf("mark backup %s as pruned: %w", b.Name, err)
			}
			prunedNames = append(prunedNames, b.Name)
		}
	}
	records, err := s.Metastore.ListRecords(ctx, prunedRecordPrefix)
	if err != nil {
		return err
	}
	storageID, err := s.Metastore.GetRecord(ctx, metaapi.StorageIDRecordName)
	if err != nil {
		return err
	}
	// A new object keeps the log from becoming empty, which a restore would take for its loss. The log's writer reports a failure.
	syncContext, cancel := context.WithTimeout(ctx, retryDelay)
	defer cancel()
	minLogRevision := oldestRevision
	if s.Sync(syncContext) != nil { // The other deletions go on, because the bucket may be full.
		minLogRevision = min(oldestRevision, log.Revision)
	}
	deletionErr := forEachLocation(s.Store, func(location string) error {
		for _, record := range records {
			if err := deleteObjects(ctx, s.Store, location, strings.TrimPrefix(record.Name, prunedRecordPrefix)); err != nil {
				return err
			}
		}
		if err := pruneLog(ctx, s.Store, location, log.ID, minLogRevision); err != nil {
			return err
		}
		oldest := newHistory(string(storageID.Value), oldestRevision, log.ID)
		firstTombstone := packmeta.Tombstone{Revision: oldestRevision}.FormatName(oldest.storageID)
		if err := deleteNamesBefore(ctx, s.Store, location, packmeta.FormatTombstonePrefix(oldest.storageID), firstTombstone); err != nil {
			return err
		}
		return pruneHistories(ctx, s.Store, location, oldest)
	})
	for _, name := range prunedNames {
		err = errors.Join(err, s.Metastore.Recovery.DeleteBackup(ctx, name))
	}
	if err = errors.Join(deletionErr, err); err != nil {
		return fmt.Errorf("prune backups: %w", err)
	}
	for _, record := range records {
		err = errors.Join(err, leadership.DeleteRecord(ctx, record))
	}
	return err
}

// pruneHistories deletes, at one location, the logs and then the markers of the generations before that of oldest.
func pruneHistories(ctx context.Context, store *objstore.Store, location string, oldest history) error {
	markers, err := listMarkersAt(ctx, store, location, oldest.storageID)
	for _, marker := range markers {
		if err == nil && marker.restoreGeneration < oldest.restoreGeneration && marker.logID != oldest.logID {
			if err = pruneLog(ctx, store, location, marker.logID, math.MaxInt64); err == nil {
				err = store.Delete(ctx, marker.formatName(), location)
			}
		}
	}
	return err
}

// deleteNamesBefore deletes the objects with prefix at one location whose names are less than firstKeptName.
func deleteNamesBefore(ctx context.Context, store *objstore.Store, location, prefix, firstKeptName string) error {
	names, err := store.ListNames(ctx, location, prefix)
	for _, name := range names {
		if err == nil && name < firstKeptName {
			err = store.Delete(ctx, name, location)
		}
	}
	return err
}
