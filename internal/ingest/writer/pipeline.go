package writer

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

const (
	// maxPendingPacks bounds the encoded packs of shared partitions that are buffered behind the one being committed. The
	// pipelines of overflow partitions buffer none, since a writer may have dozens.
	maxPendingPacks = 3
)

var errRestoredSinceClaims = errors.New("the metastore was restored after the pack's claims were confirmed")

// intentSequence is the [packmeta.Intent.Sequence] of this process's last pack.
var intentSequence atomic.Uint64

// pendingPack is an encoded cycle on its way to its commit.
//
// Invariants:
//  1. A pipeline's packs are uploaded concurrently but committed in the order of their cycles.
//  2. No pack waits for space in the object store while a later one holds any. Only the first pack of a run of consume waits, and it is
//     uploaded alone. The refusal of another one ends the run, which deletes the later packs.
type pendingPack struct {
	commit   metastore.Commit
	data     []byte
	uploaded chan error
	// scope has the counts of duplicates. They are reported at the commit, since a cycle may be repeated.
	scope claimScope
}

// consume runs cycles over owned until readContext ends or a commit is rejected.
// Packs that are already encoded continue until commitContext ends.
func (w *writer) consume(readContext, commitContext context.Context, owned assignment) error {
	positions := map[uint32]clusterview.Position{}
	for ids := range slices.Chunk(slices.Collect(maps.Keys(owned.ownerEpochs)), metaapi.MaxTransactionOperations) {
		loaded, err := w.Partitions.GetPositions(readContext, ids...)
		if err != nil {
			return err
		}
		maps.Copy(positions, loaded)
	}

	readContext, stopReading := context.WithCancel(readContext)
	uploadContext, stopUploads := context.WithCancel(commitContext)
	defer stopUploads()
	source := w.newReader(owned, positions)
	pending, encode := make(chan *pendingPack, maxPendingPacks), encodeFunc(w.encodeShared)
	scope := claimScope{Scope: dedupclient.Scope{OwnerEpochs: owned.ownerEpochs, HasRecord: source.hasTaken}, timeout: sharedTimeout, isShared: true}
	if owned.isOverflow {
		pending, encode = make(chan *pendingPack), w.encodeOverflow
		scope.timeout, scope.isShared = overflowTimeout, false
	}
	go func() {
		defer close(pending)
		w.producePacks(readContext, uploadContext, source, scope, encode, pending)
	}()
	var err error
	for pack := range pending {
		if uploadErr := <-pack.uploaded; err == nil {
			if err = uploadErr; err == nil {
				err = w.commitPack(uploadContext, pack)
			}
		} else if errors.Is(err, objstore.ErrNoSpace) {
			w.deleteUnsubmittedPack(commitContext, pack)
		}
		pack.releaseLease()
		if err != nil {
			stopReading()
			stopUploads()
		}
	}
	stopReading()
	return err
}

// producePacks encodes cycles and starts their uploads until readContext ends.
func (w *writer) producePacks(readContext, uploadContext context.Context, source *reader, scope claimScope, encode encodeFunc, pending chan<- *pendingPack) {
	var storageID string
	for isFirst := true; ; isFirst = false {
		next, err := source.readCycle(readContext)
		if err != nil || w.withholdRevokedRecords(readContext, next.records) != nil {
			return
		}
		scope.duplicates = duplicateCounts{}
		pack := &pendingPack{commit: metastore.Commit{Advances: next.advances, ClaimRevision: w.Views.GetView().Revision}, uploaded: make(chan error, 1), scope: scope}
		var winners []record
		if err := w.retryUntilDone(readContext, "claim", func() (err error) {
			winners, err = w.selectWinners(readContext, &pack.scope, next.records)
			return err
		}); err != nil {
			return
		}
		if err := w.retryUntilDone(readContext, "lookup", func() (err error) {
			winners, err = w.dropStoredCopies(readContext, &pack.scope, winners)
			return err
		}); err != nil {
			return
		}
		if storageID == "" && w.retryUntilDone(readContext, "commit", func() (err error) {
			storageID, err = w.Partitions.ReadStorageID(readContext)
			return err
		}) != nil {
			return
		}
		encoder, err := encode(readContext, pack, winners)
		if err != nil {
			return
		}
		if pack.commit.Pack != nil && w.Views.GetView().ClusterVersion >= release.ClusterVersion4 {
			pack.data = pack.commit.AppendIntent(pack.data, storageID, w.Views.GetView().Revision, intentSequence.Add(1))
		}
		upload := func() {
			err := w.uploadPack(uploadContext, pack, func() bool { return isFirst && readContext.Err() == nil })
			encoder.releaseBuffer(pack.data)
			pack.data = nil
			pack.uploaded <- err
		}
		if isFirst {
			upload()
		} else {
			go upload()
		}
		pending <- pack
	}
}

func (p *pendingPack) releaseLease() {
	if p.commit.Lease != nil {
		p.commit.Lease.Release()
		p.commit.Lease = nil
	}
}

