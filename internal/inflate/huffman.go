package inflate

import "math/bits"

// An entry of a decoding table has these fields:
//
//	bits 0-5    the number of input bits to consume: the code and its extra bits
//	bits 8-11   the length of the code, or the index width of a subtable
//	bits 12-15  flags
//	bits 16-31  the literal, the base of a length or distance, or the start of a subtable
const (
	flagLiteral = 1 << (12 + iota)
	flagSubtable
	flagEndOfBlock
	flagInvalid
)

const (
	maxCodeLength = 15
	// The largest index widths of the primary tables. Longer codes continue in a subtable.
	literalIndexBits  = 10
	distanceIndexBits = 8
	// tableSize is a power of two above the 1,334 entries that the worst complete code of 288 symbols needs.
	tableSize = 2048

	literalSymbolCount  = 288
	distanceSymbolCount = 32
	lengthSymbolCount   = 19
)

// table decodes one Huffman code. The next input bits, masked with mask, index entries.
type table struct {
	mask    uint64
	entries [tableSize]uint32
}

// The entry of each symbol of the three alphabets, without its code length.
var literalSymbols, distanceSymbols, lengthSymbols = listSymbols()

func listSymbols() (literals [literalSymbolCount]uint32, distances [distanceSymbolCount]uint32, lengths [lengthSymbolCount]uint32) {
	for symbol := range uint32(256) {
		literals[symbol] = symbol<<16 | flagLiteral
	}
	fillRanges(literals[257:285], 3, 4)
	literals[256], literals[285], literals[286], literals[287] = flagEndOfBlock, maxMatchLength<<16, flagInvalid, flagInvalid
	fillRanges(distances[:30], 1, 2)
	distances[30], distances[31] = flagInvalid, flagInvalid
	for symbol := range uint32(lengthSymbolCount) {
		lengths[symbol] = symbol << 16
	}
	return literals, distances, lengths
}

// fillRanges assigns consecutive ranges from base. After the first two groups of symbols, each group has one more extra bit.
func fillRanges(symbols []uint32, base uint32, groupSize int) {
	for index := range symbols {
		extraBits := uint32(max(index/groupSize-1, 0))
		symbols[index] = base<<16 | extraBits
		base += 1 << extraBits
	}
}

// build fills t with the canonical code that has the given code length for each symbol. It reports false for a code that is
// over-subscribed or incomplete, except that a code may be empty or have a single symbol of one bit.
func (t *table) build(codeLengths []uint8, symbols []uint32, maxIndexBits int) bool {
	var counts, ends [maxCodeLength + 1]int
	for _, length := range codeLengths {
		counts[length&maxCodeLength]++
	}
	codeSpace, usedCount, maxLength := 0, 0, 0
	for length := 1; length <= maxCodeLength; length++ {
		ends[length] = usedCount
		if counts[length] > 0 {
			usedCount, maxLength, codeSpace = usedCount+counts[length], length, codeSpace+counts[length]<<(maxCodeLength-length)
		}
	}
	if codeSpace != 1<<maxCodeLength && (usedCount > 1 || maxLength > 1) {
		return false
	}
	var sorted [literalSymbolCount]uint32
	for symbol, length := range codeLengths {
		if length &= maxCodeLength; length != 0 {
			sorted[ends[length]] = symbols[symbol]
			ends[length]++
		}
	}

	// The table doubles with each code length, so every code is stored once and then copied in bulk.
	indexBits := min(max(maxLength, 1), maxIndexBits)
	t.mask, t.entries[0] = 1<<indexBits-1, flagInvalid
	code, next := uint16(0), 0 // code is left-aligned
	for length := 1; length <= indexBits; length++ {
		copy(t.entries[1<<(length-1):], t.entries[:1<<(length-1)])
		for ; next < ends[length]; next++ {
			t.entries[bits.Reverse16(code)%tableSize] = sorted[next] + uint32(length)*0x101
			code += 1 << (16 - length)
		}
	}
	if maxLength > indexBits {
		t.buildSubtables(sorted[next:usedCount], &counts, code, indexBits)
	}
	return true
}

// buildSubtables stores the symbols whose codes are longer than indexBits, the first of which has the left-aligned code.
func (t *table) buildSubtables(symbols []uint32, counts *[maxCodeLength + 1]int, code uint16, indexBits int) {
	length, prefix, start, end := indexBits+1, -1, 0, 1<<indexBits
	for _, symbol := range symbols {
		for counts[length] == 0 {
			length++
		}
		reversed, restLength := int(bits.Reverse16(code)), length-indexBits
		if reversed&int(t.mask) != prefix {
			// The subtable is as wide as the longest code with this prefix.
			width := restLength
			for usedCount := counts[length]; usedCount < 1<<width; usedCount = 2*usedCount + counts[indexBits+width] {
				width++
			}
			prefix, start, end = reversed&int(t.mask), end, end+1<<width
			t.entries[prefix] = uint32(start<<16 | flagSubtable | width<<8 | indexBits)
		}
		for index := start + reversed>>indexBits; index < end; index += 1 << restLength {
			t.entries[index] = symbol + uint32(restLength)*0x101
		}
		counts[length]--
		code += 1 << (16 - length)
	}
}

// findInSubtable returns the entry for buffer, whose bits follow those that selected pointer.
func (t *table) findInSubtable(pointer uint32, buffer uint64) uint32 {
	return t.entries[(uint64(pointer>>16)+buffer&(1<<(pointer>>8&15)-1))%tableSize]
}

// decodeValue returns the base of entry plus the extra bits that follow its code in buffer.
func decodeValue(entry uint32, buffer uint64) int {
	return int(entry>>16) + int(buffer&(1<<(entry&63)-1)>>(entry>>8&15))
}

// codes are the tables of one block.
type codes struct {
	literals, distances table
}

// build takes the code lengths of literalCount literal and length symbols, followed by those of the distance symbols.
func (c *codes) build(codeLengths []uint8, literalCount int) bool {
	return c.literals.build(codeLengths[:literalCount], literalSymbols[:], literalIndexBits) &&
		c.distances.build(codeLengths[literalCount:], distanceSymbols[:], distanceIndexBits)
}

var fixedCodes = buildFixedCodes()

func buildFixedCodes() *codes {
	var codeLengths []uint8
	for _, run := range [][2]uint8{{144, 8}, {112, 9}, {24, 7}, {8, 8}, {distanceSymbolCount, 5}} {
		for range run[0] {
			codeLengths = append(codeLengths, run[1])
		}
	}
	c := new(codes)
	c.build(codeLengths, literalSymbolCount)
	return c
}
