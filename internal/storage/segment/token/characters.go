package token

import (
	"encoding/binary"
	"math/bits"
)

// CountCharacters returns the number of bytes in text that do not continue a UTF-8 sequence.
func CountCharacters(text []byte) int {
	count := len(text)
	for ; len(text) >= 8; text = text[8:] {
		word := binary.LittleEndian.Uint64(text)
		count -= bits.OnesCount64(word &^ (word << 1) & highBits)
	}
	for _, value := range text {
		count -= int(value &^ (value << 1) >> 7)
	}
	return count
}

// IsPlain reports whether text is ASCII without escapes, so that it has one reading, which differs from it only in case.
func IsPlain(text []byte) bool {
	return !MayHaveEscapes(text) && !hasMultibyte(text) && IsASCII(string(text[len(text)&^7:]))
}
