package metastore

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
)

// Entry is a committed pack and the items that have since been removed from it. Its Pack is immutable and shared.
type Entry struct {
	*Pack
	// Revision is the revision of the transaction that added the entry.
	Revision int64
	// Removed holds the items that compaction, retention or tenant deletion has removed. The entry is deleted together
	// with its last item.
	Removed ItemSet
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

// LiveSegments iterates over the segments that have not been removed, with their item indexes.
func (e Entry) LiveSegments(yield func(int, *Segment) bool) {
	for index := range e.Segments {
		if !e.Removed.Contains(index) && !yield(index, &e.Segments[index]) {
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

// ItemSet is a bitmap of item indexes. The nil value is empty.
type ItemSet []uint64

// maxItemCount bounds the indexes in a stored ItemSet. A pack with more items would not fit in a transaction.
const maxItemCount = 1 << 22

// Contains reports whether item is in the set.
func (s ItemSet) Contains(item int) bool {
	return item>>6 < len(s) && s[item>>6]&(1<<(item&63)) != 0
}

// Add inserts item in place. Clone a set that belongs to an [Entry] first.
func (s *ItemSet) Add(item int) {
	for item>>6 >= len(*s) {
		*s = append(*s, 0)
	}
	(*s)[item>>6] |= 1 << (item & 63)
}

// Count returns the number of items in the set.
func (s ItemSet) Count() int {
	count := 0
	for _, word := range s {
		count += bits.OnesCount64(word)
	}
	return count
}

// encodeItemSet stores a set as runs, because compaction removes ranges of tenants.
func encodeItemSet(set ItemSet) []byte {
	b := []byte{entryFormatVersion}
	previousEnd := 0
	for item := 0; item < 64*len(set); item++ {
		if !set.Contains(item) {
			continue
		}
		start := item
		for set.Contains(item) {
			item++
		}
		b = binary.AppendUvarint(b, uint64(start-previousEnd))
		b = binary.AppendUvarint(b, uint64(item-start))
		previousEnd = item
	}
	return appendEntryChecksum(b)
}

func decodeItemSet(value []byte) (ItemSet, error) {
	var set ItemSet
	d := newEntryDecoder(value)
	for end := uint64(0); len(d.rest) > 0; {
		gap, length := d.readUvarint(), d.readUvarint()
		if gap > maxItemCount || length > maxItemCount || end+gap+length > maxItemCount {
			return nil, fmt.Errorf("run of %d items at %d after item %d exceeds the limit of %d", length, gap, end, maxItemCount)
		}
		for end += gap; length > 0; length-- {
			set.Add(int(end))
			end++
		}
	}
	return set, d.finish()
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
	// Removed, if set, replaces the entry's removed items with a superset.
	Removed ItemSet
	// IsDeleted deletes the entry.
	IsDeleted bool
}

// Swap is one atomic change to existing entries.
//
// Invariant: every change to an existing entry is a Swap, and a Swap commits only if no other has since BaseRevision.
// That one comparison therefore covers all of its inputs, however many there are, and a swap applies at most once.
type Swap struct {
	// BaseRevision is the [EntryUpdate.SwapRevision] of the state from which the swap was computed.
	BaseRevision int64
	// Add lists new packs. The swap commits only while the lease in each of their names exists.
	Add []*Pack
	// Update lists existing packs with new locations or a new tier.
	Update []*Pack
	// Trim maps each entry that keeps some items to all of its removed items.
	Trim map[string]ItemSet
	// Delete lists the entries that lose their last item. The swap records them as garbage.
	Delete []ReplacedObject
}

// ReplacedObject is an object whose entry a swap has deleted.
type ReplacedObject struct {
	Object string
	// AddedRevision is the [Entry.Revision] of the deleted entry.
	AddedRevision int64
	// Locations are those of the deleted entry. Empty means that any location may hold a copy.
	Locations []string
}

// GarbageRecord lists the objects whose entries one swap deleted. A snapshot names one of them only if it is at least
// that object's AddedRevision and less than Revision.
type GarbageRecord struct {
	// BaseRevision is that of the swap. It is unique, so it identifies the record.
	BaseRevision int64
	// Revision is the revision of the swap.
	Revision int64
	Objects  []ReplacedObject
}

func encodeReplacedObjects(objects []ReplacedObject) []byte {
	b := binary.AppendUvarint([]byte{entryFormatVersion}, uint64(len(objects)))
	for _, object := range objects {
		b = binary.AppendUvarint(appendEntryString(b, object.Object), uint64(object.AddedRevision))
	}
	if slices.ContainsFunc(objects, func(object ReplacedObject) bool { return len(object.Locations) > 0 }) {
		for _, object := range objects {
			b = binary.AppendUvarint(b, uint64(len(object.Locations)))
			for _, location := range object.Locations {
				b = appendEntryString(b, location)
			}
		}
	}
	return appendEntryChecksum(b)
}

func decodeReplacedObjects(value []byte) ([]ReplacedObject, error) {
	d := newEntryDecoder(value)
	objects := make([]ReplacedObject, d.readCount(2))
	for index := range objects {
		objects[index] = ReplacedObject{Object: string(d.readBytes(d.readCount(1))), AddedRevision: int64(d.readUvarint())}
	}
	if len(d.rest) > 0 {
		for index := range objects {
			for range d.readCount(1) {
				objects[index].Locations = append(objects[index].Locations, string(d.readBytes(d.readCount(1))))
			}
		}
	}
	return objects, d.finish()
}
