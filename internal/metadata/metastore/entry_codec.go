package metastore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"unique"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/tenant"
)

// The layouts are documented in docs/formats/pack.md.
const (
	entryFormatVersion = 1
	entryChecksumSize  = 4

	segmentTableMask      = 0x07
	segmentHasTenant      = 0x08
	segmentHasRevisions   = 0x10
	minEncodedSegmentSize = 11
)

// ErrCorruptEntry reports a stored value that fails its checksum or cannot be decoded.
var ErrCorruptEntry = errors.New("corrupt entry")

// EncodePack returns the stored value of a pack's entry. The object name is the key, and is not part of the value.
func EncodePack(pack *Pack) []byte {
	b := make([]byte, 0, 64+40*len(pack.Segments))
	b = append(b, entryFormatVersion, byte(pack.Tier))
	b = binary.AppendUvarint(b, uint64(pack.Size))
	b = appendEntryStrings(b, pack.Locations)

	b = binary.AppendUvarint(b, uint64(len(pack.Segments)))
	previous := &Segment{}
	for index := range pack.Segments {
		b = appendEntrySegment(b, &pack.Segments[index], previous)
		previous = &pack.Segments[index]
	}

	b = binary.AppendUvarint(b, uint64(len(pack.Quarantined)))
	for _, record := range pack.Quarantined {
		b = appendEntryTenant(b, record.Tenant)
		b = binary.AppendUvarint(b, uint64(record.Partition))
		b = binary.AppendUvarint(b, record.QueueOffset)
		b = binary.AppendUvarint(b, uint64(record.Offset))
		b = binary.AppendUvarint(b, uint64(record.Size))
		b = binary.LittleEndian.AppendUint32(b, record.Checksum)
		b = appendEntryString(b, record.Reason)
	}
	return appendEntryChecksum(b)
}

// appendEntrySegment encodes s relative to the previous segment. Time differences may overflow; decoding reverses that.
func appendEntrySegment(b []byte, s, previous *Segment) []byte {
	flags := byte(s.Table)
	if s.Tenant != previous.Tenant {
		flags |= segmentHasTenant
	}
	if s.NewestRevision != 0 {
		flags |= segmentHasRevisions
	}
	b = append(b, flags)
	if flags&segmentHasTenant != 0 {
		b = appendEntryTenant(b, s.Tenant)
	}
	b = binary.AppendVarint(b, s.Offset-previous.Offset-previous.Size)
	b = binary.AppendUvarint(b, uint64(s.Size))
	b = binary.AppendUvarint(b, uint64(s.FooterSize))
	b = binary.AppendUvarint(b, uint64(s.RowCount))
	b = binary.AppendVarint(b, s.MinTime-previous.MinTime)
	b = binary.AppendUvarint(b, uint64(s.MaxTime-s.MinTime))
	b = binary.LittleEndian.AppendUint32(b, s.Checksum)
	if flags&segmentHasRevisions != 0 {
		b = append(b, s.RewriteCount)
		b = binary.AppendVarint(b, s.NewestRevision-previous.NewestRevision)
		b = binary.AppendUvarint(b, uint64(s.NewestRevision-s.OldestRevision))
	}
	return b
}

// DecodePack is the inverse of [EncodePack]. The result does not alias value.
func DecodePack(object string, value []byte) (*Pack, error) {
	d := newEntryDecoder(value)
	pack := &Pack{Object: object, Tier: Tier(d.readByte()), Size: int64(d.readUvarint()), Locations: d.readStrings()}
	if count := d.readCount(minEncodedSegmentSize); count > 0 {
		pack.Segments = make([]Segment, count)
	}
	previous := &Segment{}
	for index := range pack.Segments {
		d.readSegment(&pack.Segments[index], previous)
		previous = &pack.Segments[index]
	}
	for range d.readCount(minEncodedSegmentSize) {
		pack.Quarantined = append(pack.Quarantined, QuarantinedRecord{
			Tenant:      d.readTenant(),
			Partition:   uint32(d.readUvarint()),
			QueueOffset: d.readUvarint(),
			Offset:      int64(d.readUvarint()),
			Size:        int64(d.readUvarint()),
			Checksum:    d.readUint32(),
			Reason:      d.readString(),
		})
	}
	err := d.finish()
	if err == nil {
		err = pack.Validate()
	}
	if err != nil {
		return nil, fmt.Errorf("%w of object %s: %w", ErrCorruptEntry, object, err)
	}
	return pack, nil
}

