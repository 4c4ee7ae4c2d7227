package exec

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/segment/parquet"
)

// partialVersion is the first byte of every piece of a Partial. Partials
// are never stored, but nodes of different releases exchange them.
const partialVersion = 4

// packedBlockSize is the number of integers that share a base and a bit width.
const packedBlockSize = 1024

// ErrMalformedPartial is returned for bytes that this release did not encode for the same plan, by Merge or by a later call.
var ErrMalformedPartial = errors.New("malformed partial result")

// encoder builds a piece of a Partial, or a part of one.
type encoder struct {
	*runtime
	temporary *arena
	// The output is data with each of attachments inserted at its offset.
	data         []byte
	attachments  []attachment
	attachedSize int
}

type attachment struct {
	offset int
	data   []byte
}

// encodePiece returns partialVersion and what write encodes. The result is immutable and not charged.
func (w *workspace) encodePiece(write func(out *encoder)) []byte {
	// Taking the buffer from the workspace allows nested calls.
	out := &encoder{runtime: w.runtime, temporary: &w.stepArena, data: w.text[:0]}
	pooledCapacity := cap(out.data)
	w.text = nil
	out.writeCount(partialVersion)
	write(out)
	defer w.memory.charge(pooledCapacity - cap(out.data))
	result, copiedSize := newByteBuilder(w.runtime, out.getSize()), 0
	for _, attached := range out.attachments {
		result.write(out.data[copiedSize:attached.offset])
		result.write(attached.data)
		copiedSize = attached.offset
	}
	if result.write(out.data[copiedSize:]); cap(out.data) > cap(w.text) {
		w.text = out.data
	}
	return result.getBytes()
}

func (e *encoder) getSize() int { return len(e.data) + e.attachedSize }

// attachBytes is writeBytes for data that does not change before encodePiece returns. It saves a copy.
func (e *encoder) attachBytes(data []byte) {
	e.writeCount(len(data))
	e.attachments, e.attachedSize = append(e.attachments, attachment{len(e.data), data}), e.attachedSize+len(data)
}

// byteBuilder fills a buffer of a known size. Unlike make, it does not clear the buffer first, and it may yield while it copies.
type byteBuilder struct {
	*runtime
	text strings.Builder
}

func newByteBuilder(r *runtime, size int) *byteBuilder {
	b := &byteBuilder{runtime: r}
	b.text.Grow(size)
	return b
}

func (b *byteBuilder) write(data []byte) {
	for ; len(data) > copyStepSize; data = data[copyStepSize:] {
		b.write(data[:copyStepSize])
	}
	b.text.Write(data)
	b.meter.Charge(10 + len(data)/2)
}

// getBytes returns the content, which must not be modified.
func (b *byteBuilder) getBytes() []byte { return value.ViewBytes(b.text.String()) }

// reserve makes room for byteCount more bytes, so that append does not allocate outside the account.
func (e *encoder) reserve(byteCount int) {
	e.meter.Charge(10 + byteCount/4)
	if len(e.data)+byteCount > cap(e.data) {
		e.data = extendSlice(e.runtime, e.data, len(e.data)+byteCount)[:len(e.data)]
	}
}

func (e *encoder) writeCount(count int) {
	e.reserve(binary.MaxVarintLen64)
	e.data = binary.AppendUvarint(e.data, uint64(count))
}

func (e *encoder) writeInt(number int64) {
	e.reserve(binary.MaxVarintLen64)
	e.data = binary.AppendVarint(e.data, number)
}

// writeInts bit-packs numbers, without their count.
func (e *encoder) writeInts(numbers []int64) {
	defer e.temporary.releaseTo(e.temporary.getMark())
	differences := e.temporary.newInts(min(len(numbers), packedBlockSize))
	for block := range slices.Chunk(numbers, packedBlockSize) {
		base, highest := block[0], block[0]
		for _, number := range block {
			base, highest = min(base, number), max(highest, number)
		}
		width := bits.Len64(uint64(highest - base))
		e.writeInt(base)
		if e.writeCount(width); width == 0 {
			e.meter.Charge(len(block))
			continue
		}
		for index, number := range block {
			differences[index] = number - base
		}
		e.reserve(8 * (len(block) + 8))
		e.data = parquet.AppendPacked(e.data, differences[:len(block)], uint(width), parquet.RoundUpToGroup(len(block)))
	}
}

