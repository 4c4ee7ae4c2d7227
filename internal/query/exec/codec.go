package exec

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"slices"

	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/segment/parquet"
)

// partialVersion is the first byte of every Partial that is not empty. Partials
// are never stored, but nodes of different releases exchange them.
const partialVersion = 2

// packedBlockSize is the number of integers that share a base and a bit width.
const packedBlockSize = 1024

// ErrMalformedPartial is returned by Merge for bytes that this release did not encode for the same plan.
var ErrMalformedPartial = errors.New("malformed partial result")

// encoder builds a Partial.
type encoder struct {
	*runtime
	temporary *arena
	data      []byte
}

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

// writeInts bit-packs numbers, without their count. Each takes at least one byte, as readCount requires.
func (e *encoder) writeInts(numbers []int64) {
	differences := e.temporary.newInts(min(len(numbers), packedBlockSize))
	for block := range slices.Chunk(numbers, packedBlockSize) {
		base, union := slices.Min(block), int64(0xff)
		for index, number := range block {
			differences[index] = number - base
			union |= number - base
		}
		width := bits.Len64(uint64(union))
		e.writeInt(base)
		e.writeCount(width)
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
		parquet.Unpack(block, d.readFixed(parquet.RoundUpToGroup(len(block))/8*width), uint(width))
		for index := range block {
			block[index] += base
		}
		d.meter.Charge(3 * len(block))
	}
	return numbers
}

// addCounts reads a number for each of ids, and adds it to counts[id].
func (d *decoder) addCounts(counts []int64, ids []uint32) {
	for index, count := range d.readInts(len(ids)) {
		counts[ids[index]] += count
		d.meter.Charge(3)
	}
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
