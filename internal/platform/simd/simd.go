// Package simd has the loops over columns that vector instructions speed up severalfold (journal/ingest-kernels.md).
//
// Each function first calls a kernel, which handles a prefix of whole vectors and returns its length. A Go loop does the rest,
// and so all of it on a processor without AVX2. Kernels have no bounds checks: each function slices its arguments first.
package simd

import "math/bits"

// Fill sets each element of values to value.
func Fill(values []uint32, value uint32) {
	for index := fillVectors(values, value, 0); index < len(values); index++ {
		values[index] = value
	}
}

// FillSequence sets values to the integers from first.
func FillSequence(values []uint32, first uint32) {
	for index := fillVectors(values, first, 1); index < len(values); index++ {
		values[index] = first + uint32(index)
	}
}

// AddOffset sets destination[i] to source[i] + offset, for each element of source.
func AddOffset(destination, source []uint32, offset uint32) {
	destination = destination[:len(source)]
	for index := addOffsetVectors(destination, source, offset); index < len(source); index++ {
		destination[index] = source[index] + offset
	}
}

// WidenBytes sets destination[i] to source[i], for each element of source.
func WidenBytes(destination []uint32, source []byte) {
	destination = destination[:len(source)]
	for index := widenVectors(destination, source); index < len(source); index++ {
		destination[index] = uint32(source[index])
	}
}

// FindMaximum returns the largest of values, or 0.
func FindMaximum(values []uint32) uint32 {
	count, maximum := findMaximumVectors(values)
	for _, value := range values[count:] {
		maximum = max(maximum, value)
	}
	return maximum
}

// Translate sets destination[i] to table[indexes[i]], for each element of indexes. REQUIRES: each index is within table.
func Translate(destination, indexes, table []uint32) {
	destination = destination[:len(indexes)]
	var smallTable [8]uint32
	if len(table) <= len(smallTable) {
		copy(smallTable[:], table)
		count := translateVectors(destination, indexes, &smallTable)
		destination, indexes = destination[count:], indexes[count:]
	}
	destination = destination[:len(indexes)]
	for position, index := range indexes {
		destination[position] = table[index]
	}
}

// CountOrderedCodes reports whether the first uses in codes count upward from 0, and if so how many there are.
// REQUIRES: each code is below 1<<31 - 1.
func CountOrderedCodes(codes []uint32) (usedCount int, isOrdered bool) {
	count, next, hasGap := scanCodeVectors(codes)
	for _, code := range codes[count:] {
		hasGap, next = hasGap || code > next, max(next, code+1)
	}
	return int(next), !hasGap
}

// CountLeadingEqual returns the number of values at the start that equal the first. REQUIRES: values is not empty.
func CountLeadingEqual(values []uint32) int {
	count := skipEqualVectors(values, values[0])
	for count < len(values) && values[count] == values[0] {
		count++
	}
	return count
}

// ListIndexesBelow stores the index of each of values that is below limit, and returns their number. It may overwrite all of
// indexes[:len(values)]. REQUIRES: limit and each value are below 1<<31.
func ListIndexesBelow(indexes, values []uint32, limit uint32) int {
	indexes = indexes[:len(values)]
	index, count := listBelowVectors(indexes, values, limit, &setBitPositions)
	for ; index < len(values); index++ {
		indexes[count] = uint32(index)
		count += int((values[index] - limit) >> 31)
	}
	return count
}

// setBitPositions lists, for each byte value, the positions of its set bits.
var setBitPositions = func() (table [256][8]uint32) {
	for value := range table {
		for index, rest := 0, uint8(value); rest != 0; index, rest = index+1, rest&(rest-1) {
			table[value][index] = uint32(bits.TrailingZeros8(rest))
		}
	}
	return table
}()

// ListSetBits stores first plus the index of each set bit of bitmap, and returns their number. It may overwrite all of
// positions[:8*len(bitmap)].
func ListSetBits(positions []uint32, bitmap []byte, first uint32) int {
	positions = positions[:8*len(bitmap)]
	byteCount, count := listSetBitVectors(positions, bitmap, first, &setBitPositions)
	first += uint32(8 * byteCount)
	// Each byte writes 8 positions and advances by its population count, so no branch depends on the data.
	for _, value := range bitmap[byteCount:] {
		offsets, output := &setBitPositions[value], (*[8]uint32)(positions[count:count+8])
		output[0], output[1], output[2], output[3] = first+offsets[0], first+offsets[1], first+offsets[2], first+offsets[3]
		output[4], output[5], output[6], output[7] = first+offsets[4], first+offsets[5], first+offsets[6], first+offsets[7]
		count, first = count+bits.OnesCount8(value), first+8
	}
	return count
}
