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

// listUnloggedDeletions returns, by object, the revision of each deletion's entry that follows restoredRevision and has a tombstone.
func (f Finisher) listUnloggedDeletions(ctx context.Context, storageID string, restoredRevision int64) (map[string]int64, error) {
	names, err := listObjectNames(ctx, f.Store, packmeta.FormatTombstonePrefix(storageID))
	if err != nil {
		return nil, fmt.Errorf("list the tombstones of deletions: %w", err)
	}
	entryRevisions := map[string]int64{}
	for _, name := range names {
		if tombstone, err := packmeta.ParseTombstone(storageID, name); err != nil {
			return nil, err
		} else if tombstone.Revision > restoredRevision {
			entryRevisions[tombstone.Object] = tombstone.Revision
		}
	}
	return entryRevisions, nil
}

// selectDeletions returns the last intact intent of each deletion that follows the restored revision, ascending by revision. With a
// tombstone, that is the last revision before the entry. isComplete is false if it omits such a deletion, because its object is collected,
// no copy is intact, or view lacks the tenant.
func (f Finisher) selectDeletions(ctx context.Context, view *clusterview.View, storageID string, intents []packmeta.Intent) (selected []packmeta.Intent, isComplete bool, err error) {
	unmatchedRevisions, err := f.listUnloggedDeletions(ctx, storageID, view.Restore.Revision)
	if err != nil {
		return nil, false, err
	}
	intents = slices.Clone(intents)
	for index, intent := range intents {
		if entryRevision, exists := unmatchedRevisions[intent.Pack.Object]; exists {
			intents[index].Revision = entryRevision - 1
			delete(unmatchedRevisions, intent.Pack.Object)
		}
	}
	intents = slices.DeleteFunc(intents, func(intent packmeta.Intent) bool {
		return intent.Pack.Tier != packmeta.TierDeletion || intent.Revision < view.Restore.Revision
	})
	slices.SortFunc(intents, func(a, b packmeta.Intent) int { return cmp.Compare(b.Revision, a.Revision) })
	type deletionKey struct {
		owner tenant.Ref
		id    string
	}
	isSelected, isComplete := map[deletionKey]bool{}, len(unmatchedRevisions) == 0
	for _, intent := range intents {
		key := deletionKey{intent.Pack.Segments[0].Tenant, intent.Pack.Deletion.ID}
		if isSelected[key] {
			continue
		}
		if owner, exists := view.GetTenant(key.owner.ID); exists && owner.Ref() == key.owner {
			if isSelected[key], err = f.hasIntactCopy(ctx, intent.Pack); err != nil {
				return nil, false, err
			}
		}
		if isComplete = isComplete && isSelected[key]; isSelected[key] {
			selected = append(selected, intent)
		}
	}
	slices.Reverse(selected)
	return selected, isComplete, nil
}

// redoDeletion adds the entry of a deletion that was requested after restoredRevision. The controller then writes its record.
//
// Invariant: such a deletion covered every file and quarantined record of the restored store, and redonePacks. Once a writer has committed
// events of its tenant to that store, an entry could also cover some that were sent after the deletion, so none is added.
func (f Finisher) redoDeletion(ctx context.Context, restoredRevision int64, deletion *packmeta.Pack, redonePacks []string) (isAdded bool, err error) {
	scan, err := f.Metastore.ScanEntries(ctx)
	if err != nil {
		return false, err
	}
	owner, quarantineEnds := deletion.Segments[0].Tenant, map[uint32]uint64{}
	for entry := range scan.ScannedEntries {
		isLater := entry.Revision > restoredRevision
		if entry.Tier == packmeta.TierDeletion && isLater && entry.GetDeletedStream().Tenant == owner && entry.Deletion.ID == deletion.Deletion.ID {
			return false, nil // An earlier attempt has added it.
		}
		mayHaveLaterRows := isLater && entry.Tier <= packmeta.TierManifest && !isRedoneCommit(entry) && !slices.Contains(redonePacks, entry.Object)
		for _, segment := range entry.StoredSegments {
			if mayHaveLaterRows && segment.Tenant == owner && segment.NewestRevision > restoredRevision {
				return false, nil
			}
		}
		for _, record := range entry.LiveQuarantined {
			if record.Tenant == owner {
				if mayHaveLaterRows {
					return false, nil
				}
				quarantineEnds[record.Partition] = max(quarantineEnds[record.Partition], record.QueueOffset+1)
			}
		}
	}
	deletion.Deletion.QuarantineEnds = quarantineEnds
	err = f.Metastore.Recovery.AddRestoredDeletion(ctx, deletion, scan.Snapshot)
	return err == nil, err
}

// isRedoneCommit reports whether a restore has added entry: only then is a writer's pack named with a lease of the lost store.
func isRedoneCommit(entry packmeta.Entry) bool {
	lease, err := packmeta.ParseObjectLease(entry.Object)
	return err == nil && entry.Tier == packmeta.TierWriter && clusterview.GetRestoreGeneration(lease) < clusterview.GetRestoreGeneration(entry.Revision)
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
