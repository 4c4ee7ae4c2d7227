package catalog

import (
	"context"
	"errors"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/tenant"
)

// waitForCompleteSnapshot sets CompleteSnapshot once the writers have repeated the commits that a restore lost.
func (r *Replica) waitForCompleteSnapshot(ctx context.Context) {
	r.logger.Warn("refusing queries until the restore is finished and the queue's records are committed")
	for retry.Sleep(ctx, retryInterval) {
		if snapshot, deferredEnds, err := r.source.FindCompleteSnapshot(ctx); err == nil && snapshot != packmeta.NoCompleteSnapshot {
			r.setCompleteSnapshot(snapshot, deferredEnds)
			return
		}
	}
}

// setCompleteSnapshot applies the results of [Source.FindCompleteSnapshot]. It holds the mutex, so that a selection sees both or neither.
func (x *Index) setCompleteSnapshot(snapshot int64, deferredEnds packmeta.DeferredEnds) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.completeSnapshot.Store(snapshot)
	x.deferredEnds = deferredEnds
	x.recountRestoredDeferredLocked()
}

func (x *Index) recountRestoredDeferredLocked() {
	x.restoredDeferredCounts = map[tenant.Ref]int{}
	for _, entry := range x.entries[packmeta.TierWriter] {
		for _, record := range entry.LiveQuarantined {
			x.countRestoredDeferredLocked(record, 1)
		}
	}
}

func (x *Index) countRestoredDeferredLocked(record *packmeta.QuarantinedRecord, delta int) {
	if x.deferredEnds.ContainsRecord(record) {
		x.restoredDeferredCounts[record.Tenant] += delta
	}
}

// checkCompleteness returns an error if the selection can lack events that were visible before a restore. Not even a stale listing
// may use it then: its snapshot is higher than those with more events.
func (s selection) checkCompleteness() error {
	if s.header.Snapshot < s.completeSnapshot {
		return newIncompleteSnapshotError(s.header.Snapshot)
	} else if s.hasRestoredDeferred {
		return apierror.New(apierror.Unavailable, catalogclient.CodeSnapshotUnavailable,
			"the metadata store was restored, and snapshot %d can lack events until a compactor has stored the tenant's deferred requests from before the restore", s.header.Snapshot)
	}
	return nil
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
