package quarantine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/controller/swap"
	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/tenant"
)

// replayConcurrency overlaps the round trips of batches, each of which takes an upload and a swap. It bounds the batches of one
// tenant, and the tenants.
const replayConcurrency = 8

// quarantinedItem is a quarantined record and its index in an entry.
type quarantinedItem struct {
	entry  packmeta.Entry
	item   int
	record *packmeta.QuarantinedRecord
}

func (q quarantinedItem) getLocation() dedupclient.Location {
	return dedupclient.Location{Partition: q.record.Partition, Offset: q.record.QueueOffset}
}

// isLate reports whether claims may have expired without regard to the record. They have while a released record was withheld.
func (q quarantinedItem) isLate() bool { return q.record.Reason != packmeta.ReasonClaimDeferred }

// getPointerRequestID returns zero unless the record is an unreadable pointer. It needs no read, since the pack may be unreadable too.
func (q quarantinedItem) getPointerRequestID() [16]byte {
	if !payload.IsUnreadableReason(q.record.Reason) {
		return [16]byte{}
	}
	return payload.ParseRequestID(q.record.Reason)
}

func (m *Manager) listQuarantined() (items []quarantinedItem) {
	for entry := range m.Entries.Entries(packmeta.TierWriter, packmeta.TierWriter) {
		for item, record := range entry.LiveQuarantined {
			items = append(items, quarantinedItem{entry, item, record})
		}
	}
	return items
}

// ReplayRecords makes visible the quarantined records that can now be read and encoded, as after an upgrade or the return of a
// payload. One swap adds the rows and removes the record, so they appear once.
func (m *Manager) ReplayRecords(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(replayConcurrency)
	for _, items := range m.groupQuarantinedByTenant(false) {
		group.Go(func() error { return m.replayItems(ctx, items) })
	}
	return group.Wait()
}

// ReplayDeferredClaims removes or makes visible the records with a deferred claim, once a writer can tell whether another copy is stored.
// It waits for no tenant's pass over its records, since one tenant's backlog or slow lookups would then delay the next pass of all.
func (m *Manager) ReplayDeferredClaims(ctx context.Context) error {
	return m.deferredPasses.startPasses(m.groupQuarantinedByTenant(true), func(items []quarantinedItem) error { return m.replayItems(ctx, items) })
}

func (m *Manager) groupQuarantinedByTenant(isClaimDeferred bool) map[tenant.Ref][]quarantinedItem {
	itemsByTenant := map[tenant.Ref][]quarantinedItem{}
	for _, q := range m.listQuarantined() {
		if q.record.IsClaimDeferred() == isClaimDeferred && !q.record.IsWithheld() && !m.isBeingReleased(q.record) {
			itemsByTenant[q.record.Tenant] = append(itemsByTenant[q.record.Tenant], q)
		}
	}
	return itemsByTenant
}

// replayItems tries each of items, which are of one tenant and in the order of listQuarantined. It returns the first error.
func (m *Manager) replayItems(ctx context.Context, items []quarantinedItem) error {
	// A restore must not make a record withheld again once it has claimed, or has been visible.
	if slices.ContainsFunc(items, func(q quarantinedItem) bool { return q.record.IsReleased() }) {
		if err := m.SyncChangeLog(ctx); err != nil {
			return fmt.Errorf("back up the release of withheld requests: %w", err)
		}
	}
	var group errgroup.Group
	group.SetLimit(replayConcurrency)
	var replayWithRetries func([]quarantinedItem) error
	replayWithRetries = func(items []quarantinedItem) error {
		retries, err := m.attemptReplay(ctx, items)
		for _, part := range retries {
			if !group.TryGo(func() error { return replayWithRetries(part) }) {
				err = cmp.Or(err, replayWithRetries(part))
			}
		}
		return err
	}
	for _, part := range planBatches(items, m.Views.GetView().GetClusterVersion()) {
		group.Go(func() error { return replayWithRetries(part) })
	}
	return group.Wait()
}

// attemptReplay tries items once. It returns the error of a single record, or the smaller batches in which to retry the rest of several.
func (m *Manager) attemptReplay(ctx context.Context, items []quarantinedItem) (retries [][]quarantinedItem, err error) {
	slot, err := m.replaySlots.NewJob(items[0].record.Tenant.ID, 1).Acquire(ctx)
	if err != nil {
		return nil, err
	}
	defer slot.Release()
	// A record may have been replayed, or moved to another pack, after items were listed.
	if items = m.selectLiveItems(items); len(items) == 0 {
		return nil, nil
	}
	if len(items) > 1 {
		return m.replayBatch(ctx, items), nil
	}
	q := items[0]
	err = m.replayRecord(ctx, q, payload.IsUnreadableReason(q.record.Reason))
	if apierror.HasCode(err, payload.ErrWinnerUnreadable.Code) {
		err = m.replayRecord(ctx, q, true)
	}
	if err != nil {
		return nil, fmt.Errorf("replay offset %d of partition %d: %w", q.record.QueueOffset, q.record.Partition, err)
	}
	return nil, nil
}

// selectLiveItems returns those of items that are still quarantined in their pack. REQUIRES: items are of one pack, and not empty.
func (m *Manager) selectLiveItems(items []quarantinedItem) []quarantinedItem {
	entry, exists := m.Entries.GetEntry(items[0].entry.Object)
	return slices.DeleteFunc(slices.Clone(items), func(q quarantinedItem) bool { return !exists || entry.Removed.Contains(q.item) })
}

