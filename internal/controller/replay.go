package controller

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/tenant"
)

// replayConcurrency overlaps the round trips of records, each of which takes an upload and a swap. It bounds the records of one
// tenant, and the tenants.
const replayConcurrency = 8

// quarantinedItem is a quarantined record and its index in an entry.
type quarantinedItem struct {
	entry  metastore.Entry
	item   int
	record *metastore.QuarantinedRecord
}

func (q quarantinedItem) getLocation() dedupclient.Location {
	return dedupclient.Location{Partition: q.record.Partition, Offset: q.record.QueueOffset}
}

// getPointerRequestID returns zero unless the record is an unreadable pointer. It needs no read, since the pack may be unreadable too.
func (q quarantinedItem) getPointerRequestID() [16]byte {
	if !payload.IsUnreadableReason(q.record.Reason) {
		return [16]byte{}
	}
	return payload.ParseRequestID(q.record.Reason)
}

func (t *term) listQuarantined() (items []quarantinedItem) {
	for entry := range t.Entries.Entries(metastore.TierWriter, metastore.TierWriter) {
		for item, record := range entry.LiveQuarantined {
			items = append(items, quarantinedItem{entry, item, record})
		}
	}
	return items
}

// replayQuarantined makes visible the quarantined records that can now be read and encoded, as after an upgrade or the return of a
// payload. One swap adds the rows and removes the record, so they appear once.
func (t *term) replayQuarantined(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(replayConcurrency)
	for _, items := range t.groupQuarantinedByTenant(false) {
		group.Go(func() error { return t.replayItems(ctx, items) })
	}
	return group.Wait()
}

// replayDeferredClaims removes or makes visible the records with a deferred claim, once a writer can tell whether another copy is stored.
// It waits for no tenant's pass over its records, since one tenant's backlog or slow lookups would then delay the next pass of all.
func (t *term) replayDeferredClaims(ctx context.Context) error {
	return t.deferredPasses.startPasses(t.groupQuarantinedByTenant(true), func(items []quarantinedItem) error { return t.replayItems(ctx, items) })
}

func (t *term) groupQuarantinedByTenant(isClaimDeferred bool) map[tenant.Ref][]quarantinedItem {
	itemsByTenant := map[tenant.Ref][]quarantinedItem{}
	for _, q := range t.listQuarantined() {
		if q.record.IsClaimDeferred() == isClaimDeferred && !q.record.IsWithheld() {
			itemsByTenant[q.record.Tenant] = append(itemsByTenant[q.record.Tenant], q)
		}
	}
	return itemsByTenant
}

// replayItems tries each of items, and returns the first error.
func (t *term) replayItems(ctx context.Context, items []quarantinedItem) error {
	var group errgroup.Group
	group.SetLimit(replayConcurrency)
	for _, q := range items {
		group.Go(func() error {
			slot, err := t.replaySlots.NewJob(q.record.Tenant.ID, 1).Acquire(ctx)
			if err != nil {
				return err
			}
			defer slot.Release()
			if entry, exists := t.Entries.GetEntry(q.entry.Object); !exists || entry.Removed.Contains(q.item) {
				return nil // It was replayed, or moved to another pack, after items were listed.
			}
			err = t.replayRecord(ctx, q, payload.IsUnreadableReason(q.record.Reason))
			if apierror.HasCode(err, payload.ErrWinnerUnreadable.Code) {
				err = t.replayRecord(ctx, q, true)
			}
			if err != nil {
				return fmt.Errorf("replay offset %d of partition %d: %w", q.record.QueueOffset, q.record.Partition, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// replayRecord has a writer drop the duplicates in a record, and a compactor encode the rest.
//
// Invariant: the claims of an unreadable pointer decide nothing. So that pointer, and each copy that loses to it, is stored only by
// an exclusive replay, which finds the rows of the tenant's earlier ones in the stored files.
func (t *term) replayRecord(ctx context.Context, q quarantinedItem, isExclusive bool) error {
	compactors := t.listAvailableCompactors()
	if len(compactors) == 0 {
		return errors.New("no compactor is available")
	}
	replay := &compactorclient.Replay{Pack: objstore.Object{Name: q.entry.Object, Locations: q.entry.Locations}, Record: *q.record}
	encoded, err := replay.ReadRecord(ctx, t.Objects)
	if err != nil {
		return err
	}
	if isExclusive {
		mutex, _ := t.replayMutexes.LoadOrStore(q.record.Tenant, new(sync.Mutex))
		mutex.(*sync.Mutex).Lock()
		defer mutex.(*sync.Mutex).Unlock()
	}
	if replay.Data, err = t.claimRecord(ctx, &payload.QueuedPointer{
		Pointer: payload.DecodePointer(encoded), Partition: q.record.Partition, QueueOffset: q.record.QueueOffset, Data: encoded,
		IsLate: !q.record.IsClaimDeferred(), IsExclusive: isExclusive,
	}); err != nil {
		return err
	}
	if len(replay.Data) == 0 {
		return t.replaceQuarantined(q, nil, nil)
	}
	result, err := t.Compactors.ReplayRecord(ctx, compactors[rand.IntN(len(compactors))].URL, replay)
	if err != nil {
		return err
	}
	var copies []quarantinedItem
	if isExclusive && result.RequestID != [16]byte{} {
		copies = slices.DeleteFunc(t.listQuarantined(), func(other quarantinedItem) bool { return other.getPointerRequestID() != result.RequestID })
	}
	return t.replaceQuarantined(q, result.Pack, copies)
}

// replaceQuarantined removes a quarantined record and its unreadable copies, and adds pack unless that is nil. It returns only once the swap
// is applied or never will be, because a delayed one would break the exclusion of the next replay.
func (t *term) replaceQuarantined(q quarantinedItem, pack *metastore.Pack, copies []quarantinedItem) error {
	for backoff := (retry.Backoff{}); ; {
		err := t.swapper.commit(t.lifetime, func(builder *swapBuilder) error {
			if !builder.removeItem(q.entry.Object, q.item) || pack == nil {
				return nil
			}
			builder.staged[pack.Object] = &stagedEntry{Entry: metastore.Entry{Pack: pack}, isAdded: true}
			for _, other := range copies {
				builder.removeItem(other.entry.Object, other.item)
			}
			return nil
		})
		if !errors.Is(err, metastore.ErrUnavailable) || !backoff.Wait(t.lifetime) {
			return err
		}
	}
}
