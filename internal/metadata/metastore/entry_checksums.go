package metastore

import "github.com/zorvane/zorvane/internal/storage/objstore"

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
