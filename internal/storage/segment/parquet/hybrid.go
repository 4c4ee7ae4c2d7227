package parquet

import (
	"encoding/binary"
	"math/bits"

	"github.com/zorvane/zorvane/internal/platform/simd"
)

// minRunBits is the bit-packed size from which equal values become an RLE run.
// A shorter run saves less than its two headers cost after entropy coding.
const minRunBits = 128

// AppendCodes appends dictionary codes as the RLE_DICTIONARY encoding stores
// them: the bit width, then the RLE/bit-packing hybrid. Without findRuns all
// codes are bit-packed, which is faster.
func AppendCodes(destination []byte, codes []uint32, width uint, findRuns bool) []byte {
	destination = append(destination, byte(width))
	literalStart := 0
	for index := 0; findRuns && index+8 <= len(codes); {
		code := codes[index]
		if code != codes[index+7] || code != codes[index+3] {
			index += 8
			continue
		}
		end := index + 1
		for end < len(codes) && codes[end] == code {
			end++
		}
		if (end-index)*int(width) < minRunBits && end < len(codes) {
			index += max((end-index)&^7, 8)
			continue
		}
		destination = appendPackedRun(destination, codes[literalStart:index], width)
		destination = appendRepeatedRun(destination, code, end-index, width)
		literalStart, index = end, end
	}
	return appendPackedRun(destination, codes[literalStart:], width)
}

func appendPackedRun(destination []byte, codes []uint32, width uint) []byte {
	if len(codes) == 0 {
		return destination
	}
	paddedCount := RoundUpToGroup(len(codes))
	destination = binary.AppendUvarint(destination, uint64(paddedCount/8)<<1|1)
	return AppendPacked(destination, codes, width, paddedCount)
}

func appendRepeatedRun(destination []byte, code uint32, count int, width uint) []byte {
	destination = binary.AppendUvarint(destination, uint64(count)<<1)
	for shift := uint(0); shift < width; shift += 8 {
		destination = append(destination, byte(code>>shift))
	}
	return destination
}

// run is one run of the hybrid encoding.
type run struct {
	count    int
	isPacked bool
	// value is the repeated value, unless isPacked.
	value uint32
	// start and end bound the run's payload in the source.
	start, end int
}

// parseRun parses the run at the start of source and limits it to remaining values.
func parseRun(source []byte, width uint, remaining int) (result run, err error) {
	header, headerSize := binary.Uvarint(source)
	if headerSize <= 0 || header < 2 || header >= 1<<32 {
		return run{}, ErrMalformed
	}
	result = run{count: int(header >> 1), isPacked: header&1 != 0, start: headerSize, end: headerSize + int(width+7)/8}
	if result.isPacked {
		result.end = headerSize + result.count*int(width)
		result.count *= 8
	}
	if result.end > len(source) {
		return run{}, ErrMalformed
	}
	if !result.isPacked {
		for index, value := range source[result.start:result.end] {
			result.value |= uint32(value) << (8 * index)
		}
	}
	result.count = min(result.count, remaining)
	return result, nil
}

// DecodeCodes is the inverse of [AppendCodes]. It checks that each code is below codeLimit.
func DecodeCodes(codes []uint32, source []byte, codeLimit int) error {
	if len(source) == 0 || source[0] > 32 {
		return ErrMalformed
	}
	width := uint(source[0])
	source = source[1:]
	for len(codes) > 0 {
		next, err := parseRun(source, width, len(codes))
		if err != nil {
			return err
		}
		output, largest := codes[:next.count], next.value
		if next.isPacked {
			Unpack(output, source[next.start:], width)
			if 1<<width > codeLimit {
				largest = simd.FindMaximum(output)
			}
		} else {
			simd.Fill(output, next.value)
		}
		if int(largest) >= codeLimit {
			return ErrMalformed
		}
		codes, source = codes[next.count:], source[next.end:]
	}
	return nil
}

// SelectCodes is [DecodeCodes] for only the codes at indexes, which ascend, in a page of count codes.
func SelectCodes(codes, indexes []uint32, source []byte, count, codeLimit int) error {
	if len(source) == 0 || source[0] > 32 {
		return ErrMalformed
	}
	width := uint(source[0])
	source = source[1:]
	for first, position := 0, 0; position < len(indexes); {
		next, err := parseRun(source, width, count-first)
		if err != nil || next.count == 0 {
			return ErrMalformed
		}
		for ; position < len(indexes) && int(indexes[position])-first < next.count; position++ {
			if codes[position] = next.value; next.isPacked {
				codes[position] = uint32(loadBits(source[next.start:], uint(int(indexes[position])-first)*width) & (1<<width - 1))
			}
			if int(codes[position]) >= codeLimit {
				return ErrMalformed
			}
		}
		first, source = first+next.count, source[next.end:]
	}
	return nil
}

// AppendSequence appends the count integers that start at first.
func AppendSequence(destination []uint32, first uint32, count int) []uint32 {
	start := len(destination)
	destination = Resize(destination, start+count)
	simd.FillSequence(destination[start:], first)
	return destination
}

// LevelEncoder encodes definition or repetition levels whose maximum is 1.
type LevelEncoder struct {
	bitmap []byte
}

