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
