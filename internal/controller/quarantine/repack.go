package quarantine

import (
	"context"
	"errors"
	"fmt"

	"github.com/zorvane/zorvane/internal/controller/swap"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/tenant"
)

// SweepPacks reports the withheld records, releases those that hold a claim, and frees the packs that only quarantined records keep alive. So no tenant's record
// keeps the deleted or expired bytes of another.
//
// Invariant: a record moves at most once, since its new pack has no segment and no record of another tenant.
func (m *Manager) SweepPacks(ctx context.Context) error {
	m.reportWithheldRecords()
	if !m.repackMutex.TryLock() {
		return nil // The next sweep follows the operator's decision.
	}
	defer m.repackMutex.Unlock()
	var errs []error
	for entry := range m.Entries.Entries(packmeta.TierWriter, packmeta.TierWriter) {
		for _, items := range groupPinningRecords(entry) {
			if err := m.repackQuarantined(ctx, entry, items); err != nil {
				errs = append(errs, fmt.Errorf("move the quarantined records of %s: %w", entry.Object, err))
			}
		}
	}
	return errors.Join(append(errs, m.releaseUncheckedWinners(ctx))...)
}

// groupPinningRecords returns the items of the live quarantined records by tenant, if entry has no live segment and its pack is
// not yet that of one tenant's records.
func groupPinningRecords(entry packmeta.Entry) map[tenant.Ref][]int {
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

// readQuarantined returns the concatenation of the quarantined records that are items of entry, and their descriptions with offsets
// into it. One request reads them all, since a pack can have thousands. Only a record that fails its checksum is read again.
func (m *Manager) readQuarantined(ctx context.Context, entry packmeta.Entry, items []int) (records []packmeta.QuarantinedRecord, data []byte, err error) {
	source, start, end := objstore.Object{Name: entry.Object, Locations: entry.Locations}, entry.Size, int64(0)
	for _, item := range items {
		record := entry.Quarantined[item-len(entry.Segments)]
		records, start, end = append(records, record), min(start, record.Offset), max(end, record.Offset+record.Size)
	}
	span, err := m.Objects.ReadRange(ctx, source, start, end-start)
	if err != nil {
		return nil, nil, err
	}
	for index, record := range records {
		encoded := span[record.Offset-start:][:record.Size]
		if crc32c.Checksum(encoded) != record.Checksum {
			if err := m.Objects.ReadIntactCopy(ctx, source, record.Offset, encoded, record.Checksum); err != nil {
				return nil, nil, err
			}
		}
		records[index].Offset, data = int64(len(data)), append(data, encoded...)
	}
	return records, data, nil
}

// repackQuarantined moves the quarantined records that are items of entry to a new pack.
func (m *Manager) repackQuarantined(ctx context.Context, entry packmeta.Entry, items []int) error {
	records, data, err := m.readQuarantined(ctx, entry, items)
	if err != nil {
		return err
	}
	return m.replaceRecords(ctx, entry, items, records, data)
}

// replaceRecords replaces items of entry by a new pack of records, which are parallel to items and have offsets into data.
func (m *Manager) replaceRecords(ctx context.Context, entry packmeta.Entry, items []int, records []packmeta.QuarantinedRecord, data []byte) error {
	ctx, endLease := context.WithCancel(ctx)
	defer endLease()
	lease, err := m.Metastore.NewUploadLeases(ctx).Acquire(ctx)
	if err != nil {
		return err
	}
	pack := &packmeta.Pack{Object: lease.NewObjectName(), Tier: packmeta.TierWriter, Size: int64(len(data)), Quarantined: records}
	if pack.Locations, err = m.Objects.Put(ctx, pack.Object, data); err != nil {
		return err
	}
	return m.Swapper.Commit(ctx, func(builder *swap.Builder) error {
		var removed packmeta.ItemSet
		for index, item := range items {
			if !builder.RemoveItem(entry.Object, item) { // It was replayed or has expired meanwhile.
				removed.Add(index)
			}
		}
		if removed.Count() < len(items) {
			builder.AddPack(pack, removed)
		}
		return nil
	})
}
