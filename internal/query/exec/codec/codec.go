// Package codec encodes and decodes the pieces of a partial result.
package codec

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/storage/segment/parquet"
)

// partialVersion is the first byte of every piece of a Partial. Partials
// are never stored, and only nodes with the same task procedure exchange them.
const partialVersion = 6

// PackedBlockSize is the number of integers that share a base and a bit width.
const PackedBlockSize = 1024

// ErrMalformedPartial is returned for bytes that this release did not encode for the same plan, by Merge or by a later call.
var ErrMalformedPartial = errors.New("malformed partial result")

// Encoder builds a piece of a Partial, or a part of one.
type Encoder struct {
	*vector.Runtime
	Temporary *vector.Arena
	// The output is data with each of attachments inserted at its offset.
	Data         []byte
	attachments  []attachment
	attachedSize int
}

type attachment struct {
	offset int
	data   []byte
}

// EncodePiece returns partialVersion and what write encodes. The result is immutable and not charged.
func EncodePiece(w *vector.Workspace, write func(out *Encoder)) []byte {
	// Taking the buffer from the workspace allows nested calls.
	out := &Encoder{Runtime: w.Runtime, Temporary: &w.StepArena, Data: w.Text[:0]}
	pooledCapacity := cap(out.Data)
	w.Text = nil
	out.WriteCount(partialVersion)
	write(out)
	defer w.Memory.Charge(pooledCapacity - cap(out.Data))
	result, copiedSize := NewByteBuilder(w.Runtime, out.GetSize()), 0
	for _, attached := range out.attachments {
		result.Write(out.Data[copiedSize:attached.offset])
		result.Write(attached.data)
		copiedSize = attached.offset
	}
	if result.Write(out.Data[copiedSize:]); cap(out.Data) > cap(w.Text) {
		w.Text = out.Data
	}
	return result.GetBytes()
}

// StartPiece returns the start of a piece, with capacity for size more bytes.
func StartPiece(size int) []byte { return append(make([]byte, 0, 1+size), partialVersion) }

// GetSize returns the number of bytes written, including attached ones.
func (e *Encoder) GetSize() int { return len(e.Data) + e.attachedSize }

// AttachBytes is WriteBytes for data that does not change before EncodePiece returns. It saves a copy.
func (e *Encoder) AttachBytes(data []byte) {
	e.WriteCount(len(data))
	e.attachments, e.attachedSize = append(e.attachments, attachment{len(e.Data), data}), e.attachedSize+len(data)
}

// ByteBuilder fills a buffer of a known size. Unlike make, it does not clear the buffer first, and it may yield while it copies.
type ByteBuilder struct {
	*vector.Runtime
	Text strings.Builder
}

// NewByteBuilder returns a builder with capacity for size bytes.
func NewByteBuilder(r *vector.Runtime, size int) *ByteBuilder {
	b := &ByteBuilder{Runtime: r}
	b.Text.Grow(size)
	return b
}

func (b *ByteBuilder) Write(data []byte) {
	for ; len(data) > vector.CopyStepSize; data = data[vector.CopyStepSize:] {
		b.Write(data[:vector.CopyStepSize])
	}
	b.Text.Write(data)
	b.Meter.Charge(10 + len(data)/2)
}

// GetBytes returns the content, which must not be modified.
func (b *ByteBuilder) GetBytes() []byte { return value.ViewBytes(b.Text.String()) }

// Reserve makes room for byteCount more bytes, so that append does not allocate outside the account.
func (e *Encoder) Reserve(byteCount int) {
	e.Meter.Charge(10 + byteCount/4)
	if len(e.Data)+byteCount > cap(e.Data) {
		e.Data = vector.ExtendSlice(e.Runtime, e.Data, len(e.Data)+byteCount)[:len(e.Data)]
	}
}

// WriteCount writes a non-negative integer.
func (e *Encoder) WriteCount(count int) {
	e.Reserve(binary.MaxVarintLen64)
	e.Data = binary.AppendUvarint(e.Data, uint64(count))
}

func (e *Encoder) writeInt(number int64) {
	e.Reserve(binary.MaxVarintLen64)
	e.Data = binary.AppendVarint(e.Data, number)
}

