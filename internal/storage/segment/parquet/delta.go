package parquet

import (
	"encoding/binary"
	"math"
	"math/bits"
)

const (
	deltaBlockSize     = 128
	deltaMiniblocks    = 4
	deltaMiniblockSize = deltaBlockSize / deltaMiniblocks
	// wideWindowSize is pairWindowSize for values that take one load each.
	wideWindowSize = 72
)

// AppendDeltas appends values, of which there is at least one, as
// DELTA_BINARY_PACKED. alignWidths applies [AlignWidth] to each miniblock.
func AppendDeltas(destination []byte, values []int64, alignWidths bool) []byte {
	destination = binary.AppendUvarint(destination, deltaBlockSize)
	destination = binary.AppendUvarint(destination, deltaMiniblocks)
	destination = binary.AppendUvarint(destination, uint64(len(values)))
	destination = binary.AppendVarint(destination, values[0])
	var buffer [deltaBlockSize]int64
	for previous, rest := values[0], values[1:]; len(rest) > 0; {
		deltas := buffer[:min(len(rest), deltaBlockSize)]
		minDelta := int64(math.MaxInt64)
		for index, value := range rest[:len(deltas)] {
			deltas[index] = value - previous
			minDelta, previous = min(minDelta, value-previous), value
		}
		rest = rest[len(deltas):]
		destination = binary.AppendVarint(destination, minDelta)
		widthOffset := len(destination)
		destination = append(destination, make([]byte, deltaMiniblocks)...)
		for ; len(deltas) > 0; widthOffset++ {
			miniblock := deltas[:min(len(deltas), deltaMiniblockSize)]
			deltas = deltas[len(miniblock):]
			var union int64
			for index := range miniblock {
				miniblock[index] -= minDelta
				union |= miniblock[index]
			}
			width := uint(bits.Len64(uint64(union)))
			if alignWidths {
				width = AlignWidth(width)
			}
			destination[widthOffset] = byte(width)
			destination = AppendPacked(destination, miniblock, width, deltaMiniblockSize)
		}
	}
	return destination
}

// DecodeDeltas is the inverse of [AppendDeltas] for count values, of which it stores the first len(values), at least one.
// It returns the bytes of source after all of them.
func DecodeDeltas(values []int64, source []byte, count int) ([]byte, error) {
	for _, expected := range [...]int{deltaBlockSize, deltaMiniblocks, count} {
		actual, size := binary.Uvarint(source)
		if size <= 0 || actual != uint64(expected) {
			return nil, ErrMalformed
		}
		source = source[size:]
	}
	previous, size := binary.Varint(source)
	if size <= 0 || len(values) == 0 {
		return nil, ErrMalformed
	}
	values[0], values, source = previous, values[1:], source[size:]
	for count--; count > 0; {
		minDelta, size := binary.Varint(source)
		if size <= 0 || len(source) < size+deltaMiniblocks {
			return nil, ErrMalformed
		}
		widths := source[size : size+deltaMiniblocks]
		source = source[size+deltaMiniblocks:]
		for ; len(widths) > 0 && count > 0; widths, count = widths[1:], count-deltaMiniblockSize {
			width := uint(widths[0])
			packedSize := int(width) * deltaMiniblockSize / 8
			if width > 64 || len(source) < packedSize {
				return nil, ErrMalformed
			}
			if miniblock := values[:min(len(values), deltaMiniblockSize)]; len(miniblock) > 0 {
				previous = sumDeltas(miniblock, source, width, previous, minDelta)
				values = values[len(miniblock):]
			}
			source = source[packedSize:]
		}
	}
	return source, nil
}

// sumDeltasPortably fills values with the running sum, from previous, of the packed deltas in source. It returns the last one.
func sumDeltasPortably(values []int64, source []byte, width uint, previous, minDelta int64) int64 {
	mask := uint64(1)<<(width&63) - 1
	for ; width <= maxPairWidth && len(values) >= 8 && len(source) >= pairWindowSize; values, source = values[8:], source[width:] {
		window := (*[pairWindowSize]byte)(source)
		sumPair := func(index int) {
			pair := loadPair(window, uint(index)*width)
			previous += int64(pair&mask) + minDelta
			values[index] = previous
			previous += int64(pair>>(width&63)&mask) + minDelta
			values[index+1] = previous
		}
		sumPair(0)
		sumPair(2)
		sumPair(4)
		sumPair(6)
	}
	// The times of rows that are ordered by source differ by more.
	for ; width <= 2*maxPairWidth && len(values) >= 8 && len(source) >= wideWindowSize; values, source = values[8:], source[width:] {
		window, group := (*[wideWindowSize]byte)(source), (*[8]int64)(values)
		sumDelta := func(index uint) {
			offset := index * width >> 3 & 63
			previous += int64(binary.LittleEndian.Uint64(window[offset:offset+8])>>(index*width&7)&mask) + minDelta
			group[index] = previous
		}
		sumDelta(0)
		sumDelta(1)
		sumDelta(2)
		sumDelta(3)
		sumDelta(4)
		sumDelta(5)
		sumDelta(6)
		sumDelta(7)
	}
	if len(values) > 0 {
		Unpack(values, source, width)
	}
	for index, delta := range values {
		previous += delta + minDelta
		values[index] = previous
	}
	return previous
}
