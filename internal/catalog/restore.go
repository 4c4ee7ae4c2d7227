package catalog

import (
	"context"

	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/retry"
)

// waitForCompleteSnapshot sets completeSnapshot once the writers have repeated the commits that a restore lost.
func (r *Replica) waitForCompleteSnapshot(ctx context.Context) {
	r.logger.Warn("refusing queries until the restore is finished and the queue's records are committed")
	for retry.Sleep(ctx, retryInterval) {
		if snapshot, err := r.source.FindCompleteSnapshot(ctx); err == nil && snapshot != metastore.NoCompleteSnapshot {
			r.completeSnapshot.Store(snapshot)
			return
		}
	}
}

// isRestoredBetween reports whether the metastore was restored between two snapshots. Events of the earlier one may
// then have been committed again.
func isRestoredBetween(earlier, later int64) bool {
	return earlier/metastore.RestoreRevisionBump < later/metastore.RestoreRevisionBump
}
