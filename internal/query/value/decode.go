package value

import (
	"encoding/binary"
	"iter"
	"math"
)

// Decode inverts AppendEncoded. It returns the number of bytes that it read, or 0 if data is malformed. The text shares data.
func Decode(data []byte) (v Value, size int) {
	if len(data) == 0 || Kind(data[0]) >= Error {
		return Value{}, 0
	}
	v.Kind, size = Kind(data[0]), 1
	switch v.Kind {
	case Null:
		return v, size
	case Float:
		if size += 8; len(data) < size {
			return Value{}, 0
		}
		v.Bits = int64(binary.LittleEndian.Uint64(data[1:]))
		fallthrough
	case String, Array:
		length, lengthSize := binary.Uvarint(data[size:])
		if size += lengthSize; lengthSize <= 0 || length > uint64(len(data)-size) || v.Kind == Float && length > 0 && math.IsNaN(v.Float()) {
			return Value{}, 0
		}
		v.Text = ViewString(data[size:][:length])
		return v, size + int(length)
	case Interval:
		months, monthsSize := binary.Varint(data[size:])
		if v.Months, size = int32(months), size+monthsSize; monthsSize <= 0 {
			return Value{}, 0
		}
	}
	bits, bitsSize := binary.Varint(data[size:])
	if v.Bits = bits; bitsSize <= 0 {
		return Value{}, 0
	}
	return v, size + bitsSize
}

// DecodeRows yields the values of an intermediate result, row by row. That has the punctuation of a JSON array of arrays of
// columnCount values, each of which is encoded by AppendEncoded. It panics if rows is malformed.
func DecodeRows(rows []byte, columnCount int) iter.Seq[Value] {
	return func(yield func(Value) bool) {
		for rest := rows[len("["):]; len(rest) > len("]"); rest = rest[len("],"):] {
			for range columnCount {
				v, size := Decode(rest[len(","):])
				if size == 0 {
					panic("malformed value in an intermediate result")
				}
				if rest = rest[len(",")+size:]; !yield(v) {
					return
				}
			}
		}
	}
}