func appendEntryTenant(b []byte, ref tenant.Ref) []byte {
	return binary.AppendUvarint(appendEntryString(b, ref.ID), ref.Incarnation)
}

func appendEntryString(b []byte, text string) []byte {
	return append(binary.AppendUvarint(b, uint64(len(text))), text...)
}

func appendEntryStrings(b []byte, texts []string) []byte {
	b = binary.AppendUvarint(b, uint64(len(texts)))
	for _, text := range texts {
		b = appendEntryString(b, text)
	}
	return b
}

func appendEntryChecksum(b []byte) []byte {
	return binary.LittleEndian.AppendUint32(b, crc32c.Checksum(b))
}

// entryDecoder reads a value framed by a version byte and a trailing CRC32C. After the first error every read
// returns zero, so a caller checks only finish.
type entryDecoder struct {
	rest []byte
	err  error
}

func newEntryDecoder(value []byte) *entryDecoder {
	bodySize := len(value) - entryChecksumSize
	switch {
	case bodySize < 1:
		return &entryDecoder{err: fmt.Errorf("value has %d bytes: expected at least %d", len(value), 1+entryChecksumSize)}
	case value[0] != entryFormatVersion:
		return &entryDecoder{err: fmt.Errorf("format version is %d: expected %d", value[0], entryFormatVersion)}
	case crc32c.Checksum(value[:bodySize]) != binary.LittleEndian.Uint32(value[bodySize:]):
		return &entryDecoder{err: errors.New("checksum mismatch")}
	}
	return &entryDecoder{rest: value[1:bodySize]}
}

func (d *entryDecoder) setTruncated() {
	if d.err == nil {
		d.err = errors.New("value is truncated")
	}
	d.rest = nil
}

func (d *entryDecoder) finish() error {
	if d.err == nil && len(d.rest) > 0 {
		return fmt.Errorf("value has %d trailing bytes", len(d.rest))
	}
	return d.err
}

func (d *entryDecoder) readBytes(size int) []byte {
	if size > len(d.rest) {
		d.setTruncated()
		return make([]byte, size)
	}
	b := d.rest[:size]
	d.rest = d.rest[size:]
	return b
}

func (d *entryDecoder) readByte() byte { return d.readBytes(1)[0] }

func (d *entryDecoder) readUint32() uint32 { return binary.LittleEndian.Uint32(d.readBytes(4)) }

func (d *entryDecoder) readUvarint() uint64 {
	value, size := binary.Uvarint(d.rest)
	if size <= 0 {
		d.setTruncated()
		return 0
	}
	d.rest = d.rest[size:]
	return value
}

func (d *entryDecoder) readVarint() int64 {
	value := d.readUvarint()
	return int64(value>>1) ^ -int64(value&1)
}

// readCount reads the length of a list whose elements take at least minElementSize bytes each.
func (d *entryDecoder) readCount(minElementSize int) int {
	count := d.readUvarint()
	if count > uint64(len(d.rest)/minElementSize) {
		d.setTruncated()
		return 0
	}
	return int(count)
}

func (d *entryDecoder) readString() string { return string(d.readBytes(d.readCount(1))) }

// readName interns its result: millions of entries share a few thousand tenant IDs and locations.
func (d *entryDecoder) readName() string {
	return unique.Make(d.readString()).Value()
}

func (d *entryDecoder) readStrings() []string {
	var texts []string
	for range d.readCount(1) {
		texts = append(texts, d.readName())
	}
	return texts
}

func (d *entryDecoder) readTenant() tenant.Ref {
	return tenant.Ref{ID: d.readName(), Incarnation: d.readUvarint()}
}

func (d *entryDecoder) readSegment(s, previous *Segment) {
	flags := d.readByte()
	s.Table = tenant.Table(flags & segmentTableMask)
	s.Tenant = previous.Tenant
	if flags&segmentHasTenant != 0 {
		s.Tenant = d.readTenant()
	}
	s.Offset = previous.Offset + previous.Size + d.readVarint()
	s.Size = int64(d.readUvarint())
	s.FooterSize = int64(d.readUvarint())
	s.RowCount = int64(d.readUvarint())
	s.MinTime = previous.MinTime + d.readVarint()
	s.MaxTime = s.MinTime + int64(d.readUvarint())
	s.Checksum = d.readUint32()
	if flags&segmentHasRevisions != 0 {
		s.RewriteCount = d.readByte()
		s.NewestRevision = previous.NewestRevision + d.readVarint()
		s.OldestRevision = s.NewestRevision - int64(d.readUvarint())
	}
}
