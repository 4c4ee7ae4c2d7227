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

// DecodeDeltas is the inverse of [AppendDeltas]. It returns the unread bytes of source.
func DecodeDeltas(values []int64, source []byte) ([]byte, error) {
	for _, expected := range [...]int{deltaBlockSize, deltaMiniblocks, len(values)} {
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
	for len(values) > 0 {
		minDelta, size := binary.Varint(source)
		if size <= 0 || len(source) < size+deltaMiniblocks {
			return nil, ErrMalformed
		}
		widths := source[size : size+deltaMiniblocks]
		source = source[size+deltaMiniblocks:]
		for ; len(widths) > 0 && len(values) > 0; widths = widths[1:] {
			width := uint(widths[0])
			packedSize := int(width) * deltaMiniblockSize / 8
			if width > 64 || len(source) < packedSize {
				return nil, ErrMalformed
			}
			miniblock := values[:min(len(values), deltaMiniblockSize)]
			Unpack(miniblock, source, width)
			for index, delta := range miniblock {
				previous += delta + minDelta
				miniblock[index] = previous
			}
			values, source = values[len(miniblock):], source[packedSize:]
		}
	}
	return source, nil
}
