package packmeta

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/internal/frame"
)

// Deletion describes an object of [TierDeletion], which holds the predicate of a request to delete events. Its pack has one segment,
// which is the whole object, and names the tenant and the table. docs/formats/deletion.md specifies both.
//
// Invariants, while the entry exists:
//  1. Queries apply the predicate to exactly the files whose entries are older than this one.
//  2. No swap adds a file with a matching row of such a file, or of a covered quarantined record.
//
// The entry is deleted once no older file has a matching row, and no covered record is left.
type Deletion struct {
	ID string
	// MinTime and MaxTime bound _time inclusively, in Unix nanoseconds.
	MinTime, MaxTime int64
	// QuarantineEnds has, by partition, the queue offset before which the tenant's quarantined records are covered.
	QuarantineEnds map[uint32]uint64
	// Request is the first value of the request's record, which is written after the entry.
	Request []byte
}

// GetDeletedStream returns the stream of an entry of [TierDeletion].
func (e Entry) GetDeletedStream() Stream { return e.Segments[0].Stream() }

// CoversSegment reports whether the deletion e applies to a segment of an entry with the given revision.
func (e Entry) CoversSegment(revision int64, segment *Segment) bool {
	return revision < e.Revision && segment.RowCount > 0 && segment.MinTime <= e.Deletion.MaxTime && e.Deletion.MinTime <= segment.MaxTime &&
		segment.Stream() == e.GetDeletedStream()
}

// CoversRecord reports whether the deletion e applies to record, if that is of its table.
func (e Entry) CoversRecord(record *QuarantinedRecord) bool {
	return record.Tenant == e.GetDeletedStream().Tenant && record.QueueOffset < e.Deletion.QuarantineEnds[record.Partition]
}

func (p *Pack) validateDeletion() error {
	if (p.Tier == TierDeletion) != (p.Deletion != nil) || p.Deletion != nil && (len(p.Segments) != 1 || len(p.Quarantined) != 0) {
		return fmt.Errorf("pack %s has tier %s and %d items: exactly the packs of tier %s describe a deletion, in one segment", p.Object, p.Tier, p.ItemCount(), TierDeletion)
	}
	return nil
}

func appendDeletion(b []byte, deletion *Deletion) []byte {
	b = binary.AppendVarint(binary.AppendVarint(frame.AppendString(b, deletion.ID), deletion.MinTime), deletion.MaxTime)
	b = binary.AppendUvarint(b, uint64(len(deletion.QuarantineEnds)))
	for _, partition := range slices.Sorted(maps.Keys(deletion.QuarantineEnds)) {
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(partition)), deletion.QuarantineEnds[partition])
	}
	return frame.AppendString(b, string(deletion.Request))
}

func readDeletion(d *frame.Decoder) *Deletion {
	deletion := &Deletion{ID: d.ReadString(), MinTime: d.ReadVarint(), MaxTime: d.ReadVarint(), QuarantineEnds: map[uint32]uint64{}}
	for range d.ReadCount(2) {
		partition := uint32(d.ReadUvarint())
		deletion.QuarantineEnds[partition] = d.ReadUvarint()
	}
	deletion.Request = []byte(d.ReadString())
	return deletion
}
