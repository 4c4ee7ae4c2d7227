// Package manifest encodes and reads sealed history: entries of final packs that were moved from the metastore to an object. A
// manifest is a pack with an entry of its own, so it is copied, repaired, scrubbed, backed up and collected like any other.
// docs/formats/manifest.md specifies it.
//
// Invariant: at every revision, a committed pack that is not garbage has exactly one entry, in the metastore or in a manifest that
// has one there. The entry keeps its revision when it moves.
package manifest

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/internal/frame"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/crc32c"
)

// minEncodedRecordSize is less than the name of a pack.
const minEncodedRecordSize = 32

// ErrCorrupt reports a manifest that fails its checksum, or contradicts its entry.
var ErrCorrupt = errors.New("corrupt manifest")

// CanSeal reports whether a manifest can hold entry: a final pack whose segments are in stream order, fill the object, and are all
// live or soft-deleted.
func CanSeal(entry packmeta.Entry) bool {
	if _, isValid := parseObjectID(entry.Object); !isValid || entry.Tier != packmeta.TierFinal || len(entry.Quarantined) > 0 ||
		entry.Removed.Count() != entry.SoftDeleted.Count() {
		return false
	}
	var end int64
	for index := range entry.Segments {
		segment := &entry.Segments[index]
		if segment.Offset != end || index > 0 && entry.Segments[index-1].Stream().Compare(segment.Stream()) > 0 {
			return false
		}
		end += segment.Size
	}
	return end == entry.Size
}

// sectionBuilder collects the files of one stream.
type sectionBuilder struct {
	summary       packmeta.Segment
	section       packmeta.Section
	isSoftDeleted bool
	recordCount   int
	records       []byte
}

// addRecord adds the segments that entry has of the section's stream.
func (s *sectionBuilder) addRecord(entry packmeta.Entry, segments []packmeta.Segment) {
	record := *entry.Pack
	record.Segments, record.OriginalRevision = segments, entry.Revision
	s.records, s.recordCount = frame.AppendString(frame.AppendString(s.records, entry.Object), string(packmeta.EncodePack(&record))), s.recordCount+1
	for _, file := range segments {
		if s.section.FileCount == 0 {
			s.summary = packmeta.Segment{Tenant: file.Tenant, Table: file.Table, MinTime: file.MinTime, MaxTime: file.MaxTime, OldestRevision: file.OldestRevision}
			s.section.FirstExpiryRevision = file.NewestRevision
		}
		s.summary.RowCount += file.RowCount
		s.summary.MinTime, s.summary.MaxTime = min(s.summary.MinTime, file.MinTime), max(s.summary.MaxTime, file.MaxTime)
		s.summary.OldestRevision, s.summary.NewestRevision = min(s.summary.OldestRevision, file.OldestRevision), max(s.summary.NewestRevision, file.NewestRevision)
		s.section.FileCount, s.section.ByteCount = s.section.FileCount+1, s.section.ByteCount+file.Size
		s.section.FirstExpiryRevision = min(s.section.FirstExpiryRevision, file.NewestRevision)
	}
}

// Encode returns the entry, without locations, and the bytes of the manifest named object that holds entries. It fails unless
// decoding them gives entries back. That requires [CanSeal], and that the files of one stream are all live or all soft-deleted.
func Encode(object string, entries []packmeta.Entry) (manifest packmeta.Entry, data []byte, err error) {
	entries = slices.SortedFunc(slices.Values(entries), compareEntries)
	sections := map[packmeta.Stream]*sectionBuilder{}
	for _, entry := range entries {
		for start, end := 0, 0; start < len(entry.Segments); start = end {
			stream := entry.Segments[start].Stream()
			for end < len(entry.Segments) && entry.Segments[end].Stream() == stream {
				end++
			}
			if sections[stream] == nil {
				sections[stream] = &sectionBuilder{isSoftDeleted: entry.SoftDeleted.Contains(start)}
			}
			sections[stream].addRecord(entry, entry.Segments[start:end])
		}
	}
	manifest.Pack = &packmeta.Pack{Object: object, Tier: packmeta.TierManifest, Manifest: &packmeta.Manifest{PackCount: len(entries)}}
	for item, stream := range slices.SortedFunc(maps.Keys(sections), packmeta.Stream.Compare) {
		s := sections[stream]
		encoded := append(binary.AppendUvarint([]byte{frame.Version}, uint64(s.recordCount)), s.records...)
		s.summary.Offset, s.summary.Size, s.summary.Checksum = int64(len(data)), int64(len(encoded)), crc32c.Checksum(encoded)
		data = append(data, encoded...)
		manifest.Segments, manifest.Manifest.Sections = append(manifest.Segments, s.summary), append(manifest.Manifest.Sections, s.section)
		if s.isSoftDeleted {
			manifest.Removed.Add(item)
			manifest.SoftDeleted.Add(item)
		}
	}
	manifest.Size = int64(len(data))
	decoded, err := Decode(manifest, data)
	if err == nil && !slices.EqualFunc(entries, decoded, isSameEntry) {
		err = errors.New("they differ from the result of decoding")
	}
	if err != nil {
		return packmeta.Entry{}, nil, fmt.Errorf("seal %d entries in manifest %s: %w", len(entries), object, err)
	}
	return manifest, data, nil
}

