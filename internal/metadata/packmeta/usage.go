package packmeta

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/internal/frame"
)

// Usage describes an object of [TierUsage], which docs/formats/usage.md specifies. Its pack has one segment of no tenant, which is the
// whole object. Hours are Unix times divided by 3,600.
type Usage struct {
	// Sequence orders the objects. The one with the greatest is the head, which the next update replaces or follows.
	Sequence uint64
	// CountedRevision is the watermark: this object and those of a lower Sequence count exactly the writers' packs up to that revision.
	CountedRevision int64
	// Hour is the hour in which the object was the head, and FirstHour and LastHour bound the hours of its rows inclusively.
	Hour, FirstHour, LastHour int64
	// Blocks are contiguous from offset 0, and ascend by tenant ID. All rows of one ID are in one block.
	Blocks []UsageBlock
	// QueryCursors has the last counted batch of query costs, by the name of the query worker.
	QueryCursors map[string]UsageCursor
}

// UsageBlock is the unit in which a usage object is read.
type UsageBlock struct {
	FirstTenantID string
	Size          int64
	Checksum      uint32
}

// UsageCursor identifies a batch of query costs. The zero value precedes every batch.
type UsageCursor struct {
	// ProcessID is random for each start of a query worker.
	ProcessID, BatchNumber uint64
}

// AddIngestedBytes adds byteCount to IngestedBytes[item]. REQUIRES: Segments is complete.
func (p *Pack) AddIngestedBytes(item int, byteCount int64) {
	if byteCount == 0 {
		return // The records precede cluster version 3, whose entries must keep their format.
	}
	if p.IngestedBytes == nil {
		p.IngestedBytes = make([]int64, len(p.Segments))
	}
	p.IngestedBytes[item] += byteCount
}

// HasUncountedUsage reports whether the entry has usage beyond countedRevision, a [Usage.CountedRevision].
//
// Invariant: no swap deletes or seals such an entry, even if all of its items are removed.
func (e Entry) HasUncountedUsage(countedRevision int64) bool {
	return e.IngestedBytes != nil && e.Revision > countedRevision
}

// FindUsageHead returns the head among entries, which are those of [TierUsage]. Without any, it has no object and a zero Usage.
func FindUsageHead(entries []Entry) Entry {
	head := Entry{Pack: &Pack{Usage: &Usage{}}}
	for _, entry := range entries {
		if entry.Usage.Sequence > head.Usage.Sequence {
			head = entry
		}
	}
	return head
}

func (p *Pack) validateUsage() error {
	switch {
	case p.IngestedBytes != nil && (len(p.IngestedBytes) != len(p.Segments) || p.Tier > TierFinal):
		return fmt.Errorf("pack %s of tier %s has ingested bytes for %d of %d segments", p.Object, p.Tier, len(p.IngestedBytes), len(p.Segments))
	case (p.Tier == TierUsage) != (p.Usage != nil):
		return fmt.Errorf("pack %s has tier %s: exactly the packs of tier %s describe usage", p.Object, p.Tier, TierUsage)
	case p.Usage == nil:
		return nil
	}
	var size int64
	for _, block := range p.Usage.Blocks {
		size += block.Size
	}
	if size != p.Size || p.Usage.Sequence == 0 {
		return fmt.Errorf("usage object %s has blocks of %d bytes and sequence %d: expected %d bytes and a positive sequence", p.Object, size, p.Usage.Sequence, p.Size)
	}
	return nil
}

// appendTrailer appends the fields that only some packs have. A sealed pack loses its IngestedBytes, which are counted by then.
func appendTrailer(b []byte, pack *Pack) []byte {
	switch {
	case pack.Usage != nil:
		return appendUsage(b, pack.Usage)
	case pack.Deletion != nil:
		return appendDeletion(b, pack.Deletion)
	case pack.IngestedBytes == nil || pack.OriginalRevision != 0:
		return appendSealing(b, pack)
	}
	b = append(b, 0) // The original revision.
	for _, byteCount := range pack.IngestedBytes {
		b = binary.AppendUvarint(b, uint64(byteCount))
	}
	return b
}

func readTrailer(d *frame.Decoder, pack *Pack) {
	if pack.Tier == TierUsage {
		pack.Usage = readUsage(d)
	} else if pack.Tier == TierDeletion {
		pack.Deletion = readDeletion(d)
	} else if readSealing(d, pack); pack.OriginalRevision == 0 && d.HasMore() {
		pack.IngestedBytes = make([]int64, len(pack.Segments))
		for index := range pack.IngestedBytes {
			pack.IngestedBytes[index] = int64(d.ReadUvarint())
		}
	}
}

func appendUsage(b []byte, usage *Usage) []byte {
	b = binary.AppendUvarint(binary.AppendUvarint(b, usage.Sequence), uint64(usage.CountedRevision))
	b = binary.AppendVarint(binary.AppendVarint(binary.AppendVarint(b, usage.Hour), usage.FirstHour), usage.LastHour)
	b = binary.AppendUvarint(b, uint64(len(usage.Blocks)))
	for _, block := range usage.Blocks {
		b = binary.LittleEndian.AppendUint32(binary.AppendUvarint(frame.AppendString(b, block.FirstTenantID), uint64(block.Size)), block.Checksum)
	}
	b = binary.AppendUvarint(b, uint64(len(usage.QueryCursors)))
	for _, name := range slices.Sorted(maps.Keys(usage.QueryCursors)) {
		cursor := usage.QueryCursors[name]
		b = binary.AppendUvarint(binary.AppendUvarint(frame.AppendString(b, name), cursor.ProcessID), cursor.BatchNumber)
	}
	return b
}

func readUsage(d *frame.Decoder) *Usage {
	usage := &Usage{Sequence: d.ReadUvarint(), CountedRevision: int64(d.ReadUvarint()), Hour: d.ReadVarint(), FirstHour: d.ReadVarint(), LastHour: d.ReadVarint()}
	for range d.ReadCount(1) {
		usage.Blocks = append(usage.Blocks, UsageBlock{FirstTenantID: d.ReadName(), Size: int64(d.ReadUvarint()), Checksum: d.ReadUint32()})
	}
	usage.QueryCursors = map[string]UsageCursor{}
	for range d.ReadCount(1) {
		name := d.ReadName()
		usage.QueryCursors[name] = UsageCursor{ProcessID: d.ReadUvarint(), BatchNumber: d.ReadUvarint()}
	}
	return usage
}
