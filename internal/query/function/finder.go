package function

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/storage/segment/token"
)

const (
	lowBits  = 0x0101010101010101
	highBits = 0x8080808080808080
	// finderStepSize is the number of positions that a Finder tests at once.
	finderStepSize = 32
)

// Finder searches the concatenated entries of a dictionary for a literal.
// It reports every occurrence, and may report other positions.
type Finder struct {
	literal string
	test    hitTest
	// ignoresCase requires a literal whose only characters with a case are ASCII. Each character that may fold to ASCII is then reported,
	// and each colour code that may be inside the literal.
	ignoresCase bool
}

// hitTest selects the positions at which a literal may start, by its first byte and two of its rarest.
type hitTest struct {
	rareOffsets [2]int
	expected    [3]byte
	// caseBit is 0, or 0x20 to ignore that bit and to select the start of each character outside ASCII, each ESC and each \u.
	caseBit byte
	// secondOffset is 1, or 0 for a literal of one byte, which no colour can split.
	secondOffset int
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
	test := hitTest{rareOffsets: findRareOffsets(literal), secondOffset: min(1, len(literal)-1)}
	if test.expected = [3]byte{literal[0], literal[test.rareOffsets[0]], literal[test.rareOffsets[1]]}; ignoresCase {
		test.caseBit = 0x20
	}
	return &Finder{literal: literal, test: test, ignoresCase: ignoresCase}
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
	// The literal fits at the positions before end. The last step overlaps the one before it.
	end := min(to, len(data)-len(f.literal)+1)
	for limit := end - finderStepSize; from < end && limit >= 0; {
		step, hits := f.skipToHits(data, min(from, limit), limit)
		for remaining := hits; remaining != 0; remaining &= remaining - 1 {
			if position := step + bits.TrailingZeros32(remaining); position >= from && f.isCandidate(data, position) {
				return position
			}
		}
		if from = step; hits != 0 {
			from += finderStepSize
		}
	}
	switch {
	case from >= to || from >= end && (!f.ignoresCase || !slices.ContainsFunc(data[from:], mayChangeReading)):
		return -1
	case !f.ignoresCase:
		if offset := strings.Index(value.ViewString(data[from:end+len(f.literal)-1]), f.literal); offset >= 0 {
			return from + offset
		}
		return -1
	}
	for ; from < to; from++ {
		if f.isCandidate(data, from) {
			return from
		}
	}
	return -1
}

// skipToHitsPortably advances from in steps until it exceeds limit or a step has hits: a bit for each position that f.test selects,
// and perhaps others. REQUIRES: from <= limit, and the literal fits in data at the last position of a step at limit.
func (f *Finder) skipToHitsPortably(data []byte, from, limit int) (next int, hits uint32) {
	test, end := &f.test, limit+finderStepSize
	caseBits := uint64(test.caseBit) * lowBits
	first, second, third := uint64(test.expected[0])*lowBits, uint64(test.expected[1])*lowBits, uint64(test.expected[2])*lowBits
	firstData, secondData, thirdData := data[:end], data[test.rareOffsets[0]:][:end], data[test.rareOffsets[1]:][:end]
	for ; from <= limit; from += finderStepSize {
		type step = [finderStepSize]byte
		firstBytes, secondBytes, thirdBytes := (*step)(firstData[from:]), (*step)(secondData[from:]), (*step)(thirdData[from:])
		testWord := func(offset int) uint64 {
			head := binary.LittleEndian.Uint64(firstBytes[offset:])
			// A zero byte marks a position where all three bytes match. The first byte of a character outside ASCII has its two high bits set.
			difference := ((head ^ first) | (binary.LittleEndian.Uint64(secondBytes[offset:]) ^ second) | (binary.LittleEndian.Uint64(thirdBytes[offset:]) ^ third)) &^ caseBits
			escapes := markZeroBytes(head^0x1b*lowBits) | markZeroBytes((head^'\\'*lowBits)|(binary.LittleEndian.Uint64(data[from+offset+test.secondOffset:])^'u'*lowBits))
			return markZeroBytes(difference) | (head&(head<<1)|escapes)&(caseBits<<2)
		}
		if word0, word1, word2, word3 := testWord(0), testWord(8), testWord(16), testWord(24); word0|word1|word2|word3 != 0 {
			return from, packHighBits(word0) | packHighBits(word1)<<8 | packHighBits(word2)<<16 | packHighBits(word3)<<24
		}
	}
	return from, 0
}

// markZeroBytes sets the high bit of each zero byte of word, and perhaps of others.
func markZeroBytes(word uint64) uint64 { return (word - lowBits) &^ word & highBits }

func mayStartColour(character byte) bool { return character == 0x1b || character == '\\' }

func mayChangeReading(character byte) bool {
	return character >= utf8.RuneSelf || mayStartColour(character)
}

// packHighBits returns the high bit of each byte of word, in which no other bit is set.
func packHighBits(word uint64) uint32 { return uint32(word * 0x0002040810204081 >> 56) }

// maySplitLiteral reports whether colour codes start at position, between two bytes that are adjacent in the literal.
func (f *Finder) maySplitLiteral(data []byte, position int) bool {
	const maxInspectedCodeCount = 8
	end := position
	for range maxInspectedCodeCount {
		size := token.MeasureColour(data[end:])
		if end += size; size > 0 {
			continue
		} else if end == position || end == len(data) {
			return false
		}
		before := bytes.TrimRight(data[:position], `\`)
		return len(before) > 0 && strings.Contains(f.literal, string([]byte{toLowerASCII(before[len(before)-1]), toLowerASCII(data[end])}))
	}
	return true
}

func toLowerASCII(character byte) byte { return byte(unicode.ToLower(rune(character))) }

func (f *Finder) isCandidate(text []byte, position int) bool {
	data := text[position:]
	if !f.ignoresCase {
		return len(data) >= len(f.literal) && string(data[:len(f.literal)]) == f.literal
	}
	if startsWithFoldToASCII(data) || mayStartColour(data[0]) && f.maySplitLiteral(text, position) {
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
	if data[0] < utf8.RuneSelf || !utf8.RuneStart(data[0]) {
		return false
	}
	character, _ := utf8.DecodeRune(data)
	return token.MayAffectASCIIToken(character)
}
