// Package parquet implements the subset of the Parquet specification that
// segments use: value encodings in both directions, and the serialization of
// page headers and file metadata.
//
// Encoders append to a buffer. Decoders fill a slice of known length and return
// [ErrMalformed] for any input that does not hold that many values.
package parquet

import (
	"encoding/binary"
	"errors"
	"math/bits"
)

// ErrMalformed reports encoded values that are truncated or inconsistent.
var ErrMalformed = errors.New("malformed Parquet values")

// Resize returns buffer with the given length. New elements are those that were
// in its spare capacity, or zero.
func Resize[T any](buffer []T, length int) []T {
	if length > cap(buffer) {
		buffer = append(make([]T, 0, max(length, 2*cap(buffer))), buffer[:cap(buffer)]...)
	}
	return buffer[:length]
}

// Reserve returns buffer with room for count more elements. It at least doubles the capacity, whereas append grows a large
// slice by a quarter, and so touches five times its final size in fresh pages.
func Reserve[T any](buffer []T, count int) []T {
	if count > cap(buffer)-len(buffer) {
		buffer = append(make([]T, 0, max(len(buffer)+count, 2*cap(buffer))), buffer...)
	}
	return buffer
}

// AlignWidth rounds a bit width up to a divisor or a multiple of 8, so that a
// byte-wise entropy coder sees the same value as the same bytes everywhere.
func AlignWidth(width uint) uint {
	if width <= 2 {
		return width
	}
	if width <= 8 {
		return 1 << bits.Len(width-1)
	}
	return (width + 7) &^ 7
}

// AppendPacked appends values at width bits each, least significant bit first,
// padded with zeros to paddedCount values, a multiple of 8.
func AppendPacked[T uint32 | int64](destination []byte, values []T, width uint, paddedCount int) []byte {
	start, size := len(destination), paddedCount/8*int(width)
	destination = Resize(destination, start+size+8)
	output := destination[start:]
	for shift := width & 15; width <= 8 && len(values) >= 8; values, output = values[8:], output[width:] {
		low := ((uint64(values[3])<<shift|uint64(values[2]))<<shift|uint64(values[1]))<<shift | uint64(values[0])
		high := ((uint64(values[7])<<shift|uint64(values[6]))<<shift|uint64(values[5]))<<shift | uint64(values[4])
		binary.LittleEndian.PutUint64(output, high<<(4*shift)|low)
	}
	var accumulator uint64
	var used uint
	for _, value := range values {
		accumulator |= uint64(value) << (used & 63)
		if used += width; used >= 64 {
			binary.LittleEndian.PutUint64(output, accumulator)
			output = output[8:]
			used -= 64
			accumulator = uint64(value) >> (width - used)
		}
	}
	clear(output)
	binary.LittleEndian.PutUint64(output, accumulator)
	return destination[:start+size]
}

// Unpack fills values from source, which holds at least len(values)*width bits.
// It is fastest when 8 more bytes follow them.
func Unpack[T uint32 | int64](values []T, source []byte, width uint) {
	mask := uint64(1)<<width - 1
	switch {
	case width == 0:
		clear(values)
		return
	case width <= 8:
		shift := width & 15
		for len(values) >= 8 && len(source) >= 8 {
			word := binary.LittleEndian.Uint64(source)
			values[0], word = T(word&mask), word>>shift
			values[1], word = T(word&mask), word>>shift
			values[2], word = T(word&mask), word>>shift
			values[3], word = T(word&mask), word>>shift
			values[4], word = T(word&mask), word>>shift
			values[5], word = T(word&mask), word>>shift
			values[6], word = T(word&mask), word>>shift
			values[7] = T(word & mask)
			values, source = values[8:], source[width:]
		}
	case width == 16:
		for len(values) >= 4 && len(source) >= 8 {
			word := binary.LittleEndian.Uint64(source)
			values[0], values[1], values[2], values[3] = T(uint16(word)), T(uint16(word>>16)), T(uint16(word>>32)), T(word>>48)
			values, source = values[4:], source[8:]
		}
	case width <= maxPairWidth:
		for ; len(values) >= 8 && len(source) >= pairWindowSize; values, source = values[8:], source[width:] {
			window := (*[pairWindowSize]byte)(source)
			first, second, third, fourth := loadPair(window, 0), loadPair(window, 2*width), loadPair(window, 4*width), loadPair(window, 6*width)
			values[0], values[1], values[2], values[3] = T(first&mask), T(first>>(width&63)&mask), T(second&mask), T(second>>(width&63)&mask)
			values[4], values[5], values[6], values[7] = T(third&mask), T(third>>(width&63)&mask), T(fourth&mask), T(fourth>>(width&63)&mask)
		}
	}
	index, position := 0, uint(0)
	if width <= 56 {
		for ; index < len(values) && int(position>>3)+8 <= len(source); index++ {
			values[index] = T(binary.LittleEndian.Uint64(source[position>>3:]) >> (position & 7) & mask)
			position += width
		}
	}
	for ; index < len(values); index++ {
		values[index] = T(loadBits(source, position) & mask)
		position += width
	}
}

const (
	// maxPairWidth is the largest width at which one unaligned 64-bit load holds two values.
	maxPairWidth = 28
	// pairWindowSize covers the loads of a group of 8 such values, so that none needs a bounds check.
	pairWindowSize = 40
)

// loadPair returns at least 56 bits of window, from the bit at position.
func loadPair(window *[pairWindowSize]byte, position uint) uint64 {
	offset := position >> 3 & 31
	return binary.LittleEndian.Uint64(window[offset:offset+8]) >> (position & 7)
}

// loadBits returns the 64 bits of source from the bit at position, with zeros beyond its end.
func loadBits(source []byte, position uint) uint64 {
	var window [9]byte
	copy(window[:], source[position>>3:])
	shift := position & 7
	return binary.LittleEndian.Uint64(window[:])>>shift | uint64(window[8])<<(64-shift)
}

// RoundUpToGroup rounds count up to the 8 values of a bit-packed group.
func RoundUpToGroup(count int) int { return (count + 7) &^ 7 }
