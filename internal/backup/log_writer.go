package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/platform/apierror"
)

const (
	// maxLogObjectSize is a soft limit: a revision is never split.
	maxLogObjectSize = 8 << 20
	flushTimeout     = time.Minute
)

var errNoBaseBackup = apierror.New(apierror.Unavailable, "backup_pending", "the backup that the change log continues is not complete yet")

// logWriter copies the metastore's history to the change log during one term of the controller.
//
// Invariants:
//  1. An object that starts at revision R+1 is uploaded only after a stored state says that the log reaches R. So an
//     object that starts later than that proves that the store has lost writes.
//  2. flush succeeds only if a complete backup and the log after it hold every change that finished before the call.
//  3. A restore that is finished later has those changes, or reports that it lacks them.
type logWriter struct {
	*Service
	leadership *metastore.Leadership
	// expected is the state that this writer stored last. Any other state is compared with the log's objects first.
	expected recovery.LogState
	// backedUpStart is the last LogState.StartRevision that was found to precede a complete backup.
	backedUpStart int64
	// zones is nil until the first flush.
	zones storeZones
	// storageID is empty until the first flush.
	storageID string
	// uploadLocations have the last object that this writer uploaded.
	uploadLocations []string
}

func (w *logWriter) flush(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	for targetRevision := int64(0); targetRevision == 0 || w.expected.Revision < max(targetRevision, w.expected.StartRevision); {
		status, err := w.readCheckedStatus(ctx)
		if err != nil {
			return err
		}
		targetRevision = cmp.Or(targetRevision, status.StoreRevision)
		next, err := w.extendLog(ctx, status)
		if err == nil {
			err = w.leadership.SwapLogState(ctx, status, next)
		}
		if err != nil {
			return err
		}
		w.expected = next
	}
	if err := w.checkBaseBackup(ctx); err != nil {
		return err
	}
	return w.confirmHistory(ctx)
}

// readCheckedStatus returns the status of a store that is not suspended or known to be rolled back, and sets w.storageID and w.zones.
func (w *logWriter) readCheckedStatus(ctx context.Context) (recovery.LogStatus, error) {
	status, err := w.Metastore.Recovery.ReadLogStatus(ctx)
	if err = cmp.Or(err, status.Suspension); err == nil && w.storageID == "" {
		w.storageID, err = metastore.EnsureStorageID(ctx, struct {
			metastore.RecordStore
			*metastore.Leadership
		}{w.Metastore.RecordStore, w.leadership})
	}
	if err == nil {
		err = w.updateStoreZones(ctx)
	}
	if err == nil && (status.Revision == 0 || status.LogState != w.expected) {
		err = w.newRollbackDetector().checkStatus(ctx, w.storageID, status, w.zones)
	}
	return status, err
}

// confirmHistory fails if a restore has replaced the store. See [historyMarker].
func (w *logWriter) confirmHistory(ctx context.Context) error {
	own := newHistory(w.storageID, w.expected.Revision, w.expected.ID)
	var group errgroup.Group
	for _, location := range w.uploadLocations {
		group.Go(func() error { return own.confirmAt(ctx, w.Store, location) })
	}
	err := group.Wait()
	if errors.Is(err, errHistoryFenced) {
		w.expected = recovery.LogState{} // The next flush halts the store.
	}
	return err
}

// extendLog uploads one object and returns the state after it. If the history is lost, the log starts again at the current revision.
func (w *logWriter) extendLog(ctx context.Context, status recovery.LogStatus) (recovery.LogState, error) {
	restarted := recovery.LogState{ID: cmp.Or(status.ID, rand.Text()), StartRevision: status.StoreRevision, Revision: status.StoreRevision}
	if status.Revision == 0 || status.IsStopped {
		// No log continues a snapshot that has this status, so StartRevision must be read after the status is replaced.
		restarted.StartRevision = math.MaxInt64
		return restarted, nil
	}
	if status.StartRevision > status.Revision {
		return restarted, nil
	}
	next := status.LogState
	encoded, last, err := w.Metastore.Recovery.ReadChanges(ctx, status.Revision, status.StoreRevision, maxLogObjectSize)
	if errors.Is(err, metaapi.ErrCompacted) {
		w.Logger.Warn("the change log starts again, with a new backup", "revision", status.Revision, "error", err)
		return restarted, nil
	}
	if err != nil {
		return next, err
	}
	next.Revision = last
	w.uploadLocations, err = w.Store.Put(ctx, formatLogObjectName(status.ID, status.Revision+1, last), encoded)
	return next, err
}

// checkBaseBackup fails unless a backup has started since the log did. It also has that backup and the log checked once per term,
// because an earlier controller may have written to other endpoints.
func (w *logWriter) checkBaseBackup(ctx context.Context) error {
	if w.backedUpStart == w.expected.StartRevision {
		return nil
	}
	backups, err := w.Metastore.Recovery.ListBackups(ctx)
	if err != nil {
		return err
	}
	notifyReceiver(w.backupRequests)
	if !slices.ContainsFunc(backups, func(b recovery.Backup) bool { return b.IsContinuedBy(w.expected) }) {
		return errNoBaseBackup
	}
	w.backedUpStart = w.expected.StartRevision
	return nil
}