// uploadPack stores the pack under a new name. Garbage collection deletes what failed attempts leave. It returns
// [objstore.ErrNoSpace] unless waitsForSpace.
func (w *writer) uploadPack(ctx context.Context, pack *pendingPack, waitsForSpace func() bool) error {
	entry := pack.commit.Pack
	if entry == nil {
		return nil
	}
	var refusal error
	err := w.retryUntilDone(ctx, "upload", func() (err error) {
		pack.releaseLease()
		if pack.commit.Lease, err = w.leases.Acquire(ctx); err != nil {
			return err
		}
		if err := failpoint.Hit("writer/before-upload"); err != nil {
			return err
		}
		entry.Object = pack.commit.Lease.NewObjectName()
		if entry.Locations, err = w.Objects.Put(ctx, entry.Object, pack.data); errors.Is(err, objstore.ErrNoSpace) && !waitsForSpace() {
			refusal = err
			return nil
		}
		return errors.Join(err, failpoint.Hit("writer/after-upload"))
	})
	return errors.Join(err, refusal)
}

// deleteUnsubmittedPack frees the space of a pack at once. Garbage collection would wait for the end of its lease.
//
// REQUIRES: no commit of pack was attempted, and none will be.
func (w *writer) deleteUnsubmittedPack(ctx context.Context, pack *pendingPack) {
	entry := pack.commit.Pack
	if entry == nil || len(entry.Locations) == 0 {
		return
	}
	if err := w.Objects.Delete(ctx, entry.Object, entry.Locations...); err != nil {
		w.logger.Warn("an abandoned pack is left to garbage collection", "object", entry.Object, "error", err)
	}
}

// commitPack repeats the commit while its outcome is unknown, and then trims the queue.
func (w *writer) commitPack(ctx context.Context, pack *pendingPack) error {
	// A restore can lose a confirmation. It ends every upload lease, so the commit itself rejects a pack with an earlier one.
	if lease := pack.commit.Lease; lease != nil && clusterview.IsRestoredBetween(pack.commit.ClaimRevision, lease.ID) {
		return errRestoredSinceClaims
	}
	var rejection error
	err := w.retryUntilDone(ctx, "commit", func() error {
		start := time.Now()
		_, err := w.Partitions.CommitPack(ctx, pack.commit)
		if err == nil {
			w.metrics.commitSeconds.Observe(time.Since(start).Seconds())
		}
		if errors.Is(err, metaapi.ErrUnavailable) || errors.Is(err, metaapi.ErrFull) {
			return err
		}
		rejection = err
		return nil
	})
	if err = errors.Join(err, rejection); err != nil {
		return err
	}
	traceCommit(pack.commit)
	for _, count := range pack.scope.duplicates {
		w.metrics.duplicates.Add(float64(count.Requests))
		w.metrics.duplicateEvents.Add(float64(count.Events))
	}
	w.duplicates.Add(pack.scope.duplicates)
	if entry := pack.commit.Pack; entry != nil {
		w.recordCommit(entry)
	}
	go w.trimPartitions(ctx, pack.commit.Advances)
	return nil
}

func (w *writer) recordCommit(entry *packmeta.Pack) {
	w.metrics.bytes.Add(float64(entry.Size))
	for index := range entry.Segments {
		w.metrics.events.Add(float64(entry.Segments[index].RowCount))
	}
	for _, r := range entry.Quarantined {
		w.metrics.quarantined.Inc()
		if !r.IsClaimDeferred() && !r.IsWithheld() { // The controller reports the withheld records, and a deferred claim that it cannot decide.
			w.logger.Error("record quarantined", "tenant", r.Tenant.ID, "partition", r.Partition, "offset", r.QueueOffset, "object", entry.Object, "error", r.Reason)
		}
	}
}

// trimPartitions makes one attempt to trim the records of a commit. The next commit, or the controller, repeats a trim that failed.
func (w *writer) trimPartitions(ctx context.Context, advances []metastore.Advance) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), recovery.TrimTimeout)
	defer cancel()
	if failpoint.Hit("writer/before-trim") != nil {
		return
	}
	positions, err := w.readLoggedPositions(ctx, advances)
	if err != nil {
		w.logger.Warn("trim failed", "error", err)
		return
	}
	var group sync.WaitGroup
	for _, advance := range advances {
		if positions[advance.Partition].Offset < advance.Next.Offset {
			continue
		}
		group.Go(func() {
			if err := w.Queue.Trim(ctx, advance.Partition, queue.Position(advance.Next)); err != nil {
				w.logger.Warn("trim failed", "partition", advance.Partition, "offset", advance.Next.Offset, "error", err)
			}
		})
	}
	group.Wait()
}

// readLoggedPositions syncs the change log, and returns the positions that it has of the partitions in advances. A writer can outlive a
// restore or a rollback that lost its commit. So a position counts only if one generation of the store has it before and after the sync.
func (w *writer) readLoggedPositions(ctx context.Context, advances []metastore.Advance) (map[uint32]clusterview.Position, error) {
	partitions := make([]uint32, len(advances))
	for index, advance := range advances {
		partitions[index] = advance.Partition
	}
	revision := w.Views.GetView().Revision
	before, err := w.Partitions.GetPositions(ctx, partitions...)
	if err == nil {
		err = w.SyncChangeLog(ctx)
	}
	if err != nil || clusterview.IsRestoredBetween(revision, w.Views.GetView().Revision) {
		return nil, err
	}
	positions, err := w.Partitions.GetPositions(ctx, partitions...)
	for partition, position := range positions {
		if before[partition].Offset < position.Offset {
			positions[partition] = before[partition]
		}
	}
	return positions, err
}