// AppendLevels appends the length-prefixed levels of the count positions that
// start at first. ones lists, ascending, the positions whose level is 1.
func (e *LevelEncoder) AppendLevels(destination []byte, ones []uint32, first uint32, count int) []byte {
	start := len(destination)
	destination = append(destination, 0, 0, 0, 0)
	switch len(ones) {
	case 0:
		destination = appendRepeatedRun(destination, 0, count, 1)
	case count:
		destination = appendRepeatedRun(destination, 1, count, 1)
	default:
		e.bitmap = Resize(e.bitmap, (count+63)/64*8)
		bitmap := e.bitmap
		clear(bitmap)
		// The current word stays in a register, so no iteration waits for the previous store.
		var word uint64
		var previous uint32
		for _, position := range ones {
			if position -= first; position^previous >= 64 {
				word = 0
			}
			word, previous = word|1<<(position%64), position
			binary.LittleEndian.PutUint64(bitmap[position/64*8:], word)
		}
		destination = appendBitmapRuns(destination, bitmap[:(count+7)/8], count)
	}
	binary.LittleEndian.PutUint32(destination[start:], uint32(len(destination)-start-4))
	return destination
}

func appendBitmapRuns(destination, bitmap []byte, count int) []byte {
	literalStart := 0
	for index := 0; index+8 <= len(bitmap); {
		word := binary.LittleEndian.Uint64(bitmap[index:])
		if word+1 > 1 {
			index += 4
			continue
		}
		start, end := index, index+8
		for start > literalStart && bitmap[start-1] == byte(word) {
			start--
		}
		for end+8 <= len(bitmap) && binary.LittleEndian.Uint64(bitmap[end:]) == word {
			end += 8
		}
		for end < len(bitmap) && bitmap[end] == byte(word) {
			end++
		}
		if (end-start)*8 >= minRunBits {
			destination = appendBitmapLiteral(destination, bitmap[literalStart:start])
			destination = appendRepeatedRun(destination, uint32(word&1), min(end*8, count)-start*8, 1)
			literalStart = end
		}
		index = end
	}
	return appendBitmapLiteral(destination, bitmap[literalStart:])
}

func appendBitmapLiteral(destination, bitmap []byte) []byte {
	if len(bitmap) == 0 {
		return destination
	}
	return append(binary.AppendUvarint(destination, uint64(len(bitmap))<<1|1), bitmap...)
}

// LevelSlack is the capacity that [DecodeLevels] needs beyond one element for each position.
const LevelSlack = 8

// DecodeLevels is the inverse of [LevelEncoder.AppendLevels]: it appends to ones.
func DecodeLevels(ones []uint32, source []byte, first uint32, count int) ([]uint32, error) {
	if len(source) < 4 {
		return ones, ErrMalformed
	}
	for source = source[4:]; count > 0; {
		next, err := parseRun(source, 1, count)
		if err != nil {
			return ones, err
		}
		if next.isPacked {
			ones = appendSetBits(ones, source[next.start:next.end], first, next.count)
		} else if next.value != 0 {
			ones = AppendSequence(ones, first, next.count)
		}
		source, first, count = source[next.end:], first+uint32(next.count), count-next.count
	}
	return ones, nil
}

// DecodeZeroLevels is [DecodeLevels] for the positions whose level is 0.
func DecodeZeroLevels(zeros []uint32, source []byte, count int) ([]uint32, error) {
	if len(source) < 4 {
		return zeros, ErrMalformed
	}
	source = source[4:]
	for first := 0; first < count; {
		next, err := parseRun(source, 1, count-first)
		if err != nil {
			return zeros, err
		}
		if !next.isPacked && next.value == 0 {
			zeros = AppendSequence(zeros, uint32(first), next.count)
		}
		for offset := 0; next.isPacked && offset < next.count; offset++ {
			if source[next.start+offset/8]>>(offset%8)&1 == 0 {
				zeros = append(zeros, uint32(first+offset))
			}
		}
		source, first = source[next.end:], first+next.count
	}
	return zeros, nil
}

// RankLevels sets ranks[i] to the number of ones before positions[i] if that
// position's level is 1, and to -1 otherwise. source is as for [DecodeLevels],
// and positions is ascending within its range.
func RankLevels(ranks []int32, positions []uint32, source []byte, first uint32, count int) error {
	if len(source) < 4 {
		return ErrMalformed
	}
	rank, index := 0, 0
	for source = source[4:]; index < len(positions); {
		next, err := parseRun(source, 1, count)
		if err != nil || count == 0 {
			return ErrMalformed
		}
		bitmap, countedSize := source[next.start:next.end], 0
		for ; index < len(positions) && positions[index]-first < uint32(next.count); index++ {
			offset := int(positions[index] - first)
			level, onesBefore := int(next.value&1), offset
			if next.isPacked {
				rank, countedSize = rank+countOnes(bitmap[countedSize:offset/8]), offset/8
				level, onesBefore = int(bitmap[offset/8]>>(offset&7)&1), bits.OnesCount8(bitmap[offset/8]&(1<<(offset&7)-1))
			}
			ranks[index] = int32((rank + onesBefore) | (level - 1))
		}
		if next.isPacked {
			rank += countOnes(bitmap[countedSize:])
		} else {
			rank += next.count * int(next.value&1)
		}
		source, first, count = source[next.end:], first+uint32(next.count), count-next.count
	}
	return nil
}

func countOnes(bitmap []byte) (count int) {
	for ; len(bitmap) >= 8; bitmap = bitmap[8:] {
		count += bits.OnesCount64(binary.LittleEndian.Uint64(bitmap))
	}
	for _, value := range bitmap {
		count += bits.OnesCount8(value)
	}
	return count
}

// appendSetBits appends first plus the index of each set bit among the first count bits.
func appendSetBits(ones []uint32, bitmap []byte, first uint32, count int) []uint32 {
	length, limit := len(ones), first+uint32(count)
	ones = Resize(ones, length+count+LevelSlack)
	length += simd.ListSetBits(ones[length:], bitmap[:(count+7)/8], first)
	for length > 0 && ones[length-1] >= limit {
		length--
	}
	return ones[:length]
}
