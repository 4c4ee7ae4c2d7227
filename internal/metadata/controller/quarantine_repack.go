package controller

import (
	"context"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/storage/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/tenant"
)

// repackQuarantined moves record to a pack of its own if the pack of entry, which it keeps alive, has a deleted tenant's bytes.
func (t *term) repackQuarantined(ctx context.Context, entry metastore.Entry, item int, record metastore.QuarantinedRecord) error {
	if !hasRemovedItemOfDeletedTenant(entry, t.Views.GetView()) {
		return nil
	}
	replay := compactorclient.Replay{Pack: objstore.Object{Name: entry.Object, Locations: entry.Locations}, Record: record}
	data, err := replay.ReadRecord(ctx, t.Objects)
	if err != nil {
		return err
	}
	ctx, endLease := context.WithCancel(ctx)
	defer endLease()
	lease, err := t.Metastore.NewUploadLeases(ctx).Acquire(ctx)
	if err != nil {
		return err
	}
	record.Offset = 0
	pack := &metastore.Pack{Object: lease.NewObjectName(), Tier: metastore.TierWriter, Size: record.Size, Quarantined: []metastore.QuarantinedRecord{record}}
	if pack.Locations, err = t.Objects.Put(ctx, pack.Object, data); err != nil {
		return err
	}
	return t.replaceQuarantined(ctx, entry, item, pack)
}

func hasRemovedItemOfDeletedTenant(entry metastore.Entry, view *metastore.View) bool {
	for item := range entry.ItemCount() {
		var owner tenant.Ref
		if item < len(entry.Segments) {
			owner = entry.Segments[item].Tenant
		} else {
			owner = entry.Quarantined[item-len(entry.Segments)].Tenant
		}
		if entry.Removed.Contains(item) && !owner.IsZero() && view.IsTenantDeleted(owner) {
			return true
		}
	}
	return false
}
