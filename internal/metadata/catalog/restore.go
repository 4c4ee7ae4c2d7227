package catalog

import (
	"context"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/retry"
)

// waitForCompleteSnapshot sets CompleteSnapshot once the writers have repeated the commits that a restore lost.
func (r *Replica) waitForCompleteSnapshot(ctx context.Context) {
	r.logger.Warn("refusing queries until the restore is finished and the queue's records are committed")
	for retry.Sleep(ctx, retryInterval) {
		if snapshot, err := r.source.FindCompleteSnapshot(ctx); err == nil && snapshot != metastore.NoCompleteSnapshot {
			r.completeSnapshot.Store(snapshot)
			return
		}
	}
}
