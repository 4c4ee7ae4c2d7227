package value

import (
	"encoding/binary"
	"math"
	"strconv"
	"time"
)

// The low and the high bit of each byte of a word.
const (
	lowBits  = 0x0101010101010101
	highBits = 0x8080808080808080
)

// String returns the result of CAST(v AS VARCHAR).
func (v Value) String() string {
	if v.Text != "" || v.Kind == String {
		return v.Text
	}
	return string(v.appendText(nil))
}

func (v Value) appendText(dst []byte) []byte {
	switch v.Kind {
	case Null:
		return append(dst, "NULL"...)
	case Bool:
		return strconv.AppendBool(dst, v.Bits != 0)
	case Int:
		return strconv.AppendInt(dst, v.Bits, 10)
	case Float:
		if v.Text == "" {
			return appendFloat(dst, v.Float())
		}
	case Time:
		return v.Time().AppendFormat(dst, "2006-01-02 15:04:05.999999999")
	case Date:
		return v.Time().AppendFormat(dst, time.DateOnly)
	case Interval:
		return appendInterval(dst, v)
	}
	return append(dst, v.Text...)
}

// appendFloat appends the shortest text that parses back to f, with a fraction or an exponent.
func appendFloat(dst []byte, f float64) []byte {
	switch magnitude := math.Abs(f); {
	case math.IsNaN(f):
		return append(dst, "nan"...)
	case math.IsInf(f, 1):
		return append(dst, "inf"...)
	case math.IsInf(f, -1):
		return append(dst, "-inf"...)
	case magnitude >= 1e16 || magnitude < 1e-4 && f != 0:
		return strconv.AppendFloat(dst, f, 'e', -1, 64)
	case f == math.Trunc(f):
		return strconv.AppendFloat(dst, f, 'f', 1, 64)
	}
	return strconv.AppendFloat(dst, f, 'f', -1, 64)
}

// AppendJSON appends the JSON form of v. A time is RFC 3339 in UTC, and a non-finite number is null.
func (v Value) AppendJSON(dst []byte) []byte {
	switch v.Kind {
	case Null:
		return append(dst, "null"...)
	case Float:
		if f := v.Float(); math.IsNaN(f) || math.IsInf(f, 0) {
			return append(dst, "null"...)
		}
	case String:
		return AppendJSONString(dst, v.Text)
	case Time:
		return append(v.Time().AppendFormat(append(dst, '"'), time.RFC3339Nano), '"')
	case Date, Interval:
		return append(v.appendText(append(dst, '"')), '"')
	}
	return v.appendText(dst)
}

// needsEscape reports whether one of the 8 bytes of word is a control character, a quote or a backslash.
func needsEscape(word uint64) bool {
	return ((word-' '*lowBits)|((word^'"'*lowBits)-lowBits)|((word^'\\'*lowBits)-lowBits))&^word&highBits != 0
}

// AppendJSONString appends text, which must be valid UTF-8, as a JSON string.
func AppendJSONString(dst []byte, text string) []byte {
	return append(appendEscapedText(append(dst, '"'), text), '"')
}

// appendEscapedText appends the shortest JSON spelling of text, without quotes.
func appendEscapedText(dst []byte, text string) []byte {
	const hexDigits = "0123456789abcdef"
	start := 0
	for i := 0; i < len(text); i++ {
		for i+8 < len(text) && !needsEscape(binary.LittleEndian.Uint64(ViewBytes(text)[i:])) {
			i += 8
		}
		c := text[i]
		if c >= ' ' && c != '"' && c != '\\' {
			continue
		}
		dst, start = append(dst, text[start:i]...), i+1
		switch c {
		case '"', '\\':
			dst = append(dst, '\\', c)
		case '\b', '\t', '\n', '\f', '\r':
			dst = append(dst, '\\', "btnvfr"[c-'\b'])
		default:
			dst = append(dst, '\\', 'u', '0', '0', hexDigits[c>>4], hexDigits[c&15])
		}
	}
	return append(dst, text[start:]...)
}

