package erasure

import (
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/tenant"
)

// groupTrimmedEntries returns, by tenant, the entries whose packs still have the bytes of one of its removed items.
func (s *sweep) groupTrimmedEntries() map[tenant.Ref][]packmeta.Entry {
	groups := map[tenant.Ref][]packmeta.Entry{}
	for _, tier := range s.getEntries().ByTier[:packmeta.TierFinal+1] {
		for _, entry := range tier {
			for item := 0; entry.Removed != nil && item < entry.ItemCount(); item++ {
				if !isDropped(entry, item) {
					continue
				}
				owner := getItemTenant(entry, item)
				if group := groups[owner]; len(group) == 0 || group[len(group)-1].Pack != entry.Pack {
					groups[owner] = append(group, entry)
				}
			}
		}
	}
	return groups
}

func isDropped(entry packmeta.Entry, item int) bool {
	return entry.Removed.Contains(item) && !entry.SoftDeleted.Contains(item)
}

func getItemTenant(entry packmeta.Entry, item int) tenant.Ref {
	if item < len(entry.Segments) {
		return entry.Segments[item].Tenant
	}
	return entry.Quarantined[item-len(entry.Segments)].Tenant
}

// mayHaveDeletedBytes reports whether a removed item of entry can have an event of record. Besides the replaced files, that includes the
// output of a merge that the deletion has overtaken, which is added as removed.
func mayHaveDeletedBytes(entry packmeta.Entry, record *metastore.DeletionRecord) bool {
	for item := 0; entry.Revision <= record.CleanSnapshot && item < entry.ItemCount(); item++ {
		if !isDropped(entry, item) || getItemTenant(entry, item) != record.Tenant {
			continue
		} else if item >= len(entry.Segments) {
			return true
		}
		if s := &entry.Segments[item]; s.Table == record.Table && s.OldestRevision < record.Snapshot && s.MinTime <= record.MaxTime && record.MinTime <= s.MaxTime {
			return true
		}
	}
	return false
}

// checkSharedPacks has compaction copy the other files out of the packs that keep deleted bytes, and reports whether none is left. The
// files of a writer's pack are merged within a minute anyway.
func (s *sweep) checkSharedPacks(record *metastore.DeletionRecord, _ *stageProgress) (isEnded bool, err error) {
	isEnded = true
	for _, entry := range s.getTrimmedEntries()[record.Tenant] {
		if !mayHaveDeletedBytes(entry, record) {
			continue
		}
		isEnded = false
		for item := range entry.StoredSegments {
			if entry.Tier != packmeta.TierWriter || entry.SoftDeleted.Contains(item) {
				s.requestRewrite(entry.Object, item)
			}
		}
	}
	if isEnded {
		record.CleanSnapshot = s.getEntries().Snapshot
	}
	return isEnded, nil
}

// checkReplacedPacks reports whether garbage collection has deleted the packs of the tenant that were replaced up to the clean snapshot,
// and the predicate. It keeps them for running queries and for the backups that name them.
func (s *sweep) checkReplacedPacks(record *metastore.DeletionRecord, _ *stageProgress) (bool, error) {
	garbage, err := s.getGarbage()
	return !slices.ContainsFunc(garbage, func(replaced metastore.GarbageRecord) bool {
		if replaced.Revision > record.CleanSnapshot || replaced.Tenants == nil {
			return replaced.Revision <= record.CleanSnapshot
		}
		_, isSharer := slices.BinarySearch(replaced.Tenants.Sharers, record.Tenant.Incarnation)
		return isSharer || slices.Contains(replaced.Tenants.Owners, record.Tenant.Incarnation)
	}), err
}

// checkOrphans reports whether the object store has no pack left that was uploaded up to the clean snapshot and never committed, and no
// copy whose deletion has failed.
func (s *sweep) checkOrphans(record *metastore.DeletionRecord, progress *stageProgress) (bool, error) {
	lease, isKnown := s.FindOldestOrphanLease(progress.startTime)
	return isKnown && lease > record.CleanSnapshot, nil
}
