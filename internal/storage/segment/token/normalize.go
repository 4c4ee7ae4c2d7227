package token

import (
	"bytes"
	"encoding/binary"
	"strings"
	"sync/atomic"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// The bits of a character's properties.
const (
	propertyClassMask = 3
	// propertyStable marks a character that normalization keeps, and does not combine with the one before it.
	propertyStable = 1 << (iota + 1)
	// propertyAffectsASCII is the result of MayAffectASCIIToken.
	propertyAffectsASCII
	propertyComputed
)

// cachedProperties is filled on demand, since computing all entries takes about 100 ms.
var cachedProperties [1 << 17]atomic.Uint32

func getProperties(character rune) uint32 {
	if int(character) >= len(cachedProperties) {
		return computeProperties(character)
	}
	properties := cachedProperties[character].Load()
	if properties == 0 {
		properties = computeProperties(character)
		cachedProperties[character].Store(properties)
	}
	return properties
}

func computeProperties(character rune) uint32 {
	text := utf8.AppendRune(nil, character)
	normalized, properties := normalizeSequence(text), propertyComputed|uint32(computeClass(character))
	if bytes.Equal(normalized, text) && norm.NFC.Properties(text).BoundaryBefore() {
		properties |= propertyStable
	}
	if len(normalized) == 0 || character == combiningDotAbove || bytes.ContainsFunc(normalized, func(part rune) bool { return part < utf8.RuneSelf && IsTokenRune(part) }) {
		properties |= propertyAffectsASCII
	}
	return properties
}

// MayAffectASCIIToken reports whether normalization may remove character, which is not ASCII, or replace it with ASCII token
// characters. Without such characters, each run of ASCII token characters in a reading occurs in the string, apart from case.
func MayAffectASCIIToken(character rune) bool {
	return getProperties(character)&propertyAffectsASCII != 0
}

// AppendNormalized appends the form of text in which tokens are compared. It is the same for every case, for NFC and NFD, and
// for the compatibility variants of letters, digits, spaces and punctuation, such as full-width forms and ligatures.
func AppendNormalized(destination, text []byte) []byte {
	for index := 0; index < len(text); {
		if len(text)-index >= 8 {
			if word := binary.LittleEndian.Uint64(text[index:]); word&highBits == 0 {
				destination, index = binary.LittleEndian.AppendUint64(destination, word|markRange(word, 'A', 'Z')&highBits>>2), index+8
				continue
			}
		}
		if text[index] < utf8.RuneSelf {
			destination, index = append(destination, byte(unicode.ToLower(rune(text[index])))), index+1
			continue
		}
		end := index + measureUnstablePrefix(text[index:])
		if end == index {
			_, size := utf8.DecodeRune(text[index:])
			destination, index = append(destination, text[index:index+size]...), index+size
			continue
		}
		// The sequence may combine with the stable character before it, which has the same size in destination.
		_, previousSize := utf8.DecodeLastRune(text[:index])
		destination, index = append(destination[:len(destination)-previousSize], normalizeSequence(text[index-previousSize:end])...), end
	}
	return destination
}

// measureUnstablePrefix returns the size of the leading characters of text that lack propertyStable.
func measureUnstablePrefix(text []byte) (size int) {
	for size < len(text) && text[size] >= utf8.RuneSelf {
		character, characterSize := utf8.DecodeRune(text[size:])
		if getProperties(character)&propertyStable != 0 {
			break
		}
		size += characterSize
	}
	return size
}

const softHyphen, combiningDotAbove = '\u00ad', '\u0307'

// normalizeSequence defines the result of AppendNormalized, which calls it only for the characters that need it.
func normalizeSequence(text []byte) []byte {
	var decomposed, folded []byte
	for _, character := range string(text) {
		// A symbol such as ™ or ² stays a separator, since its letters would join the token before it.
		if parts := norm.NFKD.String(string(character)); IsTokenRune(character) || !strings.ContainsFunc(parts, IsTokenRune) {
			decomposed = append(decomposed, parts...)
		} else {
			decomposed = utf8.AppendRune(decomposed, character)
		}
	}
	for _, character := range string(norm.NFD.Bytes(decomposed)) {
		switch character = unicode.ToLower(unicode.ToUpper(character)); {
		case character == 'ß':
			folded = append(folded, "ss"...)
		case character == combiningDotAbove && bytes.HasSuffix(folded, []byte("i")): // The Turkish İ.
		case character == softHyphen || unicode.Is(unicode.Variation_Selector, character):
		default:
			folded = utf8.AppendRune(folded, character)
		}
	}
	return norm.NFC.Bytes(folded)
}