func (e *encoder) writeWord(word uint64) {
	e.reserve(8)
	e.data = binary.LittleEndian.AppendUint64(e.data, word)
}

func (e *encoder) writeFloat(number float64) { e.writeWord(math.Float64bits(number)) }

func (e *encoder) writeBytes(data []byte) {
	e.writeCount(len(data))
	e.reserve(len(data))
	e.data = append(e.data, data...)
}

func (e *encoder) writeValue(v value.Value) {
	e.reserve(24 + len(v.Text))
	e.data = v.AppendEncoded(e.data)
}

// decoder reads a Partial, and aborts with ErrMalformedPartial if it is invalid. Results alias the Partial.
type decoder struct {
	*runtime
	temporary *arena
	data      []byte
}

// openPiece returns a decoder of what follows the version of piece.
func (w *workspace) openPiece(piece []byte) *decoder {
	in := &decoder{runtime: w.runtime, temporary: &w.stepArena, data: piece}
	in.require(in.readFixed(1)[0] == partialVersion)
	return in
}

func (d *decoder) require(isValid bool) {
	if !isValid {
		abortOnError(ErrMalformedPartial)
	}
}

func (d *decoder) readFixed(length int) []byte {
	d.require(length <= len(d.data))
	result := d.data[:length]
	d.data = d.data[length:]
	return result
}

// readIndex reads a number below limit.
func (d *decoder) readIndex(limit int) int {
	d.meter.Charge(20)
	number, size := binary.Uvarint(d.data)
	d.require(size > 0 && number < uint64(limit))
	d.data = d.data[size:]
	return int(number)
}

// readCount reads the number of items that follow, each of which takes at least one byte.
func (d *decoder) readCount() int { return d.readIndex(len(d.data)) }

func (d *decoder) readInt() int64 {
	d.meter.Charge(20)
	number, size := binary.Varint(d.data)
	d.require(size > 0)
	d.data = d.data[size:]
	return number
}

// readInts is the inverse of writeInts. The result lives in d.temporary.
func (d *decoder) readInts(count int) []int64 {
	numbers := d.temporary.newInts(count)
	for block := range slices.Chunk(numbers, packedBlockSize) {
		base, width := d.readInt(), d.readIndex(65)
		// Unpack is faster if it may read past the block.
		source := d.data
		d.readFixed(parquet.RoundUpToGroup(len(block)) / 8 * width)
		parquet.Unpack(block, source, uint(width))
		for index := range block {
			block[index] += base
		}
		d.meter.Charge(3 * len(block))
	}
	return numbers
}

func (d *decoder) readWord() uint64 { return binary.LittleEndian.Uint64(d.readFixed(8)) }

func (d *decoder) readFloat() float64 { return math.Float64frombits(d.readWord()) }

func (d *decoder) readBytes() []byte { return d.readFixed(d.readCount()) }

// readValue is the inverse of value.Value.AppendEncoded.
func (d *decoder) readValue() value.Value {
	v := value.Value{Kind: value.Kind(d.readIndex(int(value.Error)))}
	switch v.Kind {
	case value.Null:
	case value.String, value.Array:
		v.Text = value.ViewString(d.readBytes())
	case value.Float:
		v.Bits = int64(d.readWord())
		v.Text = value.ViewString(d.readBytes())
		d.require(v.Text == "" || !math.IsNaN(v.Float()))
	case value.Interval:
		v.Months = int32(d.readInt())
		v.Bits = d.readInt()
	default:
		v.Bits = d.readInt()
	}
	return v
}
