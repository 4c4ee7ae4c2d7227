package catalog

import (
	"context"
	"errors"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/platform/retry"
)

// waitForCompleteSnapshot sets CompleteSnapshot once the writers have repeated the commits that a restore lost.
func (r *Replica) waitForCompleteSnapshot(ctx context.Context) {
	r.logger.Warn("refusing queries until the restore is finished and the queue's records are committed")
	for retry.Sleep(ctx, retryInterval) {
		if snapshot, err := r.source.FindCompleteSnapshot(ctx); err == nil && snapshot != packmeta.NoCompleteSnapshot {
			r.completeSnapshot.Store(snapshot)
			return
		}
	}
}

const storeCheckTimeout = 3 * time.Second

// checkNotRolledBack passes if the bucket does not answer, because the repair of its copies needs the entries. The controller repeats the
// check before it trims or deletes anything.
func (r *Replica) checkNotRolledBack(ctx context.Context) error {
	if r.CheckStore == nil || failpoint.IsSet("disable/rejoin-gate") { // The tests of the checker need the loss to show in query results.
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, storeCheckTimeout)
	defer cancel()
	if err := r.CheckStore(ctx); errors.Is(err, metaapi.ErrRolledBack) {
		return err
	}
	return nil
}
