package packmeta

import (
	"cmp"
	"slices"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// ListChecksums returns the checksums of the ranges of the object that are still needed.
func (e Entry) ListChecksums() (checksums []objstore.RangeChecksum) {
	for _, s := range e.StoredSegments {
		checksums = append(checksums, objstore.RangeChecksum{Offset: s.Offset, Size: s.Size, Checksum: s.Checksum})
	}
	for _, record := range e.LiveQuarantined {
		checksums = append(checksums, objstore.RangeChecksum{Offset: record.Offset, Size: record.Size, Checksum: record.Checksum})
	}
	return checksums
}

// ConvertToReplaced returns what a garbage record keeps of the entry.
func (e Entry) ConvertToReplaced() ReplacedObject {
	var items []objstore.RangeChecksum
	for _, s := range e.Segments {
		items = append(items, objstore.RangeChecksum{Offset: s.Offset, Size: s.Size, Checksum: s.Checksum})
	}
	for _, record := range e.Quarantined {
		items = append(items, objstore.RangeChecksum{Offset: record.Offset, Size: record.Size, Checksum: record.Checksum})
	}
	slices.SortFunc(items, func(a, b objstore.RangeChecksum) int { return cmp.Compare(a.Offset, b.Offset) })
	replaced := ReplacedObject{Object: e.Object, AddedRevision: e.Revision, Locations: e.Locations}
	for _, item := range items { // The items of a pack are contiguous from offset 0.
		replaced.Checksum, replaced.Size = crc32c.Combine(replaced.Checksum, item.Checksum, item.Size), replaced.Size+item.Size
	}
	e.includeIntent(&replaced)
	return replaced
}

// ListChecksums returns the checksum of the whole object. REQUIRES: Size is positive.
func (o ReplacedObject) ListChecksums() []objstore.RangeChecksum {
	return []objstore.RangeChecksum{{Size: o.Size, Checksum: o.Checksum}}
}
