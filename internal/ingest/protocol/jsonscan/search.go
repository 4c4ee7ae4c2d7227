package jsonscan

import (
	"encoding/binary"
	"math/bits"
)

// findSpecialPortably is findSpecial. It tests eight bytes at a time: a subtraction sets the high bit of a byte that is too
// small, and only later bytes see its borrow.
func findSpecialPortably(data []byte, offset int) int {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	for ; offset+8 <= len(data); offset += 8 {
		word := binary.LittleEndian.Uint64(data[offset : offset+8])
		// XOR with 2 swaps the quote and the space, so one comparison covers the quote and the control characters.
		if matches := ((word ^ ones*2 - ones*0x21) | (word ^ ones*'\\' - ones)) &^ word & highBits; matches != 0 {
			return offset + bits.TrailingZeros64(matches)/8
		}
	}
	for offset < len(data) && data[offset] != '"' && data[offset] != '\\' && data[offset] >= ' ' {
		offset++
	}
	return offset
}
