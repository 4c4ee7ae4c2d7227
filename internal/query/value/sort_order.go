package value

import (
	"cmp"
	"encoding/binary"
	"math"
)

// SortOrder is the direction of one sort key.
//
// A string that spells a number sorts as that number, next to it, and equal numbers of that kind sort by their text. Numbers precede
// booleans, other strings and arrays in both directions, so that a placeholder such as "-" is neither the least nor the greatest value.
// Span and trace IDs keep the order of their bytes.
type SortOrder struct{ Descending, NullsFirst bool }

// sortTags holds the first byte of the sort key of each kind, ascending and descending. Cursors hold those of numbers and times.
var sortTags = [Error + 1][2]byte{
	Int: {2, 0xFD}, Float: {2, 0xFD}, Bool: {3, 0xFF}, String: {4, 0xFE}, Array: {4, 0xFE},
	Time: {6, 0xF9}, Date: {6, 0xF9}, Interval: {8, 0xF7}, Error: {9, 0xF6},
}

// arrayMarker follows the tag that an Array shares with a String. With the array's bracket, it is above every escape of appendSortText.
const arrayMarker = 0xFF

func (o SortOrder) getTag(kind Kind) byte {
	if o.Descending {
		return sortTags[kind][1]
	}
	return sortTags[kind][0]
}

// GetSortValue returns the number that v sorts as, if it is such a String, and otherwise v.
func (v Value) GetSortValue() Value {
	if v.Kind != String || !isHexadecimalID(v.Text) {
		return v.AsNumber()
	}
	position, scale := getIDPosition(ViewBytes(v.Text))
	if scale == 1 {
		return NewInt(position)
	}
	return NewFloat(float64(position) * scale)
}

// CompareInOrder returns a negative number if a precedes b in order, a positive one if it follows b, and 0 if they are peers.
func CompareInOrder(a, b Value, order SortOrder) int {
	if a.Kind == Null || b.Kind == Null {
		if order.NullsFirst {
			return Compare(a, b)
		}
		return Compare(b, a)
	}
	first, second := a.GetSortValue(), b.GetSortValue()
	if firstTag, secondTag := order.getTag(first.Kind), order.getTag(second.Kind); firstTag != secondTag {
		return cmp.Compare(firstTag, secondTag)
	}
	result := Compare(first, second)
	if result == 0 && first.IsNumber() {
		result = Compare(a, b)
	}
	if order.Descending {
		return -result
	}
	return result
}

// AppendSortKey appends bytes whose lexicographic order is that of CompareInOrder.
// No key is a prefix of another, and every key has at least 8 bytes.
func (v Value) AppendSortKey(dst []byte, order SortOrder) []byte {
	if v.Kind == Null {
		if order.NullsFirst {
			return binary.BigEndian.AppendUint64(dst, 0)
		}
		return binary.BigEndian.AppendUint64(dst, math.MaxUint64)
	}
	start, number := len(dst), v
	if v.Kind == String {
		number = v.GetSortValue()
	}
	dst = append(dst, order.getTag(number.Kind))
	switch number.Kind {
	case Int, Float:
		dst = binary.BigEndian.AppendUint64(dst, encodeFloatOrder(number.Float()))
		// The lowest bit says whether the text of the number follows.
		if dst = binary.BigEndian.AppendUint64(dst, uint64(number.getRoundingError())<<1^1<<63); v.Kind == String {
			dst[len(dst)-1] |= 1
			dst = appendTextKey(dst, ViewBytes(v.Text))
		}
	case Array:
		dst = append(dst, arrayMarker)
		fallthrough
	case String:
		for dst = appendTextKey(dst, ViewBytes(v.Text)); len(dst)-start < 8; {
			dst = append(dst, 0)
		}
	case Interval:
		microseconds, nanoseconds := v.splitLength()
		dst = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(dst, uint64(microseconds)^1<<63), uint16(nanoseconds))
	default:
		dst = binary.BigEndian.AppendUint64(dst, uint64(v.Bits)^1<<63)
	}
	if order.Descending {
		for i := start + 1; i < len(dst); i++ {
			dst[i] = ^dst[i]
		}
	}
	return dst
}

