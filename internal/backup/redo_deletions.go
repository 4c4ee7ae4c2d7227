package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/clocklog"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/tenant"
)

// redoDeletions adds the entries of the deletions that were requested after the restored revision, and returns their number. The
// controller then writes their records.
//
// Invariant: such a deletion covered every file and quarantined record of the restored store. Once a writer has committed events of its
// tenant to that store, an entry could also cover some that were sent after the deletion, so none is added.
func (f Finisher) redoDeletions(ctx context.Context, view *clusterview.View, intents []packmeta.Intent) (count int, err error) {
	intents = slices.DeleteFunc(slices.Clone(intents), func(intent packmeta.Intent) bool {
		if intent.Pack.Tier != packmeta.TierDeletion || intent.Revision < view.Restore.Revision {
			return true
		}
		owner, exists := view.GetTenant(intent.Pack.Segments[0].Tenant.ID)
		return !exists || owner.Ref() != intent.Pack.Segments[0].Tenant
	})
	if len(intents) == 0 {
		return 0, nil
	}
	scan, err := f.Metastore.ScanEntries(ctx)
	if err != nil {
		return 0, err
	}
	type deletionKey struct {
		owner tenant.Ref
		id    string
	}
	isAdded, hasLaterRows, quarantineEnds := map[deletionKey]bool{}, map[tenant.Ref]bool{}, map[tenant.Ref]map[uint32]uint64{}
	for entry := range scan.ScannedEntries {
		isLater := entry.Revision > view.Restore.Revision
		if entry.Tier == packmeta.TierDeletion && isLater { // An earlier attempt has added it.
			isAdded[deletionKey{entry.GetDeletedStream().Tenant, entry.Deletion.ID}] = true
		}
		for _, segment := range entry.StoredSegments {
			if entry.Tier <= packmeta.TierManifest && segment.NewestRevision > view.Restore.Revision {
				hasLaterRows[segment.Tenant] = true
			}
		}
		for _, record := range entry.LiveQuarantined {
			if hasLaterRows[record.Tenant] = hasLaterRows[record.Tenant] || isLater; quarantineEnds[record.Tenant] == nil {
				quarantineEnds[record.Tenant] = map[uint32]uint64{}
			}
			quarantineEnds[record.Tenant][record.Partition] = max(quarantineEnds[record.Tenant][record.Partition], record.QueueOffset+1)
		}
	}
	snapshot := scan.Snapshot
	slices.SortFunc(intents, func(a, b packmeta.Intent) int { return cmp.Compare(b.Revision, a.Revision) })
	for _, intent := range intents {
		key := deletionKey{intent.Pack.Segments[0].Tenant, intent.Pack.Deletion.ID}
		if isAdded[key] || hasLaterRows[key.owner] {
			continue
		} else if isIntact, err := f.hasIntactCopy(ctx, intent.Pack); err != nil {
			return count, err
		} else if !isIntact {
			continue
		}
		intent.Pack.Deletion.QuarantineEnds = quarantineEnds[key.owner]
		if snapshot, err = f.Metastore.Recovery.AddRestoredDeletion(ctx, intent.Pack, snapshot); err != nil {
			return count, fmt.Errorf("repeat deletion %s of tenant %s: %w", key.id, key.owner.ID, err)
		}
		isAdded[key], count = true, count+1
	}
	return count, nil
}

// findRestoredTime returns the latest time that the restored store proves to precede revision. It is zero if there is none.
func (f Finisher) findRestoredTime(ctx context.Context, revision int64) (restoredTime time.Time, err error) {
	clock, err := clocklog.ReadState(ctx, f.Metastore)
	if err != nil {
		return restoredTime, err
	}
	for _, tick := range clock.BuildLog(clock.ClusterTime) {
		if tick.Snapshot <= revision {
			restoredTime = tick.WallTime
		}
	}
	backups, err := f.Metastore.Recovery.ListBackups(ctx)
	for _, b := range backups {
		if b.StartRevision <= revision && b.Time.After(restoredTime) {
			restoredTime = b.Time
		}
	}
	return restoredTime, err
}
