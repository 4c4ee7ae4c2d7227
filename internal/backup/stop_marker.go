package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

func formatStopMarkerPrefix(logID string) string { return objectPrefix + "stopped-" + logID + "/" }

// formatStopMarkerName names the object that records that the log was stopped at revision. The names sort by revision.
func formatStopMarkerName(logID string, revision int64) string {
	return fmt.Sprintf("%s%016x", formatStopMarkerPrefix(logID), revision)
}

// putStopMarker uploads the marker of a stopped log once per term. It fails while a restore could take the log for complete.
// Otherwise the next flush retries a failed upload, so that garbage collection can free a full bucket.
func (w *logWriter) putStopMarker(ctx context.Context, status recovery.LogStatus) error {
	name := formatStopMarkerName(status.ID, status.GetStateRevision())
	if name == w.stopMarkerName {
		return nil
	}
	isOptional := w.isStopDetectable(ctx, status.ID, name)
	if isOptional {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, stoppedListingTimeout)
		defer cancel()
	}
	switch _, err := w.Store.Put(ctx, name, []byte(status.ID)); {
	case err == nil:
		w.stopMarkerName = name
	case isOptional:
		w.Logger.Warn("cannot upload the stop marker of the change log", "object", name, "error", err)
	default:
		return fmt.Errorf("upload the stop marker of the change log: %w", err)
	}
	return nil
}

// isStopDetectable reports whether listings prove that the stop marker markerName has all of its copies, or that the log is deleted.
func (w *logWriter) isStopDetectable(ctx context.Context, logID, markerName string) bool {
	ctx, cancel := context.WithTimeout(ctx, stoppedListingTimeout)
	defer cancel()
	copies, _ := listQuorum(ctx, w.Store, w.zones, func(ctx context.Context, location string) ([]string, error) {
		return w.Store.ListNames(ctx, location, markerName)
	})
	if len(copies) >= w.Store.CopyCount() {
		return true
	}
	objects, err := listLog(ctx, w.Store, logID, 0, w.zones)
	return err == nil && len(objects) == 0
}

// isLogStoppedAfter reports whether the cluster has continued without the log at some revision after the given one.
func isLogStoppedAfter(ctx context.Context, store *objstore.Store, logID string, revision int64) (bool, error) {
	names, err := listObjectNames(ctx, store, formatStopMarkerPrefix(logID))
	return len(names) > 0 && slices.Max(names) > formatStopMarkerName(logID, revision), err
}

// pruneStopMarkers deletes the markers at one location whose revision is less than minRevision.
func pruneStopMarkers(ctx context.Context, store *objstore.Store, location, logID string, minRevision int64) error {
	names, err := store.ListNames(ctx, location, formatStopMarkerPrefix(logID))
	for _, name := range names {
		if err == nil && name < formatStopMarkerName(logID, minRevision) {
			err = store.Delete(ctx, name, location)
		}
	}
	return err
}
