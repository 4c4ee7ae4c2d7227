// Package token is the one tokenizer behind has_token, search and the token filters of segments.
//
// A string has up to three readings: itself, and the results of [AppendUnescaped] and [AppendJoined]. Its tokens are those of each reading after
// [AppendNormalized]. A token is a maximal run of letters, marks, digits and '_', or one character of a script in which words
// are not separated by spaces. These rules and the hashes are part of the segment format.
package token

import (
	"math/bits"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/zeebo/xxh3"
)

// class says how a character forms tokens.
type class uint8

const (
	classSeparator class = iota
	// classJoining continues a token of such characters.
	classJoining
	// classSingle is a token by itself, so that any sequence of such characters is a phrase.
	classSingle
)

// unspacedScripts lists the scripts of classSingle. Korean has spaces, but attaches particles to its words.
var unspacedScripts = []*unicode.RangeTable{
	unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Hangul, unicode.Bopomofo, unicode.Yi, unicode.Thai, unicode.Lao, unicode.Khmer,
	unicode.Myanmar, unicode.Tibetan, unicode.Javanese, unicode.Balinese, unicode.Tai_Le, unicode.Tai_Tham, unicode.Tai_Viet, unicode.New_Tai_Lue,
}

// sharedUnspacedCharacters belong to several of those scripts, so Unicode assigns them to none.
const sharedUnspacedCharacters = "\u3006\u3099\u309a\u30fc"

func computeClass(character rune) class {
	switch {
	case !IsTokenRune(character):
		return classSeparator
	case unicode.In(character, unspacedScripts...) || strings.ContainsRune(sharedUnspacedCharacters, character):
		return classSingle
	}
	return classJoining
}

var asciiClasses = func() (classes [utf8.RuneSelf]class) {
	for character := range classes {
		classes[character] = computeClass(rune(character))
	}
	return classes
}()

func getClass(character rune) class {
	if character < utf8.RuneSelf {
		return asciiClasses[character]
	}
	return class(getProperties(character) & propertyClassMask)
}

// negationOverlay is the one mark that combines with separators, as in ≠.
const negationOverlay = '\u0338'

// IsTokenRune reports whether character can be part of a token.
func IsTokenRune(character rune) bool {
	return character == '_' || unicode.IsLetter(character) || unicode.IsDigit(character) || unicode.In(character, unicode.Mn, unicode.Mc) && character != negationOverlay
}

// IsJoining reports whether character forms one token with its neighbours of that kind.
func IsJoining(character rune) bool { return getClass(character) == classJoining }

func isASCIITokenByte(value byte) bool {
	return value < utf8.RuneSelf && asciiClasses[value] == classJoining
}

// IsBoundary reports whether offset is not inside a token of normalized.
func IsBoundary(normalized []byte, offset int) bool {
	before, _ := utf8.DecodeLastRune(normalized[:offset])
	after, _ := utf8.DecodeRune(normalized[offset:])
	return !IsJoining(before) || !IsJoining(after)
}

// scanToken returns the bounds of the first token of normalized[from:]. Both are len(normalized) if there is none.
func scanToken(normalized []byte, from int) (start, end int) {
	for start, end = from, from; end < len(normalized); {
		character, size := utf8.DecodeRune(normalized[end:])
		switch characterClass := getClass(character); {
		case characterClass == classJoining:
			end += size
		case end > start:
			return start, end
		case characterClass == classSingle:
			return start, end + size
		default:
			start, end = end+size, end+size
		}
	}
	return start, end
}

// AppendHashes appends the hashes that a filter holds for a string with the reading text, or with a reading that has the phrase text.
func AppendHashes(destination []uint64, text []byte) []uint64 {
	var buffer [64]byte
	normalized := AppendNormalized(buffer[:0], text)
	for start, end := scanToken(normalized, 0); start < end; start, end = scanToken(normalized, end) {
		if !isOmitted(normalized[start:end]) {
			destination = appendTokenHashes(destination, normalized[start:end])
		}
	}
	return appendAddressHashes(appendUUIDHashes(destination, normalized, true), normalized)
}

// A word, which is minWordSize or more ASCII letters, has a second hash that squares its rate of false positives. A log has few
// distinct words, and each occurs in many row groups, where only the coarse filters of blocks can exclude it (journal/incident-queries.md).
const minWordSize = 4

// DeriveSecondHash returns the second hash of a word with the given first one. It counts as a compound.
func DeriveSecondHash(hash uint64) uint64 { return bits.RotateLeft64(hash, 32) | compoundBits }

func appendTokenHashes(destination []uint64, token []byte) []uint64 {
	hash := xxh3.Hash(token)
	if len(token) < minWordSize || slices.ContainsFunc(token, func(value byte) bool { return value-'a' > 'z'-'a' }) {
		return append(destination, hash)
	}
	return append(destination, hash, DeriveSecondHash(hash))
}

// AppendSubstringHashes appends hashes that a filter holds for every string that contains substring. Its first and last tokens
// may be parts of longer ones, so only those between two ASCII separators count, and those of a UUID.
func AppendSubstringHashes(destination []uint64, substring string) []uint64 {
	return AppendHashes(AppendUUIDHashes(destination, []byte(substring)), []byte(strings.TrimFunc(substring, func(character rune) bool {
		return character >= utf8.RuneSelf || isASCIITokenByte(byte(character))
	})))
}

// IsASCII reports whether text has only ASCII characters.
func IsASCII(text string) bool {
	for index := range len(text) {
		if text[index] >= utf8.RuneSelf {
			return false
		}
	}
	return true
}
