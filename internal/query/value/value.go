// Package value defines the dynamically typed SQL value, with its order and its
// text, JSON and binary forms.
package value

import (
	"cmp"
	"fmt"
	"math"
	"math/big"
	"strconv"
	"strings"
	"unsafe"
)

// Kind is the type of a Value. Compare orders kinds as these constants are,
// except that Int and Float are one class, as are Time and Date.
type Kind uint8

// The kinds of Value.
const (
	Null Kind = iota
	Bool
	Int
	Float
	String
	Array
	Time
	Date
	Interval
	// Error is the result of a failed function. It ends the query only if a row
	// uses it, so functions may run on dictionary entries that no row selects.
	Error
)

// Class returns the kind that represents every kind comparable with k.
func (k Kind) Class() Kind {
	if k == Float || k == Date {
		return k - 1
	}
	return k
}

// String returns the lowercase name of the kind.
func (k Kind) String() string {
	return [...]string{"null", "boolean", "integer", "float", "string", "array", "timestamp", "date", "interval", "error"}[k]
}

// Value is one SQL value. The zero Value is NULL.
type Value struct {
	Kind Kind
	// Months is the calendar part of an Interval.
	Months int32
	// Bits is 0 or 1 for a Bool, the number for an Int, the IEEE 754 bits for a
	// Float, and nanoseconds for a Time, a Date or an Interval.
	Bits int64
	// Text is a String, the JSON of an Array, or the message of an Error. For a
	// Float that approximates an integer past 64 bits, it holds the exact digits.
	Text string
}

// NewBool returns a Bool.
func NewBool(b bool) Value {
	if b {
		return Value{Kind: Bool, Bits: 1}
	}
	return Value{Kind: Bool}
}

// NewInt returns an Int.
func NewInt(i int64) Value { return Value{Kind: Int, Bits: i} }

// NewFloat returns a Float.
func NewFloat(f float64) Value { return Value{Kind: Float, Bits: int64(math.Float64bits(f))} }

// NewString returns a String.
func NewString(s string) Value { return Value{Kind: String, Text: s} }

// NewTime returns the Time at the given Unix nanoseconds.
func NewTime(nanoseconds int64) Value { return Value{Kind: Time, Bits: nanoseconds} }

// Errorf returns an Error.
func Errorf(format string, arguments ...any) Value {
	return Value{Kind: Error, Text: fmt.Sprintf(format, arguments...)}
}

// IsTrue reports whether v is the Bool true.
func (v Value) IsTrue() bool { return v.Kind == Bool && v.Bits != 0 }

// Float returns an Int or a Float as a float64.
func (v Value) Float() float64 {
	if v.Kind == Int {
		return float64(v.Bits)
	}
	return math.Float64frombits(uint64(v.Bits))
}

// Normalize returns the representative of the values that equal v: a whole Float
// becomes an Int, a Date becomes a Time, and every NaN gets the same bits.
func (v Value) Normalize() Value {
	switch v.Kind {
	case Float:
		f := v.Float()
		if f >= -0x1p63 && f < 0x1p63 && f == math.Trunc(f) && v.Text == "" {
			return NewInt(int64(f))
		} else if math.IsNaN(f) {
			return NewFloat(math.NaN())
		}
	case Date:
		v.Kind = Time
	}
	return v
}

// Clone returns a copy of v that shares no memory with it.
func (v Value) Clone() Value {
	v.Text = strings.Clone(v.Text)
	return v
}

// IsComparable reports whether a comparison of a and b has a result other than NULL.
func IsComparable(a, b Value) bool { return a.Kind != Null && a.Kind.Class() == b.Kind.Class() }

// Compare returns a total order of all values: first by class, then by value. Unlike CompareInOrder, it reads no string as a number.
// Integers and floats compare exactly, and NaN is the largest number.
func Compare(a, b Value) int {
	if classA, classB := a.Kind.Class(), b.Kind.Class(); classA != classB {
		return cmp.Compare(classA, classB)
	}
	switch {
	case a.Kind == String || a.Kind == Array:
		return strings.Compare(a.Text, b.Text)
	case a.Kind == Float || b.Kind == Float:
		// Negation makes cmp.Compare, for which NaN is the smallest, treat it as the largest.
		if order := cmp.Compare(-b.Float(), -a.Float()); order != 0 {
			return order
		} else if a.Text != "" && b.Text != "" {
			return a.parseDigits().Cmp(b.parseDigits())
		}
		return cmp.Compare(a.getRoundingError(), b.getRoundingError())
	case a.Kind == Interval:
		microsecondsA, nanosecondsA := a.splitLength()
		microsecondsB, nanosecondsB := b.splitLength()
		return cmp.Or(cmp.Compare(microsecondsA, microsecondsB), cmp.Compare(nanosecondsA, nanosecondsB))
	}
	return cmp.Compare(a.Bits, b.Bits)
}

// getRoundingError returns the exact number minus v.Float(), limited to 63 bits.
func (v Value) getRoundingError() int64 {
	switch {
	case v.Kind == Int && v.Float() == 0x1p63:
		return v.Bits - math.MaxInt64 - 1
	case v.Kind == Int:
		return v.Bits - int64(v.Float())
	case v.Text != "":
		if rounded, _ := big.NewFloat(v.Float()).Int(nil); rounded != nil {
			if rounded.Sub(v.parseDigits(), rounded).BitLen() > 62 {
				return int64(rounded.Sign()) * (1<<62 - 1)
			}
			return rounded.Int64()
		}
	}
	return 0
}

// parseDigits returns the integer in the Text of a Float, or 0 if that is malformed.
func (v Value) parseDigits() *big.Int {
	if exact, ok := new(big.Int).SetString(strings.Clone(v.Text), 10); ok {
		return exact
	}
	return new(big.Int)
}

// ParseNumber parses a literal of SQL or JSON, or the operand of a cast: an Int if it is an integer that fits in 64 bits, and otherwise a Float.
func ParseNumber(text string) (Value, bool) {
	if integer, err := strconv.ParseInt(text, 10, 64); err == nil {
		return NewInt(integer), true
	}
	f, err := strconv.ParseFloat(text, 64)
	return NewFloat(f), err == nil
}

// ViewString returns data as a string without copying. The string is valid until data is modified.
func ViewString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

// ViewBytes returns the bytes of text without copying. They must not be modified.
func ViewBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }
