package vector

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
	if codeLimit == 1 {
		counts[0], codes = uint32(len(codes)), nil
	} else if codeLimit <= maxInterleavedLimit && len(codes) > 16*codeLimit {
		// Consecutive increments of one counter wait for each other, so each code gets four.
		lanes := temporary.NewCodes(4 * codeLimit)
		for clear(lanes); len(codes) >= 4; codes = codes[4:] {
			lanes[4*codes[0]]++
			lanes[4*codes[1]+1]++
			lanes[4*codes[2]+2]++
			lanes[4*codes[3]+3]++
		}
		for index, count := range lanes {
			counts[index/4] += count
		}
	}
	for _, code := range codes {
		counts[code]++
	}
	usedCodes, usedCount := temporary.NewCodes(codeLimit), 0
	for code, count := range counts {
		usedCodes[usedCount], counts[usedCount] = uint32(code), count
		usedCount += int(ToByte(count != 0))
	}
	return usedCodes[:usedCount], counts[:usedCount]
}
