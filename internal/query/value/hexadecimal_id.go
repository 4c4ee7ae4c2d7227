package value

import (
	"encoding/binary"
	"math/bits"
)

// One span ID in 1,800 has only decimal digits, and so sorts as a number. To keep the order of a column of IDs that of their bytes,
// the others sort among the numbers too, each at the position that its bytes give it among the digit strings of its size.

// The sizes of a span ID and of a trace ID.
const spanIDSize, traceIDSize = 16, 32

// isHexadecimalID reports whether text has only hexadecimal digits, and the size of a span ID or of a trace ID.
func isHexadecimalID(text string) bool {
	return (len(text) == spanIDSize || len(text) == traceIDSize) && isHexadecimal(text)
}

// isHexadecimal REQUIRES: the size of text is a multiple of 16.
func isHexadecimal(text string) bool {
	marks := uint64(highBits)
	for rest := ViewBytes(text); len(rest) >= 16; rest = rest[16:] {
		marks &= markHexadecimal(binary.LittleEndian.Uint64(rest)) & markHexadecimal(binary.LittleEndian.Uint64(rest[8:]))
	}
	return marks == highBits
}

// markHexadecimal sets the high bit of every byte if word has only hexadecimal digits.
func markHexadecimal(word uint64) uint64 {
	return (markRange(word, '0', '9') | markRange(word|0x20*lowBits, 'a', 'f')) &^ word
}

// markRange sets the high bit of each byte of word that is from low to high, if all bytes are ASCII.
func markRange(word, low, high uint64) uint64 {
	return (word + (0x80-low)*lowBits) &^ (word + (0x7F-high)*lowBits)
}

// getIDPosition returns a number, as the product of two, that does not decrease with the bytes of the IDs of one size. If id has only
// decimal digits, it is their value, which for a trace ID may lack its last 16 digits. REQUIRES: isHexadecimalID(id).
func getIDPosition(id []byte) (position int64, scale float64) {
	// Only the first byte of the whole ID may move it above every value of 16 digits. A mask avoids an unpredictable branch.
	letterPosition, letterMask := int64(binary.BigEndian.Uint64(id)>>1), -int64(id[0]>>6)
	if scale = 1; len(id) == traceIDSize && string(id[:spanIDSize]) == "0000000000000000" {
		id = id[spanIDSize:]
	} else if len(id) == traceIDSize {
		scale = 1e16
	}
	high, hasLetter := readLeadingDigits(binary.LittleEndian.Uint64(id))
	low := int64(99_999_999)
	if !hasLetter {
		low, _ = readLeadingDigits(binary.LittleEndian.Uint64(id[8:]))
	}
	return letterPosition&letterMask | (high*1e8+low)&^letterMask, scale
}

// readLeadingDigits returns the decimal value of the 8 characters in word, with 9 for the first letter and for all that follow it.
func readLeadingDigits(word uint64) (number int64, hasLetter bool) {
	letters := word & (0x40 * lowBits)
	kept := uint64(1)<<(bits.TrailingZeros64(letters)&^7) - 1
	word = (word&kept | 9*lowBits&^kept) & (0x0F * lowBits)
	word = (word*10 + word>>8) & 0x00FF00FF00FF00FF
	word = (word*100 + word>>16) & 0x0000FFFF0000FFFF
	return int64(uint32(word*10_000 + word>>32)), letters != 0
}
