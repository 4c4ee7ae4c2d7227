package catalog

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/tenant"
)

// Index holds all entries of the metastore in memory. Of sealed files it knows only the sections that hold them.
// It does no I/O and is safe for concurrent use.
//
// Invariants:
//  1. Whenever the mutex is free, the index equals the metastore's entries at version.Snapshot.
//  2. A fileList is never modified below its length. A listing therefore holds the mutex only to copy one fileList,
//     and a tenant with a million files delays neither the watch nor another tenant.
type Index struct {
	mutex   sync.RWMutex // guards all fields
	version catalogclient.Version
	// entries is split by tier so that compaction planning does not visit the final tier, which is most of it.
	entries [packmeta.TierCount]map[string]packmeta.Entry
	streams map[packmeta.Stream]fileList
	sealed  map[packmeta.Stream]sectionList
	// softDeleted has, by object, the entries with a soft-deleted segment of each stream.
	softDeleted map[packmeta.Stream]map[string]packmeta.Entry
	counts      catalogclient.Counts
	// quarantinedCounts splits counts.Quarantined by tenant. The zero tenant has the records whose header is unreadable.
	quarantinedCounts map[tenant.Ref]int
	// withheldCount is the number of withheld records, which counts omits.
	withheldCount int
	// deferredCounts splits counts.DeferredClaims by tenant.
	deferredCounts map[tenant.Ref]int
	// completeSnapshot is the oldest snapshot that is known to have every record that was in the queue at the last restore. It may be
	// read without the mutex.
	completeSnapshot atomic.Int64
	// restoredDeferredCounts counts each tenant's deferred records before deferredEnds, which the lost store may have replayed.
	deferredEnds           packmeta.DeferredEnds
	restoredDeferredCounts map[tenant.Ref]int
	// replaySnapshots has the last snapshot that has removed a quarantined record of a tenant. An older one may lack its events.
	replaySnapshots map[tenant.Ref]int64
	// commits holds each stream's files that writers committed after commitsFloor, replaced or not, in revision order.
	commits      map[packmeta.Stream][]fileRef
	commitsFloor int64
	// pinnedFloors replaces commitsFloor for the streams of which pins have kept older commits.
	pinnedFloors map[packmeta.Stream]int64
	pins         commitPins
	// returnRevisions has the last swap at which soft-deleted rows of a stream became visible again. No commit has them, so no tail can pass it.
	returnRevisions map[packmeta.Stream]int64
	epochs          tableEpochs
	// deletions has the entries of that tier, and recentDeletions those that apply to commits, whether they still exist or not.
	deletions, recentDeletions deletionSet
	// isReplayPending is true from Reset until prependCommits, which may lower commitsFloor.
	isReplayPending bool
	// locationLists interns the packs' locations. There are few distinct lists, and listings send each only once.
	locationLists map[string][]string
	// changed is closed and replaced whenever version changes.
	changed chan struct{}
}

// NewIndex returns an empty index.
func NewIndex() *Index {
	index := &Index{
		streams: map[packmeta.Stream]fileList{},
		sealed:  map[packmeta.Stream]sectionList{},
		commits: map[packmeta.Stream][]fileRef{},
		changed: make(chan struct{}),

		softDeleted:       map[packmeta.Stream]map[string]packmeta.Entry{},
		returnRevisions:   map[packmeta.Stream]int64{},
		epochs:            newTableEpochs(0),
		deletions:         deletionSet{},
		recentDeletions:   deletionSet{},
		locationLists:     map[string][]string{},
		quarantinedCounts: map[tenant.Ref]int{},
		deferredCounts:    map[tenant.Ref]int{},
		replaySnapshots:   map[tenant.Ref]int64{},
	}
	for tier := range index.entries {
		index.entries[tier] = map[string]packmeta.Entry{}
	}
	return index
}