// appendTextKey appends the result of appendSortText and its terminator.
func appendTextKey(dst, text []byte) []byte {
	for ; len(text) >= 8 && !needsSortEscape(binary.LittleEndian.Uint64(text)); text = text[8:] {
		dst = binary.LittleEndian.AppendUint64(dst, binary.LittleEndian.Uint64(text)+lowBits)
	}
	return append(appendSortText(dst, text), 0)
}

// appendSortText appends text without the byte 0, which terminates it in a sort key, and keeps its order. It adds 1 to every byte
// of valid UTF-8. 0xFE and 0xFF, which occur in the items of ordered aggregates, become the escape byte 0xFF and 1 or 2.
func appendSortText(dst, text []byte) []byte {
	for _, c := range text {
		if c < 0xFE {
			dst = append(dst, c+1)
		} else {
			dst = append(dst, 0xFF, c-0xFD)
		}
	}
	return dst
}

// needsSortEscape reports whether one of the 8 bytes of word is 0xFE or 0xFF.
func needsSortEscape(word uint64) bool { return (word&^highBits+2*lowBits)&word&highBits != 0 }

// encodeFloatOrder returns a number that increases with f. It is the same for both zeros, and largest for every NaN.
func encodeFloatOrder(f float64) uint64 {
	if math.IsNaN(f) {
		return math.MaxUint64
	} else if f == 0 {
		return 1 << 63
	}
	bits := math.Float64bits(f)
	return bits ^ (uint64(int64(bits)>>63) | 1<<63)
}

// GetNumberPrefix is GetSortPrefix of a number in ascending order. In descending order, a prefix is the complement.
func GetNumberPrefix(number float64) uint64 { return uint64(Int)<<56 | encodeFloatOrder(number)>>8 }

// GetTimePrefix is GetNumberPrefix for a time.
func GetTimePrefix(nanoseconds int64) uint64 {
	return uint64(Time)<<56 | (uint64(nanoseconds)^1<<63)>>8
}

// GetStringPrefix is GetSortPrefix of a String.
func GetStringPrefix(text []byte, order SortOrder) uint64 {
	const textMask = 1<<56 - 1
	var prefix uint64
	kind := String
	switch {
	case isHexadecimalID(ViewString(text)):
		position, scale := getIDPosition(text)
		kind, prefix = Int, GetNumberPrefix(float64(position)*scale)
	case mayBeNumber(ViewString(text)) && readNumberPrefix(ViewString(text), &prefix):
		kind = Int
	case len(text) >= 8 && !needsSortEscape(binary.BigEndian.Uint64(text)):
		prefix = (binary.BigEndian.Uint64(text) + lowBits) >> 8
	default:
		var key [16]byte
		prefix = binary.BigEndian.Uint64(appendSortText(key[:1], text[:min(len(text), 7)])[:8])
	}
	if order.Descending {
		prefix = ^prefix
	}
	return uint64(order.getTag(kind))<<56 | prefix&textMask
}

// readNumberPrefix sets prefix to that of the number that text spells, and reports whether there is one.
func readNumberPrefix(text string, prefix *uint64) bool {
	number, isNumber := ReadNumber(text)
	*prefix = GetNumberPrefix(number.Float())
	return isNumber
}

// GetSortPrefix returns the first 8 bytes of the sort key as a number.
func (v Value) GetSortPrefix(order SortOrder) uint64 {
	var prefix uint64
	switch v.Kind {
	case Int, Float:
		prefix = GetNumberPrefix(v.Float())
	case Time:
		prefix = GetTimePrefix(v.Bits)
	case String:
		return GetStringPrefix(ViewBytes(v.Text), order)
	default:
		var buffer [16]byte
		v.Text = v.Text[:min(len(v.Text), 6)]
		return binary.BigEndian.Uint64(v.AppendSortKey(buffer[:0], order))
	}
	if order.Descending {
		return ^prefix
	}
	return prefix
}
