package batch

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/zorvane/zorvane/internal/platform/simd"
)

const (
	// packedFlag is added to the kind of a column of hexadecimal strings or of short decimals.
	packedFlag = 8
	// minPackedHexBytes keeps dictionaries of a few small numbers as text.
	minPackedHexBytes = 16
	// decimalScale covers prices, and milliseconds with microsecond precision.
	decimalScale = 1000
)

// appendTimes appends the largest of a millisecond, a microsecond and a nanosecond that divides all times, and their differences
// in that unit. The divisors are constants, which compile to multiplications.
func appendTimes(dst []byte, times []int64) []byte {
	switch {
	case slices.ContainsFunc(times, func(value int64) bool { return value%1e3 != 0 }):
		return appendDifferences(appendCount(dst, 1), times, func(value int64) int64 { return value })
	case slices.ContainsFunc(times, func(value int64) bool { return value%1e6 != 0 }):
		return appendDifferences(appendCount(dst, 1e3), times, func(value int64) int64 { return value / 1e3 })
	default:
		return appendDifferences(appendCount(dst, 1e6), times, func(value int64) int64 { return value / 1e6 })
	}
}

func appendDifferences(dst []byte, values []int64, convert func(int64) int64) []byte {
	previous := int64(0)
	for _, value := range values {
		value = convert(value)
		dst, previous = binary.AppendVarint(dst, value-previous), value
	}
	return dst
}

// appendPackedHex appends one byte for each two digits of text, unless it is not lowercase hexadecimal.
func appendPackedHex(dst, text []byte) (extended []byte, isPacked bool) {
	// The prefix rejects other text before room is made for all of it.
	if len(text) < minPackedHexBytes || len(bytes.TrimLeft(text[:minPackedHexBytes], "0123456789abcdef")) > 0 {
		return dst, false
	}
	if extended, packed := extend(dst, len(text)/2); simd.DecodeLowercaseHex(packed, text) {
		return extended, true
	}
	return dst, false
}

func decodeDecimal(scaled int64) float64 { return float64(scaled) / decimalScale }

// appendDecimals appends each value times decimalScale as a varint, unless one would not decode to the same bits.
func appendDecimals(dst []byte, values []float64) (extended []byte, isPacked bool) {
	extended = dst
	for _, value := range values {
		scaled := int64(math.RoundToEven(value * decimalScale))
		if math.Float64bits(decodeDecimal(scaled)) != math.Float64bits(value) {
			return dst, false
		}
		extended = binary.AppendVarint(extended, scaled)
	}
	return extended, true
}
