package function

import (
	"encoding/binary"
	"math/bits"
	"strings"
	"unicode"
	"unicode/utf8"
)

const (
	lowBits  = 0x0101010101010101
	highBits = 0x8080808080808080
)

// foldsToASCII holds the characters outside ASCII that equal an ASCII letter in another case.
const foldsToASCII = "\u0130\u0131\u017f\u212a"

// Finder searches the concatenated entries of a dictionary for a literal, 16
// positions per iteration, by testing the literal's first and last byte at once.
// It reports every occurrence, and may report other positions.
type Finder struct {
	literal string
	// ignoresCase requires a literal whose only characters with a case are ASCII. Each of foldsToASCII is then reported.
	ignoresCase bool
}

// newFinder returns nil if no part of literal can be searched for.
func newFinder(literal string, ignoresCase bool) *Finder {
	if ignoresCase {
		literal = findLongest(strings.FieldsFunc(literal, func(r rune) bool {
			return r >= utf8.RuneSelf && (unicode.SimpleFold(r) != r || unicode.ToLower(r) != unicode.ToUpper(r))
		}))
	}
	if literal == "" {
		return nil
	}
	// A short literal bounds the work per position on repetitive data.
	return &Finder{literal: literal[:min(len(literal), 64)], ignoresCase: ignoresCase}
}

func findLongest(texts []string) (longest string) {
	for _, text := range texts {
		if len(text) > len(longest) {
			longest = text
		}
	}
	return longest
}

// FindCandidate returns the first candidate position of data in [from, to), or -1.
func (f *Finder) FindCandidate(data []byte, from, to int) int {
	var caseBits, nonASCIIBits uint64
	if f.ignoresCase {
		caseBits, nonASCIIBits = 0x20*lowBits, highBits
	}
	distance := len(f.literal) - 1
	first, last := uint64(f.literal[0])*lowBits|caseBits, uint64(f.literal[distance])*lowBits|caseBits
	for limit := min(to, len(data)-distance) - 16; from <= limit; from += 16 {
		heads, tails := (*[16]byte)(data[from:]), (*[16]byte)(data[from+distance:])
		head0, head1 := binary.LittleEndian.Uint64(heads[:]), binary.LittleEndian.Uint64(heads[8:])
		// A zero byte in difference marks a position where both bytes match.
		difference0 := (head0 | caseBits ^ first) | (binary.LittleEndian.Uint64(tails[:]) | caseBits ^ last)
		difference1 := (head1 | caseBits ^ first) | (binary.LittleEndian.Uint64(tails[8:]) | caseBits ^ last)
		// The first byte of a character outside ASCII has its two high bits set.
		hits0 := (difference0-lowBits)&^difference0&highBits | head0&(head0<<1)&nonASCIIBits
		hits1 := (difference1-lowBits)&^difference1&highBits | head1&(head1<<1)&nonASCIIBits
		if hits0|hits1 == 0 {
			continue
		}
		for half, hits := range [2]uint64{hits0, hits1} {
			for ; hits != 0; hits &= hits - 1 {
				if position := from + 8*half + bits.TrailingZeros64(hits)/8; f.isCandidate(data[position:]) {
					return position
				}
			}
		}
	}
	for ; from < to; from++ {
		if f.isCandidate(data[from:]) {
			return from
		}
	}
	return -1
}

func (f *Finder) isCandidate(data []byte) bool {
	if !f.ignoresCase {
		return len(data) >= len(f.literal) && string(data[:len(f.literal)]) == f.literal
	}
	if startsWithFoldToASCII(data) {
		return true
	}
	for index := range len(f.literal) {
		if index == len(data) || data[index]|0x20 != f.literal[index]|0x20 {
			return index < len(data) && startsWithFoldToASCII(data[index:])
		}
	}
	return true
}

func startsWithFoldToASCII(data []byte) bool {
	if data[0] != 0xc4 && data[0] != 0xc5 && data[0] != 0xe2 {
		return false
	}
	character, _ := utf8.DecodeRune(data)
	return strings.ContainsRune(foldsToASCII, character)
}
