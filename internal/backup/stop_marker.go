package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// Release 0.2.0 stopped the change log with --backup-interval 0, and left a marker. Nothing writes one any more.

func formatStopMarkerPrefix(logID string) string { return objectPrefix + "stopped-" + logID + "/" }

// formatStopMarkerName names the object that records that the log was stopped at revision. The names sort by revision.
func formatStopMarkerName(logID string, revision int64) string {
	return fmt.Sprintf("%s%016x", formatStopMarkerPrefix(logID), revision)
}

// isLogStoppedAfter reports whether the cluster has continued without the log at some revision after the given one.
func isLogStoppedAfter(ctx context.Context, store *objstore.Store, logID string, revision int64) (bool, error) {
	names, err := listObjectNames(ctx, store, formatStopMarkerPrefix(logID))
	return len(names) > 0 && slices.Max(names) > formatStopMarkerName(logID, revision), err
}

// pruneStopMarkers deletes the markers at one location whose revision is less than minRevision.
func pruneStopMarkers(ctx context.Context, store *objstore.Store, location, logID string, minRevision int64) error {
	return deleteNamesBefore(ctx, store, location, formatStopMarkerPrefix(logID), formatStopMarkerName(logID, minRevision))
}
