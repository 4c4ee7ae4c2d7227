package packmeta

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/zorvane/zorvane/internal/metadata/internal/frame"
)

// Manifest describes an object of [TierManifest]. Each segment of its pack is a section: the sealed files of one stream. The segment
// has their total row count, and the union of their time and revision ranges. Its files are soft-deleted if it is.
type Manifest struct {
	// PackCount is the number of sealed entries.
	PackCount int
	// Sections is parallel to Pack.Segments.
	Sections []Section
	// PackDigest is [HashPackNames] of the sealed entries. It proves which packs a lost manifest had. It is 0 before cluster version 4.
	PackDigest uint64
}

// HashPackNames returns a hash of the objects of entries that does not depend on their order.
func HashPackNames(entries []Entry) (digest uint64) {
	for _, entry := range entries {
		digest += xxh3.HashString(entry.Object)
	}
	return digest
}

// Section is the part of a section's summary that a [Segment] has no field for.
type Section struct {
	FileCount int
	// ByteCount is the total size of the files.
	ByteCount int64
	// FirstExpiryRevision is the least [Segment.NewestRevision] of the files.
	FirstExpiryRevision int64
}

// CountFiles returns the number of files that segment item stands for, which is 1 unless it is a section.
func (p *Pack) CountFiles(item int) int {
	if p.Manifest == nil {
		return 1
	}
	return p.Manifest.Sections[item].FileCount
}

func (p *Pack) validateSealing() error {
	switch {
	case p.OriginalRevision < 0, p.OriginalRevision > 0 && p.Tier != TierFinal:
		return fmt.Errorf("pack %s of tier %s has the original revision %d: expected 0, or a positive one in the final tier", p.Object, p.Tier, p.OriginalRevision)
	case (p.Tier == TierManifest) != (p.Manifest != nil):
		return fmt.Errorf("pack %s has tier %s: exactly the packs of tier %s describe a manifest", p.Object, p.Tier, TierManifest)
	case p.Manifest != nil && len(p.Manifest.Sections) != p.ItemCount():
		return fmt.Errorf("manifest %s has %d sections: expected %d", p.Object, len(p.Manifest.Sections), p.ItemCount())
	}
	return nil
}

// appendSealing appends nothing for a pack that was never sealed, so cluster versions below 3 can read its entry.
func appendSealing(b []byte, pack *Pack) []byte {
	if pack.OriginalRevision != 0 {
		return binary.AppendUvarint(b, uint64(pack.OriginalRevision))
	}
	if pack.Manifest == nil {
		return b
	}
	b = binary.AppendUvarint(b, uint64(pack.Manifest.PackCount))
	for _, section := range pack.Manifest.Sections {
		b = binary.AppendUvarint(b, uint64(section.FileCount))
		b = binary.AppendUvarint(b, uint64(section.ByteCount))
		b = binary.AppendUvarint(b, uint64(section.FirstExpiryRevision))
	}
	if pack.Manifest.PackDigest != 0 {
		b = binary.AppendUvarint(b, pack.Manifest.PackDigest)
	}
	return b
}

func readSealing(d *frame.Decoder, pack *Pack) {
	if pack.Tier != TierManifest {
		pack.OriginalRevision = int64(d.ReadUvarint())
		return
	}
	pack.Manifest = &Manifest{PackCount: int(d.ReadUvarint()), Sections: make([]Section, len(pack.Segments))}
	for index := range pack.Manifest.Sections {
		pack.Manifest.Sections[index] = Section{FileCount: int(d.ReadUvarint()), ByteCount: int64(d.ReadUvarint()), FirstExpiryRevision: int64(d.ReadUvarint())}
	}
	if d.HasMore() {
		pack.Manifest.PackDigest = d.ReadUvarint()
	}
}

// EntrySet is the entries that the metastore has at one snapshot, by tier and object.
type EntrySet struct {
	Snapshot int64
	ByTier   [TierCount]map[string]Entry
}
