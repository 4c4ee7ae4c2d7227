package quarantine

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/tenant"
)

// releaseRecords makes withheld, the withheld records of key, visible, and those that an earlier release has left. It returns the number of both.
//
// Invariant: a record that can be discarded holds no claim. So it is marked as released before its replay, and that mark is in the change log.
func (m *Manager) releaseRecords(ctx context.Context, key tenant.KeyRef, withheld []quarantinedItem) (recordCount int, err error) {
	m.releasingKey.Store(&key)
	defer m.releasingKey.Store(nil)
	markErr := m.markReleased(ctx, withheld)
	released := slices.DeleteFunc(m.listQuarantined(), func(q quarantinedItem) bool { return !q.record.IsReleased() || q.record.GetRevokedKey() != key })
	if err := m.replayItems(ctx, released); err != nil {
		return 0, errors.Join(markErr, fmt.Errorf("the released requests are not all visible yet, and are retried in the background: %w", err))
	}
	return len(released), markErr
}

// isBeingReleased reports whether a running call of releaseRecords replays record.
func (m *Manager) isBeingReleased(record *packmeta.QuarantinedRecord) bool {
	key := m.releasingKey.Load()
	return key != nil && record.IsReleased() && record.GetRevokedKey() == *key
}

// markReleased replaces withheld records by released ones. A swap cannot change a reason, so it copies them to new packs.
// REQUIRES: the caller holds repackMutex.
func (m *Manager) markReleased(ctx context.Context, withheld []quarantinedItem) error {
	damagedCount, err := m.readBatches(ctx, withheld, func(items []quarantinedItem, records []packmeta.QuarantinedRecord, data []byte) error {
		for index := range records {
			records[index].Reason = packmeta.FormatReleasedReason(records[index].GetRevokedKey().KeyID)
		}
		return m.replaceRecords(ctx, items[0].entry, listItemIndexes(items), records, data)
	})
	if err == nil && damagedCount > 0 {
		err = fmt.Errorf("%d withheld requests have no intact copy, and can only be discarded", damagedCount)
	}
	return err
}

// releaseWinners marks those of withheld as released that have won the claim of their request, and returns their number. Another copy may
// have been dropped for such a record. A failed release by an earlier version leaves one, as does a writer that has claimed the record
// before the revocation was committed, and has then crashed. Only the winner of a request claims its events, so these need no lookup.
// REQUIRES: the caller holds repackMutex.
func (m *Manager) releaseWinners(ctx context.Context, withheld []quarantinedItem) (int, error) {
	var winnerCount atomic.Int64
	_, err := m.readBatches(ctx, withheld, func(items []quarantinedItem, records []packmeta.QuarantinedRecord, data []byte) error {
		var candidates, winners []quarantinedItem
		var claims []dedupclient.Claim
		for index, record := range records {
			if header, err := batch.DecodeHeader(data[record.Offset:][:record.Size]); err == nil {
				// A lookup returns its argument if there is no claim, so that must not be the location of a record.
				unused := dedupclient.Location{Partition: record.Partition, Offset: math.MaxInt64}
				candidates, claims = append(candidates, items[index]), append(claims, dedupclient.Claim{RequestID: header.RequestID, Location: unused})
			}
		}
		if len(claims) == 0 {
			return nil
		}
		locations, err := m.WinnerFinder.Claim(ctx, claims)
		if err != nil {
			return fmt.Errorf("look up the claims of withheld requests: %w", err)
		}
		for index, location := range locations {
			if location.RemovePointerFlag() == candidates[index].getLocation() {
				winners = append(winners, candidates[index])
			}
		}
		winnerCount.Add(int64(len(winners)))
		return m.markReleased(ctx, winners)
	})
	return int(winnerCount.Load()), err
}

// releaseUncheckedWinners calls releaseWinners once for each pack with withheld records, so that no winner stays withheld until
// its claim expires. REQUIRES: the caller holds repackMutex.
func (m *Manager) releaseUncheckedWinners(ctx context.Context) error {
	objects := map[string]bool{}
	var unchecked []quarantinedItem
	for _, q := range m.listQuarantined() {
		if q.record.IsWithheld() {
			if objects[q.entry.Object] = true; !m.checkedObjects[q.entry.Object] {
				unchecked = append(unchecked, q)
			}
		}
	}
	_, err := m.releaseWinners(ctx, unchecked)
	if err == nil {
		m.checkedObjects = objects
	}
	return err
}

// batchVisitor receives items of one pack with their result of readQuarantined.
type batchVisitor func(items []quarantinedItem, records []packmeta.QuarantinedRecord, data []byte) error

// readBatches calls visit concurrently for batches of withheld. It omits and counts the records whose copies are all damaged.
func (m *Manager) readBatches(ctx context.Context, withheld []quarantinedItem, visit batchVisitor) (damagedCount int, err error) {
	var total atomic.Int64
	var group errgroup.Group
	group.SetLimit(replayConcurrency)
	for _, items := range planBatches(withheld, release.ClusterVersion3) { // No other node receives these batches.
		group.Go(func() error {
			count, err := m.readBatch(ctx, items, visit)
			total.Add(int64(count))
			return err
		})
	}
	err = group.Wait()
	return int(total.Load()), err
}

// readBatch bisects items if their read fails, so that a damaged record blocks no other.
func (m *Manager) readBatch(ctx context.Context, items []quarantinedItem, visit batchVisitor) (damagedCount int, err error) {
	q := items[0]
	records, data, err := m.readQuarantined(ctx, q.entry, listItemIndexes(items))
	if err == nil {
		return 0, visit(items, records, data)
	}
	if len(items) == 1 {
		source := objstore.Object{Name: q.entry.Object, Locations: q.entry.Locations}
		if errors.Is(m.Objects.ReadIntactCopy(ctx, source, q.record.Offset, make([]byte, q.record.Size), q.record.Checksum), objstore.ErrAllCopiesDamaged) {
			return 1, nil
		}
		return 0, err
	}
	for _, part := range bisectItems(items) {
		count, err := m.readBatch(ctx, part, visit)
		if damagedCount += count; err != nil {
			return damagedCount, err
		}
	}
	return damagedCount, nil
}