// SortOrder is the direction of one sort key.
type SortOrder struct{ Descending, NullsFirst bool }

// AppendSortKey appends bytes whose lexicographic order is that of Compare under
// order. No key is a prefix of another, and every key has at least 8 bytes.
func (v Value) AppendSortKey(dst []byte, order SortOrder) []byte {
	if v.Kind == Null {
		if order.NullsFirst {
			return binary.BigEndian.AppendUint64(dst, 0)
		}
		return binary.BigEndian.AppendUint64(dst, math.MaxUint64)
	}
	start := len(dst)
	dst = append(dst, byte(v.Kind.Class()))
	switch v.Kind {
	case Int, Float:
		dst = binary.BigEndian.AppendUint64(dst, encodeFloatOrder(v.Float()))
		dst = binary.BigEndian.AppendUint64(dst, uint64(v.getRoundingError())^1<<63)
	case String, Array:
		text := ViewBytes(v.Text)
		for ; len(text) >= 8 && !needsSortEscape(binary.LittleEndian.Uint64(text)); text = text[8:] {
			dst = binary.LittleEndian.AppendUint64(dst, binary.LittleEndian.Uint64(text)+lowBits)
		}
		for dst = append(appendSortText(dst, text), 0); len(dst)-start < 8; {
			dst = append(dst, 0)
		}
	case Interval:
		microseconds, nanoseconds := v.splitLength()
		dst = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(dst, uint64(microseconds)^1<<63), uint16(nanoseconds))
	default:
		dst = binary.BigEndian.AppendUint64(dst, uint64(v.Bits)^1<<63)
	}
	if order.Descending {
		for i := start; i < len(dst); i++ {
			dst[i] = ^dst[i]
		}
	}
	return dst
}

// appendSortText appends text without the byte 0, which terminates it in a sort key, and keeps its order. It adds 1 to every byte
// of valid UTF-8. 0xFE and 0xFF, which occur in the items of ordered aggregates, follow the escape byte 0xFF instead.
func appendSortText(dst, text []byte) []byte {
	for _, c := range text {
		if c < 0xFE {
			dst = append(dst, c+1)
		} else {
			dst = append(dst, 0xFF, c)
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

// GetTextPrefix is GetNumberPrefix for a String or an Array.
func GetTextPrefix(kind Kind, text []byte) uint64 {
	if len(text) >= 8 && !needsSortEscape(binary.BigEndian.Uint64(text)) {
		return uint64(kind)<<56 | (binary.BigEndian.Uint64(text)+lowBits)>>8
	}
	key := [16]byte{byte(kind)}
	return binary.BigEndian.Uint64(appendSortText(key[:1], text[:min(len(text), 7)])[:8])
}

// GetSortPrefix returns the first 8 bytes of the sort key as a number.
func (v Value) GetSortPrefix(order SortOrder) uint64 {
	var prefix uint64
	switch v.Kind {
	case Int, Float:
		prefix = GetNumberPrefix(v.Float())
	case Time:
		prefix = GetTimePrefix(v.Bits)
	case String, Array:
		prefix = GetTextPrefix(v.Kind, ViewBytes(v.Text))
	default:
		var buffer [16]byte
		return binary.BigEndian.Uint64(v.AppendSortKey(buffer[:0], order))
	}
	if order.Descending {
		return ^prefix
	}
	return prefix
}

// AppendEncoded appends the kind, then only the fields that the kind uses.
func (v Value) AppendEncoded(dst []byte) []byte {
	dst = append(dst, byte(v.Kind))
	switch v.Kind {
	case Null:
		return dst
	case String, Array, Error:
		return append(binary.AppendUvarint(dst, uint64(len(v.Text))), v.Text...)
	case Float:
		dst = binary.LittleEndian.AppendUint64(dst, uint64(v.Bits))
		return append(binary.AppendUvarint(dst, uint64(len(v.Text))), v.Text...)
	case Interval:
		dst = binary.AppendVarint(dst, int64(v.Months))
	}
	return binary.AppendVarint(dst, v.Bits)
}
