package exec

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/zorvane/zorvane/internal/query/value"
)

// partialVersion is the first byte of every Partial that is not empty. Partials
// are never stored, but nodes of different releases exchange them.
const partialVersion = 1

// ErrMalformedPartial is returned by Merge for bytes that this release did not encode for the same plan.
var ErrMalformedPartial = errors.New("malformed partial result")

// encoder builds a Partial.
type encoder struct {
	*runtime
	data []byte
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
