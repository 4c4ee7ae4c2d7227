package packmeta

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/zorvane/zorvane/internal/metadata/internal/frame"
	"github.com/zorvane/zorvane/internal/tenant"
)

// The layouts are documented in docs/formats/pack.md.
const (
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
	b = append(b, frame.Version, byte(pack.Tier))
	b = binary.AppendUvarint(b, uint64(pack.Size))
	b = frame.AppendStrings(b, pack.Locations)

	b = binary.AppendUvarint(b, uint64(len(pack.Segments)))
	previous := &Segment{}
	for index := range pack.Segments {
		b = appendSegment(b, &pack.Segments[index], previous)
		previous = &pack.Segments[index]
	}

	b = binary.AppendUvarint(b, uint64(len(pack.Quarantined)))
	for _, record := range pack.Quarantined {
		b = appendTenant(b, record.Tenant)
		b = binary.AppendUvarint(b, uint64(record.Partition))
		b = binary.AppendUvarint(b, record.QueueOffset)
		b = binary.AppendUvarint(b, uint64(record.Offset))
		b = binary.AppendUvarint(b, uint64(record.Size))
		b = binary.LittleEndian.AppendUint32(b, record.Checksum)
		b = frame.AppendString(b, record.Reason)
	}
	return frame.AppendChecksum(appendTrailer(b, pack))
}

// appendSegment encodes s relative to the previous segment. Time differences may overflow; decoding reverses that.
func appendSegment(b []byte, s, previous *Segment) []byte {
	flags := s.Table.Code()
	if s.Tenant != previous.Tenant {
		flags |= segmentHasTenant
	}
	if s.NewestRevision != 0 {
		flags |= segmentHasRevisions
	}
	b = s.Table.AppendName(append(b, flags))
	if flags&segmentHasTenant != 0 {
		b = appendTenant(b, s.Tenant)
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
	d := frame.NewDecoder(value)
	pack := &Pack{Object: object, Tier: Tier(d.ReadUint8()), Size: int64(d.ReadUvarint()), Locations: d.ReadStrings()}
	if count := d.ReadCount(minEncodedSegmentSize); count > 0 {
		pack.Segments = make([]Segment, count)
	}
	previous := &Segment{}
	for index := range pack.Segments {
		readSegment(d, &pack.Segments[index], previous)
		previous = &pack.Segments[index]
	}
	for range d.ReadCount(minEncodedSegmentSize) {
		pack.Quarantined = append(pack.Quarantined, QuarantinedRecord{
			Tenant:      readTenant(d),
			Partition:   uint32(d.ReadUvarint()),
			QueueOffset: d.ReadUvarint(),
			Offset:      int64(d.ReadUvarint()),
			Size:        int64(d.ReadUvarint()),
			Checksum:    d.ReadUint32(),
			Reason:      d.ReadString(),
		})
	}
	if d.HasMore() {
		readTrailer(d, pack)
	}
	err := d.Finish()
	if err == nil {
		err = pack.Validate()
	}
	if err != nil {
		return nil, fmt.Errorf("%w of object %s: %w", ErrCorruptEntry, object, err)
	}
	return pack, nil
}

func appendTenant(b []byte, ref tenant.Ref) []byte {
	return binary.AppendUvarint(frame.AppendString(b, ref.ID), ref.Incarnation)
}

func readTenant(d *frame.Decoder) tenant.Ref {
	return tenant.Ref{ID: d.ReadName(), Incarnation: d.ReadUvarint()}
}

func readSegment(d *frame.Decoder, s, previous *Segment) {
	flags := d.ReadUint8()
	table, err := tenant.DecodeTable(flags&segmentTableMask, d.ReadString)
	d.Fail(err)
	s.Table = table
	s.Tenant = previous.Tenant
	if flags&segmentHasTenant != 0 {
		s.Tenant = readTenant(d)
	}
	s.Offset = previous.Offset + previous.Size + d.ReadVarint()
	s.Size = int64(d.ReadUvarint())
	s.FooterSize = int64(d.ReadUvarint())
	s.RowCount = int64(d.ReadUvarint())
	s.MinTime = previous.MinTime + d.ReadVarint()
	s.MaxTime = s.MinTime + int64(d.ReadUvarint())
	s.Checksum = d.ReadUint32()
	if flags&segmentHasRevisions != 0 {
		s.RewriteCount = d.ReadUint8()
		s.NewestRevision = previous.NewestRevision + d.ReadVarint()
		s.OldestRevision = s.NewestRevision - int64(d.ReadUvarint())
	}
}