func (m *Manager) selectCompactorURL() (string, error) {
	compactors := compactorclient.ListAvailableNodes(m.Views.GetView())
	if len(compactors) == 0 {
		return "", errors.New("no compactor is available")
	}
	return compactors[rand.IntN(len(compactors))].URL, nil
}

// replayRecord has a writer drop the duplicates in a record, and a compactor encode the rest.
//
// Invariant: the claims of an unreadable pointer decide nothing. So that pointer, and each copy that loses to it, is stored only by
// an exclusive replay, which finds the rows of the tenant's earlier ones in the stored files.
func (m *Manager) replayRecord(ctx context.Context, q quarantinedItem, isExclusive bool) error {
	compactorURL, err := m.selectCompactorURL()
	if err != nil {
		return err
	}
	replay := &compactorclient.Replay{Pack: objstore.Object{Name: q.entry.Object, Locations: q.entry.Locations}, Record: *q.record}
	encoded, err := replay.ReadRecord(ctx, m.Objects)
	if err != nil {
		return err
	}
	if isExclusive {
		mutex, _ := m.replayMutexes.LoadOrStore(q.record.Tenant, new(sync.Mutex))
		mutex.(*sync.Mutex).Lock()
		defer mutex.(*sync.Mutex).Unlock()
	}
	if replay.Data, err = callWriter(ctx, m, payload.ClaimRecord, &payload.QueuedPointer{
		Pointer: payload.DecodePointer(encoded), Partition: q.record.Partition, QueueOffset: q.record.QueueOffset, Data: encoded,
		IsLate: q.isLate(), IsExclusive: isExclusive,
	}); apierror.HasCode(err, payload.ErrKeyRevoked.Code) {
		return m.withholdPayload(ctx, q, payload.DecodePointer(encoded))
	} else if err != nil {
		return err
	}
	if len(replay.Data) == 0 {
		return m.replaceQuarantined([]quarantinedItem{q}, nil, nil, nil)
	}
	listCopies := func(requestID [16]byte) []quarantinedItem {
		if !isExclusive || requestID == [16]byte{} {
			return nil
		}
		return slices.DeleteFunc(m.listQuarantined(), func(other quarantinedItem) bool { return other.getPointerRequestID() != requestID })
	}
	// A deletion that covers an unreadable pointer also covers the retry that takes its place.
	header, _ := batch.DecodeHeader(replay.Data) // The compactor reports a malformed record.
	replay.Deletions = m.listDeletions(append([]quarantinedItem{q}, listCopies(header.RequestID)...))
	result, err := m.Compactors.ReplayRecord(ctx, compactorURL, replay)
	if err == nil {
		err = m.recordErasedRows(ctx, result.Pack, replay.Deletions, replay.Data)
	}
	if err != nil {
		return err
	}
	return m.replaceQuarantined([]quarantinedItem{q}, result.Pack, listCopies(result.RequestID), replay.Deletions)
}

// replaceQuarantined removes items, which are of one pack, and their unreadable copies, and adds pack unless that is nil. It changes
// nothing if one of items is gone, since pack has its rows. It returns only once the swap is applied or never will be, because a delayed
// one would break the exclusion of the next replay. applied has the deletions whose rows pack lacks.
func (m *Manager) replaceQuarantined(items []quarantinedItem, pack *packmeta.Pack, copies []quarantinedItem, applied catalogclient.Deletions) error {
	for backoff := (retry.Backoff{}); ; {
		err := m.Swapper.Commit(m.lifetime, func(builder *swap.Builder) error {
			entry, exists := builder.GetEntry(items[0].entry.Object)
			if !exists || slices.ContainsFunc(items, func(q quarantinedItem) bool { return entry.Removed.Contains(q.item) }) {
				return nil
			}
			for _, q := range slices.Concat(items, copies) {
				builder.RemoveItem(q.entry.Object, q.item)
			}
			if pack != nil {
				builder.AddPack(pack, nil)
				return m.checkDeletionsApplied(slices.Concat(items, copies), applied)
			}
			return nil
		})
		if !errors.Is(err, metaapi.ErrUnavailable) || !backoff.Wait(m.lifetime) {
			return err
		}
	}
}

// WaitForDeferredClaims returns once the records that have a deferred claim in the current index are replayed or removed.
func (m *Manager) WaitForDeferredClaims(ctx context.Context) error {
	// A record with a deferred claim is committed, but has no rows until it is replayed. Later ones do not count.
	isEarlier := map[dedupclient.Location]bool{}
	for _, q := range m.listQuarantined() {
		isEarlier[q.getLocation()] = q.record.IsClaimDeferred()
	}
	isPending := func(q quarantinedItem) bool { return isEarlier[q.getLocation()] }
	for snapshot := m.Entries.GetVersion().Snapshot; slices.ContainsFunc(m.listQuarantined(), isPending); snapshot = m.Entries.GetVersion().Snapshot {
		if err := m.Entries.WaitForSnapshot(ctx, snapshot+1); err != nil {
			return fmt.Errorf("wait for the replay of quarantined records: %w", err)
		}
	}
	return nil
}
