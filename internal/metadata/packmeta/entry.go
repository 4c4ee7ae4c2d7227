package packmeta

import "math"

// Entry is a committed pack and the items that have since been removed from it. Its Pack is immutable and shared.
type Entry struct {
	*Pack
	// Revision is the revision of the transaction that first added the entry. Sealing and unsealing keep it.
	Revision int64
	// Removed holds the items that compaction, retention or tenant deletion has removed. The entry is deleted together
	// with its last item that is live or soft-deleted, or later if it [Entry.HasUncountedUsage].
	Removed ItemSet
	// SoftDeleted is the removed segments whose bytes are kept, so that compaction can restore them. It is nil if there is none.
	SoftDeleted ItemSet
}

// NewEntry returns the entry of a pack committed at revision. It sets the revisions of a writer's segments in pack.
func NewEntry(pack *Pack, revision int64) Entry {
	for index := range pack.Segments {
		if segment := &pack.Segments[index]; segment.NewestRevision == 0 {
			segment.OldestRevision, segment.NewestRevision = revision, revision
		}
	}
	return Entry{Pack: pack, Revision: revision}
}

// IsEmpty reports whether no item is live or soft-deleted.
func (e Entry) IsEmpty() bool {
	return e.Removed.Count() == e.ItemCount() && e.SoftDeleted.Count() == 0
}

// LiveSegments iterates over the segments that hold events and have not been removed, with their item indexes.
func (e Entry) LiveSegments(yield func(int, *Segment) bool) {
	if e.Tier > TierManifest {
		return
	}
	for index := range e.Segments {
		if !e.Removed.Contains(index) && !yield(index, &e.Segments[index]) {
			return
		}
	}
}

// StoredSegments iterates over the segments that are live or soft-deleted, with their item indexes.
func (e Entry) StoredSegments(yield func(int, *Segment) bool) {
	for index := range e.Segments {
		if (!e.Removed.Contains(index) || e.SoftDeleted.Contains(index)) && !yield(index, &e.Segments[index]) {
			return
		}
	}
}

// LiveQuarantined iterates over the quarantined records that have not been removed, with their item indexes.
func (e Entry) LiveQuarantined(yield func(int, *QuarantinedRecord) bool) {
	for index := range e.Quarantined {
		if item := len(e.Segments) + index; !e.Removed.Contains(item) && !yield(item, &e.Quarantined[index]) {
			return
		}
	}
}

// EntryUpdate is the effect on the entries of zero or more whole transactions.
type EntryUpdate struct {
	// Revision is the metastore revision up to which the update is complete. A watch resumes after it.
	Revision int64
	// Snapshot is the revision of the last transaction that changed an entry, or 0 if the update has none.
	Snapshot int64
	// SwapRevision is the revision of the last [Swap], or 0 if the update has none.
	SwapRevision int64
	// Changes is in commit order, or in key order for a scan. Either way a pack precedes its removed items.
	Changes []EntryChange
}

// EntryChange is one of three changes to the entry of Object.
type EntryChange struct {
	Object string
	// Pack, if set, adds the entry with the given Revision. If the entry exists, only its locations and tier differ.
	Pack     *Pack
	Revision int64
	// RestoresSoftDeletedRows means that Pack was added by a swap with [Swap.RestoresSoftDeletedRows]. Only a watch sets it.
	RestoresSoftDeletedRows bool
	// ErasesRows means that the change is part of a swap with [Swap.ErasesRows]. Only a watch sets it.
	ErasesRows bool
	// Removed, if set, replaces the entry's removed items with a superset, and SoftDeleted then replaces its soft-deleted items.
	Removed, SoftDeleted ItemSet
	// IsDeleted deletes the entry.
	IsDeleted bool
}

// NoCompleteSnapshot is the result of [metastore.EntryStore.FindCompleteSnapshot] while there is none. It exceeds every snapshot.
const NoCompleteSnapshot = math.MaxInt64

// ScannedEntries iterates over the entries of u, which is the result of a scan.
func (u *EntryUpdate) ScannedEntries(yield func(Entry) bool) {
	for index, change := range u.Changes {
		if change.Pack == nil {
			continue
		}
		entry := NewEntry(change.Pack, change.Revision)
		if next := index + 1; next < len(u.Changes) && u.Changes[next].Object == entry.Object {
			entry.Removed, entry.SoftDeleted = u.Changes[next].Removed, u.Changes[next].SoftDeleted
		}
		if !yield(entry) {
			return
		}
	}
}