// Reset replaces the contents with the result of a scan. Readers see the old contents until the new are complete.
func (x *Index) Reset(scan *packmeta.EntryUpdate) {
	fresh := NewIndex()
	fresh.entries[packmeta.TierFinal] = make(map[string]packmeta.Entry, len(scan.Changes))
	// Entries are visited in the order of allocation, and only their small references are sorted.
	refs := map[packmeta.Stream]*[]fileRef{}
	for entry := range scan.ScannedEntries {
		fresh.addEntryLocked(entry, func(stream packmeta.Stream, ref fileRef) {
			if entry.Tier == packmeta.TierManifest {
				return
			}
			list := refs[stream]
			if list == nil {
				list = new([]fileRef)
				refs[stream] = list
			}
			*list = append(*list, ref)
		})
	}
	for stream, list := range refs {
		slices.SortFunc(*list, func(a, b fileRef) int { return cmp.Compare(a.revision, b.revision) })
		fresh.streams[stream] = newFileList(*list)
	}

	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.entries, x.streams, x.counts, x.quarantinedCounts = fresh.entries, fresh.streams, fresh.counts, fresh.quarantinedCounts
	x.deferredCounts, x.withheldCount = fresh.deferredCounts, fresh.withheldCount
	x.recountRestoredDeferredLocked()
	x.sealed, x.returnRevisions, x.epochs = fresh.sealed, fresh.returnRevisions, newTableEpochs(scan.Snapshot)
	x.deletions, x.recentDeletions, x.softDeleted = fresh.deletions, fresh.recentDeletions, fresh.softDeleted
	x.commits, x.commitsFloor, x.pinnedFloors, x.isReplayPending = fresh.commits, scan.Snapshot, nil, true
	x.setVersionLocked(catalogclient.Version{Snapshot: scan.Snapshot, SwapRevision: scan.SwapRevision})
}

// Apply applies the transactions that follow the index's snapshot.
func (x *Index) Apply(update *packmeta.EntryUpdate) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	// Removals are collected first, so that a swap of many inputs copies each affected chunk once.
	edits, outputs := map[packmeta.Stream][]fileEdit{}, map[packmeta.Stream][]fileRef{}
	snapshot, unsealed := max(x.version.Snapshot, update.Snapshot), map[packmeta.Stream][]fileRef{}
	for _, change := range update.Changes {
		old, exists := x.getEntryLocked(change.Object)
		switch {
		case exists:
			x.changeEntryLocked(old, change, snapshot, edits)
		case change.Pack != nil:
			entry := packmeta.NewEntry(change.Pack, change.Revision)
			x.addEntryLocked(entry, func(stream packmeta.Stream, ref fileRef) {
				if entry.OriginalRevision != 0 {
					unsealed[stream] = append(unsealed[stream], ref)
				} else if entry.Tier != packmeta.TierManifest {
					x.streams[stream] = x.streams[stream].appendFile(ref)
				}
				// A section counts as one file, so that sealing looks like a compaction.
				if entry.Tier != packmeta.TierWriter && !change.ErasesRows {
					outputs[stream] = append(outputs[stream], ref)
				}
			})
			x.recordCommitLocked(entry)
			if x.recentDeletions.putEntry(entry); entry.Tier == packmeta.TierDeletion {
				x.epochs.advance(entry.GetDeletedStream(), snapshot)
			}
			if change.RestoresSoftDeletedRows {
				for _, segment := range entry.LiveSegments {
					x.returnRevisions[segment.Stream()] = entry.Revision
					x.epochs.advance(segment.Stream(), snapshot)
				}
			}
		}
	}
	for stream, refs := range unsealed {
		x.streams[stream] = x.streams[stream].insertFiles(refs)
	}
	for stream, streamOutputs := range outputs {
		if edits[stream] == nil {
			x.epochs.recordSwaps(stream, snapshot, streamOutputs, nil)
		}
	}
	for stream, streamEdits := range edits {
		x.epochs.recordSwaps(stream, snapshot, outputs[stream], streamEdits)
		if files := x.streams[stream].applyEdits(streamEdits); files.count > 0 {
			x.streams[stream] = files
		} else {
			delete(x.streams, stream)
		}
	}
	x.setVersionLocked(catalogclient.Version{
		Snapshot:     snapshot,
		SwapRevision: max(x.version.SwapRevision, update.SwapRevision),
	})
}

func (x *Index) setVersionLocked(version catalogclient.Version) {
	x.version = version
	close(x.changed)
	x.changed = make(chan struct{})
}

func (x *Index) internLocationsLocked(locations []string) []string {
	key := make([]byte, 0, 128)
	for _, location := range locations {
		key = catalogclient.AppendString(key, location)
	}
	if interned, exists := x.locationLists[string(key)]; exists {
		return interned
	}
	x.locationLists[string(key)] = locations
	return locations
}

// addEntryLocked leaves the update of streams to addFile.
func (x *Index) addEntryLocked(entry packmeta.Entry, addFile func(packmeta.Stream, fileRef)) {
	entry.Locations = x.internLocationsLocked(entry.Locations)
	x.entries[entry.Tier][entry.Object] = entry
	x.addSectionsLocked(entry)
	x.addSoftDeletedLocked(entry)
	x.deletions.putEntry(entry)
	for item, segment := range entry.LiveSegments {
		addFile(segment.Stream(), newFileRef(entry, segment))
		x.counts.Files += entry.CountFiles(item)
	}
	for _, record := range entry.LiveQuarantined {
		x.countQuarantinedLocked(record, 1)
	}
}

