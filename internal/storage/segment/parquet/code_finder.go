package parquet

import (
	"encoding/binary"
	"math/bits"
)

// maxUnpackedCodeCount, a multiple of 8, bounds the buffers of a CodeFinder. The page of a repeated column can have millions of codes.
const maxUnpackedCodeCount = 32 << 10

// CodeFinder finds the positions of a set of codes in pages that [AppendCodes] wrote, without unpacking the narrow ones.
type CodeFinder struct {
	matches []uint8
	// masks[b] has one bit for each code of maskWidth bits in the byte b, which is set if the code matches.
	masks     [256]uint8
	maskWidth uint
	codes     []uint32
	bitmap    []byte
}

// SetMatches selects each code c for which matches[c] is 1; the other elements are 0. It retains matches.
func (f *CodeFinder) SetMatches(matches []uint8) { f.matches, f.maskWidth = matches, 0 }

// AppendMatches appends the index of each matching code in source, a page of count codes. A code beyond the matches never matches.
func (f *CodeFinder) AppendMatches(indexes []uint32, source []byte, count int) ([]uint32, error) {
	if len(source) == 0 || source[0] > 32 {
		return indexes, ErrMalformed
	}
	width := uint(source[0])
	source = source[1:]
	for first := 0; first < count; {
		next, err := parseRun(source, width, count-first)
		if err != nil {
			return indexes, err
		}
		if next.isPacked {
			for offset := 0; offset < next.count; offset += maxUnpackedCodeCount {
				codeCount := min(next.count-offset, maxUnpackedCodeCount)
				f.fillBitmap(source[next.start+offset/8*int(width):], width, RoundUpToGroup(codeCount)/8)
				indexes = appendSparseBits(indexes, f.bitmap, uint32(first+offset), codeCount)
			}
		} else if f.testCode(next.value) != 0 {
			indexes = AppendSequence(indexes, uint32(first), next.count)
		}
		first, source = first+next.count, source[next.end:]
	}
	return indexes, nil
}

func (f *CodeFinder) testCode(code uint32) uint8 {
	if int(code) < len(f.matches) {
		return f.matches[code]
	}
	return 0
}

// fillBitmap sets f.bitmap to one bit for each code in groupCount packed groups.
func (f *CodeFinder) fillBitmap(source []byte, width uint, groupCount int) {
	f.bitmap = Resize(f.bitmap, groupCount)
	bitmap, masks := f.bitmap, &f.masks
	if width != 1 && width != 2 && width != 4 {
		f.codes = Resize(f.codes, 8*groupCount)
		Unpack(f.codes, source, width)
		for index := range bitmap {
			codes := (*[8]uint32)(f.codes[8*index:])
			bitmap[index] = f.testCode(codes[0]) | f.testCode(codes[1])<<1 | f.testCode(codes[2])<<2 | f.testCode(codes[3])<<3 |
				f.testCode(codes[4])<<4 | f.testCode(codes[5])<<5 | f.testCode(codes[6])<<6 | f.testCode(codes[7])<<7
		}
		return
	}
	f.buildMasks(width)
	switch source = source[:groupCount*int(width)]; width {
	case 1:
		for index, group := range source {
			bitmap[index] = masks[group]
		}
	case 2:
		for index := 0; index < len(bitmap) && len(source) >= 2; index, source = index+1, source[2:] {
			bitmap[index] = masks[source[1]]<<4 | masks[source[0]]
		}
	default:
		for index := 0; index < len(bitmap) && len(source) >= 4; index, source = index+1, source[4:] {
			bitmap[index] = masks[source[3]]<<6 | masks[source[2]]<<4 | masks[source[1]]<<2 | masks[source[0]]
		}
	}
}

func (f *CodeFinder) buildMasks(width uint) {
	if f.maskWidth == width {
		return
	}
	f.maskWidth, f.masks = width, [256]uint8{}
	for value := range uint32(len(f.masks)) {
		for index := range 8 / width {
			f.masks[value] |= f.testCode(value>>(index*width)&(1<<width-1)) << index
		}
	}
}

// appendSparseBits is appendSetBits for bitmaps in which most words have few bits set.
func appendSparseBits(ones []uint32, bitmap []byte, first uint32, count int) []uint32 {
	const unrolledCount, maxSparseCount = 4, 12
	length := len(ones)
	ones = Resize(ones, length+count+8)
	for ; count >= 64; bitmap, first, count = bitmap[8:], first+64, count-64 {
		word := binary.LittleEndian.Uint64(bitmap)
		end := length + bits.OnesCount64(word)
		if end-length > maxSparseCount {
			ones = appendSetBits(ones[:length], bitmap, first, 64)
			ones = ones[:cap(ones)]
			word = 0
		}
		// Positions beyond the last bit are overwritten later, so few branches depend on the data.
		for ; word != 0; length += unrolledCount {
			output := (*[unrolledCount]uint32)(ones[length : length+unrolledCount])
			output[0], word = first+uint32(bits.TrailingZeros64(word)), word&(word-1)
			output[1], word = first+uint32(bits.TrailingZeros64(word)), word&(word-1)
			output[2], word = first+uint32(bits.TrailingZeros64(word)), word&(word-1)
			output[3], word = first+uint32(bits.TrailingZeros64(word)), word&(word-1)
		}
		length = end
	}
	return appendSetBits(ones[:length], bitmap, first, count)
}