// WriteInts bit-packs numbers, without their count.
func (e *Encoder) WriteInts(numbers []int64) {
	defer e.Temporary.ReleaseTo(e.Temporary.GetMark())
	differences := e.Temporary.NewInts(min(len(numbers), PackedBlockSize))
	for block := range slices.Chunk(numbers, PackedBlockSize) {
		base, highest := block[0], block[0]
		for _, number := range block {
			base, highest = min(base, number), max(highest, number)
		}
		width := bits.Len64(uint64(highest - base))
		e.writeInt(base)
		if e.WriteCount(width); width == 0 {
			e.Meter.Charge(len(block))
			continue
		}
		for index, number := range block {
			differences[index] = number - base
		}
		e.Reserve(8 * (len(block) + 8))
		e.Data = parquet.AppendPacked(e.Data, differences[:len(block)], uint(width), parquet.RoundUpToGroup(len(block)))
	}
}

// WriteWord writes 8 bytes in little-endian order.
func (e *Encoder) WriteWord(word uint64) {
	e.Reserve(8)
	e.Data = binary.LittleEndian.AppendUint64(e.Data, word)
}

// WriteFloat writes the bits of number.
func (e *Encoder) WriteFloat(number float64) { e.WriteWord(math.Float64bits(number)) }

// WriteBytes writes the length of data, and then data.
func (e *Encoder) WriteBytes(data []byte) {
	e.WriteCount(len(data))
	e.Reserve(len(data))
	e.Data = append(e.Data, data...)
}

// WriteValue writes a value of any kind.
func (e *Encoder) WriteValue(v value.Value) {
	e.Reserve(24 + len(v.Text))
	e.Data = v.AppendEncoded(e.Data)
}

// Decoder reads a Partial, and aborts with ErrMalformedPartial if it is invalid. Results alias the Partial.
type Decoder struct {
	*vector.Runtime
	Temporary *vector.Arena
	Data      []byte
}

// OpenPiece returns a decoder of what follows the version of piece.
func OpenPiece(w *vector.Workspace, piece []byte) *Decoder {
	in := &Decoder{Runtime: w.Runtime, Temporary: &w.StepArena, Data: piece}
	in.Require(in.ReadFixed(1)[0] == partialVersion)
	return in
}

// Require aborts with ErrMalformedPartial unless isValid is set.
func (d *Decoder) Require(isValid bool) {
	if !isValid {
		vector.AbortOnError(ErrMalformedPartial)
	}
}

// ReadFixed returns the next length bytes, without a copy.
func (d *Decoder) ReadFixed(length int) []byte {
	d.Require(length <= len(d.Data))
	result := d.Data[:length]
	d.Data = d.Data[length:]
	return result
}

// ReadIndex reads a number below limit.
func (d *Decoder) ReadIndex(limit int) int {
	d.Meter.Charge(20)
	number, size := binary.Uvarint(d.Data)
	d.Require(size > 0 && number < uint64(limit))
	d.Data = d.Data[size:]
	return int(number)
}

// ReadCount reads the number of items that follow, each of which takes at least one byte.
func (d *Decoder) ReadCount() int { return d.ReadIndex(len(d.Data)) }

func (d *Decoder) readInt() int64 {
	d.Meter.Charge(20)
	number, size := binary.Varint(d.Data)
	d.Require(size > 0)
	d.Data = d.Data[size:]
	return number
}

// ReadInts is the inverse of WriteInts. The result lives in d.temporary.
func (d *Decoder) ReadInts(count int) []int64 {
	numbers := d.Temporary.NewInts(count)
	for block := range slices.Chunk(numbers, PackedBlockSize) {
		base, width := d.readInt(), d.ReadIndex(65)
		// Unpack is faster if it may read past the block.
		source := d.Data
		d.ReadFixed(parquet.RoundUpToGroup(len(block)) / 8 * width)
		parquet.Unpack(block, source, uint(width))
		for index := range block {
			block[index] += base
		}
		d.Meter.Charge(3 * len(block))
	}
	return numbers
}

// ReadWord is the inverse of [Encoder.WriteWord].
func (d *Decoder) ReadWord() uint64 { return binary.LittleEndian.Uint64(d.ReadFixed(8)) }

// ReadFloat is the inverse of [Encoder.WriteFloat].
func (d *Decoder) ReadFloat() float64 { return math.Float64frombits(d.ReadWord()) }

// ReadBytes is the inverse of [Encoder.WriteBytes].
func (d *Decoder) ReadBytes() []byte { return d.ReadFixed(d.ReadCount()) }

// ReadValue is the inverse of value.Value.AppendEncoded.
func (d *Decoder) ReadValue() value.Value {
	v, size := value.Decode(d.Data)
	d.Require(size > 0)
	d.Data = d.Data[size:]
	return v
}
