package controller

import (
	"context"
	"errors"
	"fmt"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/storage/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/tenant"
)

// sweepQuarantine reports the withheld records, and frees the packs that only quarantined records keep alive. So no tenant's record
// keeps the deleted or expired bytes of another.
//
// Invariant: a record moves at most once, since its new pack has no segment and no record of another tenant.
func (t *term) sweepQuarantine(ctx context.Context) error {
	t.reportWithheldRecords()
	if !t.quarantineMutex.TryLock() {
		return nil // The next sweep follows the operator's decision.
	}
	defer t.quarantineMutex.Unlock()
	var errs []error
	for entry := range t.Entries.Entries(metastore.TierWriter, metastore.TierWriter) {
		for _, items := range groupPinningRecords(entry) {
			if err := t.repackQuarantined(ctx, entry, items); err != nil {
				errs = append(errs, fmt.Errorf("move the quarantined records of %s: %w", entry.Object, err))
			}
		}
	}
	return errors.Join(errs...)
}

// groupPinningRecords returns the items of the live quarantined records by tenant, if entry has no live segment and its pack is
// not yet that of one tenant's records.
func groupPinningRecords(entry metastore.Entry) map[tenant.Ref][]int {
	if len(entry.Quarantined) == 0 {
		return nil
	}
	isShared := len(entry.Segments) > 0
	for _, record := range entry.Quarantined {
		isShared = isShared || record.Tenant != entry.Quarantined[0].Tenant
	}
	for item := range entry.Segments {
		if !entry.Removed.Contains(item) {
			return nil
		}
	}
	if !isShared {
		return nil
	}
	itemsByTenant := map[tenant.Ref][]int{}
	for item, record := range entry.LiveQuarantined {
		itemsByTenant[record.Tenant] = append(itemsByTenant[record.Tenant], item)
	}
	return itemsByTenant
}

// repackQuarantined moves the quarantined records that are items of entry to a new pack.
func (t *term) repackQuarantined(ctx context.Context, entry metastore.Entry, items []int) error {
	pack := &metastore.Pack{Tier: metastore.TierWriter}
	var data []byte
	for _, item := range items {
		replay := compactorclient.Replay{Pack: objstore.Object{Name: entry.Object, Locations: entry.Locations}, Record: entry.Quarantined[item-len(entry.Segments)]}
		encoded, err := replay.ReadRecord(ctx, t.Objects)
		if err != nil {
			return err
		}
		replay.Record.Offset = int64(len(data))
		data, pack.Quarantined = append(data, encoded...), append(pack.Quarantined, replay.Record)
	}
	ctx, endLease := context.WithCancel(ctx)
	defer endLease()
	lease, err := t.Metastore.NewUploadLeases(ctx).Acquire(ctx)
	if err != nil {
		return err
	}
	pack.Object, pack.Size = lease.NewObjectName(), int64(len(data))
	if pack.Locations, err = t.Objects.Put(ctx, pack.Object, data); err != nil {
		return err
	}
	return t.swapper.commit(ctx, func(builder *swapBuilder) error {
		moved := &stagedEntry{Entry: metastore.Entry{Pack: pack}, isAdded: true}
		for index, item := range items {
			if !builder.removeItem(entry.Object, item) { // It was replayed or has expired meanwhile.
				moved.Removed.Add(index)
				moved.isTrimmed = true
			}
		}
		if moved.Removed.Count() < len(items) {
			builder.staged[pack.Object] = moved
		}
		return nil
	})
}
