package catalog

import (
	"context"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/retry"
)

// restoreCommits rebuilds the writers' commits and the tables' histories up to the snapshot of a scan from the metastore's retained history.
// It runs beside the watch, so it delays only the listings that need those commits.
func (r *Replica) restoreCommits(ctx context.Context, snapshot int64) {
	replayContext, cancel := context.WithTimeout(ctx, commitHistory)
	defer cancel()
	for {
		history, floor, err := r.replayCommits(replayContext, snapshot)
		if err == nil {
			r.prependCommits(history, floor, snapshot)
			return
		}
		if ctx.Err() != nil {
			return // The next scan starts another replay.
		}
		r.logger.Warn("replay of writer commits failed", "snapshot", snapshot, "error", err)
		if !retry.Sleep(replayContext, retryInterval) {
			r.prependCommits(NewIndex(), snapshot, snapshot)
			return
		}
	}
}

// replayCommits returns an index with the commits, returnRevisions and recentDeletions of (floor, snapshot]. Its epochs cover that
// period too, unless another catalog has supplied them.
func (r *Replica) replayCommits(ctx context.Context, snapshot int64) (history *Index, floor int64, err error) {
	history = NewIndex()
	revision, floor, err := r.source.FindHistoryStart(ctx, snapshot)
	if err != nil || floor >= snapshot {
		return history, snapshot, err
	}
	// Swaps are classified by the entries that they change, so they are applied to a second index, which starts at floor.
	var swapped *Index
	if r.getMinEpoch() > floor {
		scan, err := r.source.ScanEntriesAt(ctx, revision)
		if err != nil {
			return nil, 0, err
		}
		swapped = NewIndex()
		swapped.Reset(scan)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// Deletions are not applied, so a later change to a pack's locations finds its entry and is not a second commit.
	err = r.source.WatchEntries(ctx, revision, func(update *packmeta.EntryUpdate) {
		if swapped != nil {
			swapped.Apply(update)
		}
		update.Changes = slices.DeleteFunc(update.Changes, func(change packmeta.EntryChange) bool {
			if change.Pack == nil || change.Revision <= floor || change.Revision > snapshot {
				return true
			}
			return change.Pack.Tier != packmeta.TierWriter && change.Pack.Tier != packmeta.TierDeletion && !change.RestoresSoftDeletedRows
		})
		history.Apply(update)
		if update.Snapshot >= snapshot {
			cancel()
		}
	})
	if history.GetVersion().Snapshot < snapshot {
		return nil, 0, err
	}
	if swapped != nil {
		r.prependHistories(swapped.epochs)
	}
	return history, floor, nil
}

// prependCommits adds the commits in (floor, snapshot], unless commitsFloor has advanced past snapshot.
func (x *Index) prependCommits(history *Index, floor, snapshot int64) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.isReplayPending = false
	x.setVersionLocked(x.version)
	if x.commitsFloor != snapshot {
		return
	}
	x.commitsFloor = floor
	for stream, revision := range history.returnRevisions {
		x.returnRevisions[stream] = max(x.returnRevisions[stream], revision)
	}
	for _, entries := range history.recentDeletions {
		for _, entry := range entries {
			x.recentDeletions.putEntry(entry)
		}
	}
	for stream, files := range history.commits {
		x.commits[stream] = append(files, x.commits[stream]...)
	}
}

// waitForReplay returns once the commits and the tables' histories since afterSnapshot are known, or will never be, or ctx has ended.
func (x *Index) waitForReplay(ctx context.Context, afterSnapshot int64) {
	for {
		x.mutex.RLock()
		isPending, changed := x.isReplayPending && afterSnapshot < x.commitsFloor, x.changed
		x.mutex.RUnlock()
		if !isPending {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}
