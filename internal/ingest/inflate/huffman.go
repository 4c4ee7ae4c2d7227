package inflate

import "math/bits"

// entry is an element of a decoding table. Each field is loaded by one instruction.
type entry struct {
	// bitCount is the number of input bits to consume: codeLength, and those of extraMask.
	bitCount, codeLength uint8
	kind                 uint16
	// value is the literal, the base of a length or distance, or the start of a subtable.
	value uint16
	// extraMask selects what the bits after the code add to value.
	extraMask uint16
}

// The kinds of entries. The assembly tests them as bits.
const (
	kindMatch      = 0
	kindLiteral    = 1
	kindSubtable   = 2
	kindEndOfBlock = 4
	kindInvalid    = 8
)

// decodeValue returns the value plus the extra bits that follow the code in buffer.
func (e *entry) decodeValue(buffer uint64) int {
	return int(e.value) + int(buffer>>(e.codeLength&63)&uint64(e.extraMask))
}

// assignSymbol makes e the entry of symbol with a code of codeLength bits.
func (e *entry) assignSymbol(symbol *entry, codeLength int) {
	*e = *symbol
	e.bitCount, e.codeLength = symbol.bitCount+uint8(codeLength), uint8(codeLength)
}

const (
	maxCodeLength = 15
	// The index widths of the primary tables. Longer codes continue in a subtable.
	literalIndexBits  = 10
	distanceIndexBits = 8
	lengthIndexBits   = 7
	// tableSize is a power of two above the 1,334 entries that the worst complete code of 288 symbols needs.
	tableSize = 2048

	literalSymbolCount  = 288
	distanceSymbolCount = 32
	lengthSymbolCount   = 19
)

// table decodes one Huffman code. The next input bits are its index.
type table [tableSize]entry

// The entry of each symbol of the three alphabets, without its code length.
var literalSymbols, distanceSymbols, lengthSymbols = listSymbols()

func listSymbols() (literals [literalSymbolCount]entry, distances [distanceSymbolCount]entry, lengths [lengthSymbolCount]entry) {
	for symbol := range uint16(256) {
		literals[symbol] = entry{kind: kindLiteral, value: symbol}
	}
	fillRanges(literals[257:285], 3, 4)
	literals[256].kind, literals[285].value, literals[286].kind, literals[287].kind = kindEndOfBlock, maxMatchLength, kindInvalid, kindInvalid
	fillRanges(distances[:30], 1, 2)
	distances[30].kind, distances[31].kind = kindInvalid, kindInvalid
	copy(lengths[:], literals[:])
	return literals, distances, lengths
}

// fillRanges assigns consecutive ranges from base. After the first two groups of symbols, each group has one more extra bit.
func fillRanges(symbols []entry, base uint16, groupSize int) {
	for index := range symbols {
		extraBits := max(index/groupSize-1, 0)
		symbols[index] = entry{bitCount: uint8(extraBits), value: base, extraMask: 1<<extraBits - 1}
		base += 1 << extraBits
	}
}

// build fills t with the canonical code that has the given code length for each symbol. It reports false for a code that is
// over-subscribed or incomplete, except that a code may be empty or have a single symbol of one bit.
func (t *table) build(codeLengths []uint8, symbols []entry, indexBits int) bool {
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
	var sorted [literalSymbolCount]uint16
	for symbol, length := range codeLengths {
		if length &= maxCodeLength; length != 0 {
			sorted[ends[length]] = uint16(symbol)
			ends[length]++
		}
	}

	// The table doubles with each code length, so every code is stored once and then copied in bulk.
	t[0] = entry{kind: kindInvalid}
	code, next := uint16(0), 0 // code is left-aligned
	for length := 1; length <= indexBits; length++ {
		copy(t[1<<(length-1):], t[:1<<(length-1)])
		for ; next < ends[length]; next++ {
			t[bits.Reverse16(code)%tableSize].assignSymbol(&symbols[sorted[next]], length)
			code += 1 << (16 - length)
		}
	}
	if maxLength > indexBits {
		t.buildSubtables(sorted[next:usedCount], symbols, &counts, code, indexBits)
	}
	return true
}

// buildSubtables stores the sorted symbols, whose codes are longer than indexBits, the first of which has the left-aligned code.
func (t *table) buildSubtables(sorted []uint16, symbols []entry, counts *[maxCodeLength + 1]int, code uint16, indexBits int) {
	length, prefix, start, end := indexBits+1, -1, 0, 1<<indexBits
	for _, symbol := range sorted {
		for counts[length] == 0 {
			length++
		}
		reversed, restLength := int(bits.Reverse16(code)), length-indexBits
		if reversed&(1<<indexBits-1) != prefix {
			// The subtable is as wide as the longest code with this prefix.
			width := restLength
			for usedCount := counts[length]; usedCount < 1<<width; usedCount = 2*usedCount + counts[indexBits+width] {
				width++
			}
			prefix, start, end = reversed&(1<<indexBits-1), end, end+1<<width
			t[prefix] = entry{codeLength: uint8(indexBits), kind: kindSubtable, value: uint16(start), extraMask: 1<<width - 1}
		}
		for index := start + reversed>>indexBits; index < end; index += 1 << restLength {
			t[index].assignSymbol(&symbols[symbol], length)
		}
		counts[length]--
		code += 1 << (16 - length)
	}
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
