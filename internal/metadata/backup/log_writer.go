package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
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
type logWriter struct {
	*Service
	leadership *metastore.Leadership
	// expected is the state that this writer stored last. Any other state is compared with the log's objects first.
	expected metastore.LogState
	// backedUpStart is the last LogState.StartRevision that was found to precede a complete backup.
	backedUpStart int64
	// zones is nil until the first flush.
	zones storeZones
}

func (w *logWriter) flush(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	for targetRevision := int64(0); targetRevision == 0 || w.expected.Revision < targetRevision; {
		status, err := w.Metastore.ReadLogStatus(ctx)
		if err = cmp.Or(err, status.Suspension); err != nil {
			return err
		}
		if err := w.updateStoreZones(ctx); err != nil {
			return err
		}
		targetRevision = cmp.Or(targetRevision, status.StoreRevision)
		if status.Revision > 0 && status.LogState != w.expected {
			if err := w.checkNotRolledBack(ctx, status); err != nil {
				return err
			}
		}
		next, err := w.extendLog(ctx, status)
		if err == nil {
			err = w.leadership.SwapLogState(ctx, status, next)
		}
		if err != nil {
			return err
		}
		w.expected = next
	}
	return w.checkBaseBackup(ctx)
}

// extendLog uploads one object and returns the state after it. If the history is lost, the log starts again at the current revision.
func (w *logWriter) extendLog(ctx context.Context, status metastore.LogStatus) (metastore.LogState, error) {
	restarted := metastore.LogState{ID: cmp.Or(status.ID, rand.Text()), StartRevision: status.StoreRevision, Revision: status.StoreRevision}
	if status.Revision == 0 {
		return restarted, nil
	}
	next := status.LogState
	encoded, last, err := w.Metastore.ReadChanges(ctx, status.Revision, status.StoreRevision, maxLogObjectSize)
	if errors.Is(err, metastore.ErrCompacted) {
		w.Logger.Warn("the change log starts again, with a new backup", "revision", status.Revision, "error", err)
		return restarted, nil
	}
	if err != nil {
		return next, err
	}
	next.Revision = last
	_, err = w.Store.Put(ctx, formatLogObjectName(status.ID, status.Revision+1, last), encoded)
	return next, err
}

// checkBaseBackup fails unless a backup has started since the log did. It also has that backup and the log checked once per term,
// because an earlier controller may have written to other endpoints.
func (w *logWriter) checkBaseBackup(ctx context.Context) error {
	if w.backedUpStart == w.expected.StartRevision {
		return nil
	}
	backups, err := w.Metastore.ListBackups(ctx)
	if err != nil {
		return err
	}
	notifyReceiver(w.backupRequests)
	if !slices.ContainsFunc(backups, func(b metastore.Backup) bool { return isContinuedBy(b, w.expected) }) {
		return errNoBaseBackup
	}
	w.backedUpStart = w.expected.StartRevision
	return nil
}

func isContinuedBy(b metastore.Backup, log metastore.LogState) bool {
	return b.IsComplete && b.StartRevision > log.StartRevision
}

// checkNotRolledBack halts the cluster if the log has changes that the store's history lacks.
func (w *logWriter) checkNotRolledBack(ctx context.Context, status metastore.LogStatus) error {
	objects, err := listLog(ctx, w.Store, status.ID, status.Revision+1, w.zones)
	if err != nil {
		return err
	}
	for _, object := range slices.Backward(objects) {
		isLost := object.first > status.Revision+1
		if !isLost {
			if isLost, err = w.differsFromHistory(ctx, object); err != nil {
				return err
			}
		}
		if isLost {
			evidence := fmt.Sprintf("the change log has changes up to revision %d that the store, at revision %d, does not have", object.last, status.StoreRevision)
			return cmp.Or(w.Metastore.HaltOnLogEvidence(ctx, status, evidence), error(metastore.ErrRolledBack))
		}
	}
	return nil
}

// differsFromHistory is false if the history is compacted.
func (w *logWriter) differsFromHistory(ctx context.Context, object logObject) (bool, error) {
	revision, err := w.Metastore.ReadRevision(ctx)
	if err != nil || revision < object.last {
		return err == nil, err
	}
	encoded, _, err := w.Metastore.ReadChanges(ctx, object.first-1, object.last, math.MaxInt)
	if errors.Is(err, metastore.ErrCompacted) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	history, historyErr := metastore.DecodeChanges(encoded)
	logged, err := object.readChanges(ctx, w.Store)
	if err = errors.Join(historyErr, err); err != nil {
		// The object is uploaded again, or covered by a longer one. Failing here would stop the log permanently.
		w.Logger.Warn("cannot compare the change log with the history", "error", err)
		return false, nil
	}
	return !slices.Equal(history, logged), nil
}
