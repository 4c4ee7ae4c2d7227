// Package frame encodes the fields of the metastore's binary values: entries, garbage records and batches of the change log.
// A value is a version byte, its fields, and a CRC32C of both.
package frame

import (
	"encoding/binary"
	"errors"
	"fmt"
	"unique"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/platform/varint"
)

const (
	// Version is the first byte of a value.
	Version = 1
	// ChecksumSize is the size of the CRC32C that ends a value.
	ChecksumSize = 4
)

// AppendString appends the length of text as a uvarint, and then text.
func AppendString(b []byte, text string) []byte {
	return varint.AppendBytes(b, text)
}

// AppendStrings appends the number of texts as a uvarint, and then each string.
func AppendStrings(b []byte, texts []string) []byte {
	b = binary.AppendUvarint(b, uint64(len(texts)))
	for _, text := range texts {
		b = AppendString(b, text)
	}
	return b
}

// AppendChecksum completes the value b.
func AppendChecksum(b []byte) []byte {
	return binary.LittleEndian.AppendUint32(b, crc32c.Checksum(b))
}

// Decoder reads a value framed by a version byte and a trailing CRC32C. After the first error every read
// returns zero, so a caller checks only Finish.
type Decoder struct {
	cursor varint.Cursor
	// err is that of the frame.
	err error
}

// NewDecoder verifies the version and the checksum of value.
func NewDecoder(value []byte) *Decoder {
	bodySize := len(value) - ChecksumSize
	switch {
	case bodySize < 1:
		return &Decoder{err: fmt.Errorf("value has %d bytes: expected at least %d", len(value), 1+ChecksumSize)}
	case value[0] != Version:
		return &Decoder{err: fmt.Errorf("format version is %d: expected %d", value[0], Version)}
	case crc32c.Checksum(value[:bodySize]) != binary.LittleEndian.Uint32(value[bodySize:]):
		return &Decoder{err: errors.New("checksum mismatch")}
	}
	return &Decoder{cursor: varint.Cursor{Rest: value[1:bodySize]}}
}

// HasMore reports whether unread bytes remain.
func (d *Decoder) HasMore() bool { return len(d.cursor.Rest) > 0 }

// Finish returns the first error, or an error if unread bytes remain.
func (d *Decoder) Finish() error {
	switch {
	case d.err != nil:
		return d.err
	case d.cursor.Failed:
		return errors.New("value is truncated")
	case d.HasMore():
		return fmt.Errorf("value has %d trailing bytes", len(d.cursor.Rest))
	}
	return nil
}

// Fail makes [Decoder.Finish] return err, unless err is nil or an error has already occurred.
func (d *Decoder) Fail(err error) {
	if d.err == nil {
		d.err = err
	}
}

// ReadUint8 reads one byte.
func (d *Decoder) ReadUint8() byte { return d.cursor.ReadUint8() }

// ReadUint32 reads a little-endian integer.
func (d *Decoder) ReadUint32() uint32 { return d.cursor.ReadUint32() }

// ReadUvarint reads the result of [binary.AppendUvarint].
func (d *Decoder) ReadUvarint() uint64 { return d.cursor.ReadUint64() }

// ReadVarint reads the result of [binary.AppendVarint].
func (d *Decoder) ReadVarint() int64 { return d.cursor.ReadInt64() }

// ReadCount reads the length of a list whose elements take at least minElementSize bytes each.
func (d *Decoder) ReadCount(minElementSize int) int { return d.cursor.ReadLength(minElementSize) }

// ReadString reads the result of [AppendString].
func (d *Decoder) ReadString() string { return string(d.cursor.ReadBytes()) }

// ReadName interns its result: millions of entries share a few thousand tenant IDs and locations.
func (d *Decoder) ReadName() string {
	return unique.Make(d.ReadString()).Value()
}

// ReadStrings reads the result of [AppendStrings], and interns each string.
func (d *Decoder) ReadStrings() []string {
	var texts []string
	for range d.ReadCount(1) {
		texts = append(texts, d.ReadName())
	}
	return texts
}