func compareEntries(a, b packmeta.Entry) int {
	return cmp.Or(cmp.Compare(a.Revision, b.Revision), cmp.Compare(a.Object, b.Object))
}

func isSameEntry(a, b packmeta.Entry) bool {
	return compareEntries(a, b) == 0 && a.Size == b.Size && slices.Equal(a.Locations, b.Locations) && slices.Equal(a.Segments, b.Segments) &&
		len(a.Quarantined) == len(b.Quarantined) && slices.Equal(a.Removed, b.Removed) && slices.Equal(a.SoftDeleted, b.SoftDeleted)
}

// DecodeSection returns the packs of section item of manifest in revision order, each with only the segments of that section's stream.
func DecodeSection(manifest *packmeta.Pack, item int, data []byte) ([]*packmeta.Pack, error) {
	packs, err := decodeSection(&manifest.Segments[item], manifest.Manifest.Sections[item], data)
	if err != nil {
		return nil, fmt.Errorf("%w %s: section %d: %w", ErrCorrupt, manifest.Object, item, err)
	}
	return packs, nil
}

func decodeSection(summary *packmeta.Segment, section packmeta.Section, data []byte) ([]*packmeta.Pack, error) {
	// The checksum is stored only in the entry. Bytes that end with their own CRC would all have the same CRC.
	d := frame.NewDecoder(binary.LittleEndian.AppendUint32(slices.Clip(data), summary.Checksum))
	packs := make([]*packmeta.Pack, d.ReadCount(minEncodedRecordSize))
	fileCount, rowCount := 0, int64(0)
	for index := range packs {
		pack, err := packmeta.DecodePack(d.ReadString(), []byte(d.ReadString()))
		if err != nil {
			return nil, err
		}
		for item := range pack.Segments {
			if segment := &pack.Segments[item]; segment.Stream() != summary.Stream() || pack.OriginalRevision == 0 {
				return nil, fmt.Errorf("pack %s has stream %s and revision %d: expected stream %s and a positive revision",
					pack.Object, segment.Stream(), pack.OriginalRevision, summary.Stream())
			}
			fileCount, rowCount = fileCount+1, rowCount+pack.Segments[item].RowCount
		}
		packs[index] = pack
	}
	if err := d.Finish(); err != nil {
		return nil, err
	}
	if fileCount != section.FileCount || rowCount != summary.RowCount {
		return nil, fmt.Errorf("it has %d files and %d rows: expected %d and %d", fileCount, rowCount, section.FileCount, summary.RowCount)
	}
	return packs, nil
}

// appendRecord adds the segments of one section's pack to its element of entries, and returns that too. indexes maps objects to elements.
func appendRecord(entries []packmeta.Entry, indexes map[string]int, pack *packmeta.Pack) ([]packmeta.Entry, *packmeta.Entry) {
	index, exists := indexes[pack.Object]
	if exists {
		entries[index].Segments = append(entries[index].Segments, pack.Segments...)
	} else {
		index, indexes[pack.Object] = len(entries), len(entries)
		entries = append(entries, packmeta.Entry{Pack: pack, Revision: pack.OriginalRevision})
	}
	return entries, &entries[index]
}

// Decode returns the entries of manifest in revision order. data is the whole object. Each file has the state of its section.
func Decode(manifest packmeta.Entry, data []byte) ([]packmeta.Entry, error) {
	entries, indexes := make([]packmeta.Entry, 0, manifest.Manifest.PackCount), make(map[string]int, manifest.Manifest.PackCount)
	for item, summary := range manifest.Segments {
		packs, err := DecodeSection(manifest.Pack, item, data[summary.Offset:][:summary.Size])
		if err != nil {
			return nil, err
		}
		for _, pack := range packs {
			var entry *packmeta.Entry
			if entries, entry = appendRecord(entries, indexes, pack); manifest.SoftDeleted.Contains(item) {
				for file := len(entry.Segments) - len(pack.Segments); file < len(entry.Segments); file++ {
					entry.Removed.Add(file)
					entry.SoftDeleted.Add(file)
				}
			}
		}
	}
	if index := slices.IndexFunc(entries, func(entry packmeta.Entry) bool { return !CanSeal(entry) }); index >= 0 {
		return nil, fmt.Errorf("%w %s: pack %s is not whole", ErrCorrupt, manifest.Object, entries[index].Object)
	}
	if len(entries) != manifest.Manifest.PackCount {
		return nil, fmt.Errorf("%w %s: it has %d packs: expected %d", ErrCorrupt, manifest.Object, len(entries), manifest.Manifest.PackCount)
	}
	slices.SortFunc(entries, compareEntries)
	return entries, nil
}
