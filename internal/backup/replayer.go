package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// Replayer reads from the bucket what turns a database into a file for a restore.
type Replayer struct {
	Store *objstore.Store
	// StopsAtGap applies a part of a log that has a gap, instead of returning ErrLogGap.
	StopsAtGap bool
}

// FindLastRestoreGeneration returns the generation of the cluster's last finished restore.
func (r Replayer) FindLastRestoreGeneration(ctx context.Context, storageID string) (restoreGeneration int64, err error) {
	markers, err := listMarkers(ctx, r.Store, storageID, nil)
	for _, marker := range markers {
		restoreGeneration = max(restoreGeneration, marker.restoreGeneration)
	}
	return restoreGeneration, err
}

// VisitOverlap calls visit for the logged changes at revisions that base has, but has not recorded as logged.
func (r Replayer) VisitOverlap(ctx context.Context, base recovery.DatabaseState, visit func(recovery.Change) error) error {
	objects, err := listLog(ctx, r.Store, base.Log.ID, 0, nil)
	if err != nil {
		return err
	}
	for _, object := range objects {
		if object.last <= base.Log.Revision || object.first > base.Revision {
			continue
		}
		// A backup stays usable if an object before it is corrupt: each object after the first also shows a difference, in the log's state.
		changes, _ := object.readChanges(ctx, r.Store)
		for _, change := range changes {
			if change.Revision > base.Revision {
				break
			}
			if err := visit(change); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// ReplayChanges calls apply for each logged revision after base, in order. It reports whether those are all that the cluster has logged.
func (r Replayer) ReplayChanges(ctx context.Context, base recovery.DatabaseState, apply func(int64, []recovery.Change) error) (isWhole bool, err error) {
	if !r.StopsAtGap {
		return true, r.readHistory(ctx, base, apply)
	}
	lastRevision, err := r.findLastReadableRevision(ctx, base)
	if err == nil {
		return true, r.readHistory(ctx, base, apply)
	}
	if errors.Is(err, ErrLogGap) {
		err = r.readHistory(ctx, base, func(revision int64, changes []recovery.Change) error {
			if revision > lastRevision {
				return ErrLogGap
			}
			return apply(revision, changes)
		})
	}
	if errors.Is(err, ErrLogGap) {
		return false, nil
	}
	return false, err
}

// readHistory is [ReadLog], for which a later history or a stop of the log is a gap too.
func (r Replayer) readHistory(ctx context.Context, base recovery.DatabaseState, apply func(int64, []recovery.Change) error) error {
	if err := ReadLog(ctx, r.Store, base.Log.ID, base.Revision, apply); err != nil {
		return err
	}
	markers, err := listMarkers(ctx, r.Store, base.StorageID, nil)
	if slices.ContainsFunc(markers, newHistory(base.StorageID, base.Revision, base.Log.ID).isSupersededBy) {
		return fmt.Errorf("%w: the cluster has continued in another log since a restore", ErrLogGap)
	}
	if err != nil {
		return err
	}
	isStopped, err := isLogStoppedAfter(ctx, r.Store, base.Log.ID, base.Revision)
	if isStopped {
		return fmt.Errorf("%w: the cluster has continued with --backup-interval 0", ErrLogGap)
	}
	return err
}

// findLastReadableRevision returns the last revision at which the bucket has every pack that was added since base, and the error at which
// the log ends. Garbage collection keeps the packs of a backup, but not those of the revisions after it.
func (r Replayer) findLastReadableRevision(ctx context.Context, base recovery.DatabaseState) (int64, error) {
	isListed, err := listPacks(ctx, r.Store)
	if err != nil {
		return 0, err
	}
	lastRevision, missing := base.Revision, map[string]bool{}
	err = r.readHistory(ctx, base, func(revision int64, changes []recovery.Change) error {
		for _, change := range changes {
			object, isEntry := change.GetEntryObject()
			if isEntry && !isListed(object) && !change.IsDeleted {
				missing[object] = true
			} else if isEntry {
				delete(missing, object)
			}
		}
		if len(missing) == 0 {
			lastRevision = revision
		}
		return nil
	})
	if errors.Is(err, ErrLogGap) {
		switch lost, err := findLostObjects(ctx, r.Store, packmeta.PackObjectPrefix, slices.Collect(maps.Keys(missing))); {
		case err != nil:
			return 0, err
		case len(lost) < len(missing): // A location has returned since the first listing.
			return r.findLastReadableRevision(ctx, base)
		}
	}
	return lastRevision, err
}
