package function

import (
	"encoding/binary"
	"math/bits"
	"slices"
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
// positions per iteration, by testing the literal's first byte and two of its rarest at once.
// It reports every occurrence, and may report other positions.
type Finder struct {
	literal string
	// rareOffsets locates those two bytes in literal.
	rareOffsets [2]int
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
	literal = literal[:min(len(literal), 64)]
	return &Finder{literal: literal, rareOffsets: findRareOffsets(literal), ignoresCase: ignoresCase}
}

// commonBytes lists the bytes of English text and of logs by increasing frequency. All others count as rare.
const commonBytes = "zqjxkwvybgf9876543210_-:=./mhpucdlnsriato e"

// findRareOffsets returns the offsets of the two rarest bytes after the first. Distant bytes are less correlated, so later ones win ties.
func findRareOffsets(literal string) [2]int {
	offsets := []int{}
	for offset := len(literal) - 1; offset > 0; offset-- {
		offsets = append(offsets, offset)
	}
	slices.SortStableFunc(offsets, func(a, b int) int {
		return strings.IndexByte(commonBytes, literal[a]) - strings.IndexByte(commonBytes, literal[b])
	})
	return [2]int(append(offsets, 0, 0))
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
	for limit := min(to, len(data)-len(f.literal)+1) - 16; from <= limit; from += 16 {
		var halves [2]uint64
		if from, halves[0], halves[1] = f.skipToHits(data, from, limit); from > limit {
			break
		}
		for half, hits := range halves {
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

// skipToHits advances from in steps of 16 until it exceeds limit or a step has hits: the high bit of each byte at which the
// literal may start. REQUIRES: the literal fits in data at limit+15.
func (f *Finder) skipToHits(data []byte, from, limit int) (next int, hits0, hits1 uint64) {
	var caseBits, nonASCIIBits uint64
	if f.ignoresCase {
		caseBits, nonASCIIBits = 0x20*lowBits, highBits
	}
	first, second, third := uint64(f.literal[0])*lowBits, uint64(f.literal[f.rareOffsets[0]])*lowBits, uint64(f.literal[f.rareOffsets[1]])*lowBits
	firstData, secondData, thirdData := data[:limit+16], data[f.rareOffsets[0]:][:limit+16], data[f.rareOffsets[1]:][:limit+16]
	for ; from <= limit; from += 16 {
		firstBytes, secondBytes, thirdBytes := (*[16]byte)(firstData[from:from+16]), (*[16]byte)(secondData[from:from+16]), (*[16]byte)(thirdData[from:from+16])
		head0, head1 := binary.LittleEndian.Uint64(firstBytes[:]), binary.LittleEndian.Uint64(firstBytes[8:])
		// A zero byte in difference marks a position where all three bytes match.
		difference0 := ((head0 ^ first) | (binary.LittleEndian.Uint64(secondBytes[:]) ^ second) | (binary.LittleEndian.Uint64(thirdBytes[:]) ^ third)) &^ caseBits
		difference1 := ((head1 ^ first) | (binary.LittleEndian.Uint64(secondBytes[8:]) ^ second) | (binary.LittleEndian.Uint64(thirdBytes[8:]) ^ third)) &^ caseBits
		hits0, hits1 = (difference0-lowBits)&^difference0, (difference1-lowBits)&^difference1
		if (hits0|hits1)&highBits|(head0|head1)&nonASCIIBits != 0 {
			// The first byte of a character outside ASCII has its two high bits set.
			return from, hits0&highBits | head0&(head0<<1)&nonASCIIBits, hits1&highBits | head1&(head1<<1)&nonASCIIBits
		}
	}
	return from, 0, 0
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
