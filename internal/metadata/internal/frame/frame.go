// Package frame encodes the fields of the metastore's binary values: entries, garbage records and batches of the change log.
// A value is a version byte, its fields, and a CRC32C of both.
package frame

import (
	"encoding/binary"
	"errors"
	"fmt"
	"unique"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
)

const (
	// Version is the first byte of a value.
	Version = 1
	// ChecksumSize is the size of the CRC32C that ends a value.
	ChecksumSize = 4
)

// AppendString appends the length of text as a uvarint, and then text.
func AppendString(b []byte, text string) []byte {
	return append(binary.AppendUvarint(b, uint64(len(text))), text...)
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
	rest []byte
	err  error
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
	return &Decoder{rest: value[1:bodySize]}
}

func (d *Decoder) setTruncated() {
	if d.err == nil {
		d.err = errors.New("value is truncated")
	}
	d.rest = nil
}

// HasMore reports whether unread bytes remain.
func (d *Decoder) HasMore() bool { return len(d.rest) > 0 }

// Finish returns the first error, or an error if unread bytes remain.
func (d *Decoder) Finish() error {
	if d.err == nil && len(d.rest) > 0 {
		return fmt.Errorf("value has %d trailing bytes", len(d.rest))
	}
	return d.err
}

func (d *Decoder) readBytes(size int) []byte {
	if size > len(d.rest) {
		d.setTruncated()
		return make([]byte, size)
	}
	b := d.rest[:size]
	d.rest = d.rest[size:]
	return b
}

// ReadUint8 reads one byte.
func (d *Decoder) ReadUint8() byte { return d.readBytes(1)[0] }

// ReadUint32 reads a little-endian integer.
func (d *Decoder) ReadUint32() uint32 { return binary.LittleEndian.Uint32(d.readBytes(4)) }

// ReadUvarint reads the result of [binary.AppendUvarint].
func (d *Decoder) ReadUvarint() uint64 {
	value, size := binary.Uvarint(d.rest)
	if size <= 0 {
		d.setTruncated()
		return 0
	}
	d.rest = d.rest[size:]
	return value
}

// ReadVarint reads the result of [binary.AppendVarint].
func (d *Decoder) ReadVarint() int64 {
	value := d.ReadUvarint()
	return int64(value>>1) ^ -int64(value&1)
}

// ReadCount reads the length of a list whose elements take at least minElementSize bytes each.
func (d *Decoder) ReadCount(minElementSize int) int {
	count := d.ReadUvarint()
	if count > uint64(len(d.rest)/minElementSize) {
		d.setTruncated()
		return 0
	}
	return int(count)
}

// ReadString reads the result of [AppendString].
func (d *Decoder) ReadString() string { return string(d.readBytes(d.ReadCount(1))) }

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