func (x *Index) countQuarantinedLocked(record *packmeta.QuarantinedRecord, delta int) {
	if record.IsWithheld() { // It is not expected to become visible, so no query waits for it.
		x.withheldCount += delta
		return
	}
	x.quarantinedCounts[record.Tenant] += delta
	x.counts.Quarantined += delta
	if record.IsClaimDeferred() {
		x.counts.DeferredClaims += delta
		x.deferredCounts[record.Tenant] += delta
		x.countRestoredDeferredLocked(record, delta)
	}
}

func (x *Index) changeEntryLocked(old packmeta.Entry, change packmeta.EntryChange, snapshot int64, edits map[packmeta.Stream][]fileEdit) {
	updated := old
	if change.Pack != nil {
		// The segments are unchanged, and keeping them keeps the identity of each fileRef.
		pack := *old.Pack
		pack.Locations, pack.Tier = x.internLocationsLocked(change.Pack.Locations), change.Pack.Tier
		updated.Pack = &pack
	} else if !change.IsDeleted {
		updated.Removed, updated.SoftDeleted = change.Removed, change.SoftDeleted
	}
	for item, segment := range old.LiveSegments {
		edit := fileEdit{revision: old.Revision, segment: segment, oldPack: old.Pack, isErasure: change.ErasesRows}
		switch {
		case change.IsDeleted || updated.Removed.Contains(item):
			x.counts.Files -= old.CountFiles(item)
		case change.Pack != nil:
			edit.pack = updated.Pack
		default:
			continue
		}
		edits[segment.Stream()] = append(edits[segment.Stream()], edit)
	}
	for item, record := range old.LiveQuarantined {
		if change.IsDeleted || updated.Removed.Contains(item) {
			x.countQuarantinedLocked(record, -1)
			x.replaySnapshots[record.Tenant] = snapshot
		}
	}
	if change.IsDeleted || updated.Tier != old.Tier {
		delete(x.entries[old.Tier], old.Object)
	}
	x.deletions.removeEntry(old)
	x.removeSoftDeletedLocked(old)
	if x.removeSectionsLocked(old); !change.IsDeleted {
		x.deletions.putEntry(updated)
		x.entries[updated.Tier][updated.Object] = updated
		x.addSectionsLocked(updated)
		x.addSoftDeletedLocked(updated)
	}
}

// GetVersion returns the current version.
func (x *Index) GetVersion() catalogclient.Version {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.version
}

// GetCounts returns the current size.
func (x *Index) GetCounts() catalogclient.Counts {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	counts := x.counts
	for tier, entries := range x.entries {
		counts.Entries[tier] = len(entries)
	}
	return counts
}

// WaitForSnapshot blocks until the index has applied snapshot.
func (x *Index) WaitForSnapshot(ctx context.Context, snapshot int64) error {
	for {
		x.mutex.RLock()
		current, changed := x.version.Snapshot, x.changed
		x.mutex.RUnlock()
		if current >= snapshot {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// GetEntry returns the entry of object.
func (x *Index) GetEntry(object string) (entry packmeta.Entry, exists bool) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.getEntryLocked(object)
}

func (x *Index) getEntryLocked(object string) (entry packmeta.Entry, exists bool) {
	for _, entries := range x.entries {
		if entry, exists = entries[object]; exists {
			break
		}
	}
	return entry, exists
}

// Entries iterates over the entries of the tiers first to last, in no particular order. It is not a snapshot: an
// entry that changes during the iteration may be missed or outdated. The loop body runs without the mutex.
func (x *Index) Entries(first, last packmeta.Tier) iter.Seq[packmeta.Entry] {
	const batchSize = 1024
	return func(yield func(packmeta.Entry) bool) {
		batch := make([]packmeta.Entry, 0, batchSize)
		flush := func() bool {
			stopIndex := slices.IndexFunc(batch, func(entry packmeta.Entry) bool { return !yield(entry) })
			batch = batch[:0]
			return stopIndex < 0
		}
		x.mutex.RLock()
		for tier := first; tier <= last; tier++ {
			for _, entry := range x.entries[tier] {
				if batch = append(batch, entry); len(batch) == batchSize {
					x.mutex.RUnlock()
					if !flush() {
						return
					}
					x.mutex.RLock()
				}
			}
		}
		x.mutex.RUnlock()
		flush()
	}
}
