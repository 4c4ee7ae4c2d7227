package vector

import "github.com/zorvane/zorvane/internal/platform/simd"

// CombineCodes returns one code for each row: the codes of vectors as the digits of a mixed-radix number, the lowest first.
func (w *Workspace) CombineCodes(vectors []*Vector, rowCount int) []uint32 {
	combined, stride := ZeroCodes[:rowCount], uint32(1)
	var buffer []uint32
	for _, v := range vectors {
		switch {
		case v.CodeLimit == 1:
		case stride == 1:
			combined = v.Codes
		default:
			if buffer == nil {
				buffer = w.StepArena.NewCodes(rowCount)
			}
			sums, addends := buffer[:len(v.Codes)], combined[:len(v.Codes)]
			for row, code := range v.Codes {
				sums[row] = addends[row] + code*stride
			}
			combined = buffer
			w.Meter.Charge(rowCount)
		}
		stride *= uint32(v.CodeLimit)
	}
	return combined
}

// SplitCodes inverts CombineCodes for the vector whose digit has the given stride. It returns codes.
func SplitCodes(codes, combined []uint32, stride, codeLimit int) []uint32 {
	for index, code := range combined {
		codes[index] = code / uint32(stride) % uint32(codeLimit)
	}
	return codes
}

// CountCodes returns the distinct codes, ascending, and the number of occurrences of each.
func CountCodes(temporary *Arena, codes []uint32, codeLimit int) (usedCodes, counts []uint32) {
	counts = temporary.NewCodes(codeLimit)
	clear(counts)
	const maxInterleavedLimit = 1024
	// Consecutive increments of one counter wait for each other, so each code gets four.
	var lanes []uint32
	if codeLimit == 1 {
		counts[0], codes = uint32(len(codes)), nil
	} else if codeLimit <= maxInterleavedLimit && len(codes) > 16*codeLimit {
		lanes = temporary.NewCodes(4 * codeLimit)
		clear(lanes)
	}
	for len(codes) > 0 {
		length, isRun := MeasurePart(codes)
		switch {
		case isRun:
			counts[codes[0]] += uint32(length)
		case lanes != nil:
			countInLanes(lanes, codes[:length])
		default:
			countLastCodeApart(counts, codes[:length])
		}
		codes = codes[length:]
	}
	for index, count := range lanes {
		counts[index/4] += count
	}
	usedCodes, usedCount := temporary.NewCodes(codeLimit), 0
	for code, count := range counts {
		usedCodes[usedCount], counts[usedCount] = uint32(code), count
		usedCount += int(ToByte(count != 0))
	}
	return usedCodes[:usedCount], counts[:usedCount]
}

// countInLanes adds each of codes to one of its four counters in lanes.
func countInLanes(lanes, codes []uint32) {
	for ; len(codes) >= 4; codes = codes[4:] {
		lanes[4*codes[0]]++
		lanes[4*codes[1]+1]++
		lanes[4*codes[2]+2]++
		lanes[4*codes[3]+3]++
	}
	for _, code := range codes {
		lanes[4*code]++
	}
}

// countLastCodeApart adds each of codes to counts. The last code stands for NULL if any does, and then often has most rows.
func countLastCodeApart(counts, codes []uint32) {
	var indexes [256]uint32
	for lastCode := len(counts) - 1; len(codes) > 0; codes = codes[min(len(indexes), len(codes)):] {
		block := codes[:min(len(indexes), len(codes))]
		otherCount := simd.ListIndexesBelow(indexes[:], block, uint32(lastCode))
		for _, index := range indexes[:otherCount] {
			counts[block[index]]++
		}
		counts[lastCode] += uint32(len(block) - otherCount)
	}
}

// MeasurePart returns the length of the first part of codes, which is either a long run of one code or what precedes one. Rows are
// sorted by source, so most keys have long runs. It reads few codes of a part that is no run. REQUIRES: codes is not empty.
func MeasurePart(codes []uint32) (length int, isRun bool) {
	const minRunLength, probeDistance = 32, 64
	for length = 0; length+minRunLength <= len(codes); length += probeDistance {
		window := codes[length : length+minRunLength]
		if code := window[0]; (code^window[1])|(code^window[minRunLength/2])|(code^window[minRunLength-1]) != 0 {
			continue
		}
		if length > 0 && simd.CountLeadingEqual(window) == minRunLength {
			return length, false
		} else if length == 0 {
			if runLength := simd.CountLeadingEqual(codes); runLength >= minRunLength {
				return runLength, true
			}
		}
	}
	return len(codes), false
}

// TranslateCodes is Gather for codes that may have long runs.
func TranslateCodes(destination, table, codes []uint32) []uint32 {
	for start := 0; start < len(codes); {
		length, isRun := MeasurePart(codes[start:])
		if isRun {
			simd.Fill(destination[start:start+length], table[codes[start]])
		} else {
			simd.Translate(destination[start:], codes[start:start+length], table)
		}
		start += length
	}
	return destination[:len(codes)]
}
