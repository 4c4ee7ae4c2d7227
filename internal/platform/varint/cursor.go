// Package varint reads and writes sequences of varints and length-prefixed byte strings.
package varint

import "encoding/binary"

// Cursor reads varints and bytes from a buffer. After a read fails, every later
// read returns zero and Failed stays set, so a parser checks it once.
type Cursor struct {
	// Rest holds the unread bytes.
	Rest   []byte
	Failed bool
}

// Require fails the cursor unless condition holds.
func (c *Cursor) Require(condition bool) {
	if !condition {
		c.Rest, c.Failed = nil, true
	}
}

// ReadCount reads an unsigned varint that must not exceed limit.
func (c *Cursor) ReadCount(limit int) int {
	if len(c.Rest) > 0 && c.Rest[0] < 0x80 && int(c.Rest[0]) <= limit {
		value := c.Rest[0]
		c.Rest = c.Rest[1:]
		return int(value)
	}
	value := c.ReadUint64()
	if c.Require(limit >= 0 && value <= uint64(limit)); c.Failed {
		return 0
	}
	return int(value)
}

// ReadLength reads the length of a list that follows, whose elements take at least minElementSize bytes each.
func (c *Cursor) ReadLength(minElementSize int) int {
	length := c.ReadCount(len(c.Rest))
	if c.Require(length*minElementSize <= len(c.Rest)); c.Failed {
		return 0
	}
	return length
}

// ReadUint64 reads an unsigned varint.
func (c *Cursor) ReadUint64() uint64 {
	value, size := binary.Uvarint(c.Rest)
	if c.Require(size > 0); c.Failed {
		return 0
	}
	c.Rest = c.Rest[size:]
	return value
}

// ReadInt64 reads a zigzag varint.
func (c *Cursor) ReadInt64() int64 {
	value := c.ReadUint64()
	return int64(value>>1) ^ -int64(value&1)
}

// ReadUint8 reads one byte.
func (c *Cursor) ReadUint8() byte {
	if c.Require(len(c.Rest) > 0); c.Failed {
		return 0
	}
	value := c.Rest[0]
	c.Rest = c.Rest[1:]
	return value
}

// ReadUint32 reads four little-endian bytes.
func (c *Cursor) ReadUint32() uint32 {
	if c.Require(len(c.Rest) >= 4); c.Failed {
		return 0
	}
	value := binary.LittleEndian.Uint32(c.Rest)
	c.Rest = c.Rest[4:]
	return value
}

// ReadBytes reads a varint length and returns that many bytes without a copy.
func (c *Cursor) ReadBytes() []byte {
	size := c.ReadLength(1)
	value := c.Rest[:size:size]
	c.Rest = c.Rest[size:]
	return value
}

// AppendCount appends a value for [Cursor.ReadCount].
func AppendCount(destination []byte, count int) []byte {
	return binary.AppendUvarint(destination, uint64(count))
}

// AppendBytes appends a value for [Cursor.ReadBytes].
func AppendBytes[T string | []byte](destination []byte, value T) []byte {
	return append(AppendCount(destination, len(value)), value...)
}
