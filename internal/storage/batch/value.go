package batch

import (
	"bytes"
	"math"
	"slices"
	"strconv"
)

// Value is one value of any kind. After [Builder.Set] it must not be modified
// or used in another batch, because it caches a dictionary code.
type Value struct {
	Kind Kind
	code uint32
	// Int holds a KindInt value, or a KindBool value as 0 or 1.
	Int int64
	// Float holds a finite KindFloat value.
	Float float64
	// Text holds a KindString or KindArray value.
	Text []byte
	// column is the column whose dictionary code refers to.
	column *columnBuilder
}

// BoolValue returns a KindBool value.
func BoolValue(value bool) Value { return Value{Kind: KindBool, Int: boolToInt(value)} }

func boolToInt(value bool) int64 {
	if value {
		return 1
	}
	return 0
}

// AppendJSON appends the value as JSON text. A float always has a fraction or
// an exponent. Invalid UTF-8 is copied; the Builder replaces it.
func (v *Value) AppendJSON(dst []byte) []byte {
	switch v.Kind {
	case KindBool:
		return strconv.AppendBool(dst, v.Int != 0)
	case KindInt:
		return strconv.AppendInt(dst, v.Int, 10)
	case KindFloat:
		if magnitude := math.Abs(v.Float); magnitude != 0 && (magnitude < 1e-6 || magnitude >= 1e21) {
			return strconv.AppendFloat(dst, v.Float, 'e', -1, 64)
		}
		start := len(dst)
		if dst = strconv.AppendFloat(dst, v.Float, 'f', -1, 64); bytes.IndexByte(dst[start:], '.') < 0 {
			dst = append(dst, ".0"...)
		}
		return dst
	case KindString:
		return AppendJSONString(dst, v.Text)
	default:
		return append(dst, v.Text...)
	}
}

// AppendJSONString appends text as a JSON string with the minimal escapes.
func AppendJSONString(dst, text []byte) []byte {
	const hexDigits = "0123456789abcdef"
	dst = append(dst, '"')
	for _, character := range text {
		switch {
		case character == '"' || character == '\\':
			dst = append(dst, '\\', character)
		case character >= ' ':
			dst = append(dst, character)
		case character == '\n':
			dst = append(dst, `\n`...)
		case character == '\r':
			dst = append(dst, `\r`...)
		case character == '\t':
			dst = append(dst, `\t`...)
		default:
			dst = append(dst, '\\', 'u', '0', '0', hexDigits[character>>4], hexDigits[character&15])
		}
	}
	return append(dst, '"')
}

// repeatedField collects the values of a name that is set more than once in the current row.
type repeatedField struct {
	field *Field
	// text is the JSON array without its closing bracket.
	text []byte
}

// addRepeated appends value to the array of a field that the current row has already set.
func (b *Builder) addRepeated(field *Field, value *Value) {
	b.rowFieldCount++
	if field.repeatedIndex == 0 {
		b.startRepeated(field)
	}
	if b.rowFieldCount > MaxFieldsPerEvent || b.sizeBytes > b.maxBytes {
		return // EndRow fails.
	}
	repeated := &b.repeated[field.repeatedIndex-1]
	previousLength := len(repeated.text)
	repeated.text = value.AppendJSON(append(repeated.text, ','))
	b.sizeBytes += len(repeated.text) - previousLength
}

// startRepeated moves the field's value in the current row from its column to a new array.
func (b *Builder) startRepeated(field *Field) {
	b.repeated = slices.Grow(b.repeated, 1)[:len(b.repeated)+1]
	field.repeatedIndex = len(b.repeated)
	repeated := &b.repeated[len(b.repeated)-1]
	repeated.field, repeated.text = field, append(repeated.text[:0], '[')
	for _, column := range field.columns {
		if column != nil && len(column.Rows) > 0 && column.Rows[len(column.Rows)-1] == b.row {
			first := column.removeLast()
			repeated.text = first.AppendJSON(repeated.text)
		}
	}
	b.sizeBytes += len(repeated.text)
}

// flushRepeated stores the arrays of the current row.
func (b *Builder) flushRepeated() {
	for i := range b.repeated {
		repeated := &b.repeated[i]
		repeated.text = append(repeated.text, ']')
		repeated.field.repeatedIndex, repeated.field.rowSerial = 0, 0
		b.SetArray(repeated.field, repeated.text)
	}
	b.repeated = b.repeated[:0]
}
