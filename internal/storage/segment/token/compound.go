package token

import (
	"bytes"
	"slices"
	"unicode/utf8"

	"github.com/zeebo/xxh3"
)

// The tokens of an IPv4 address are too common to exclude anything. So a filter also holds *compounds*: each sequence of four
// decimal tokens joined by dots, and the -xxxx-xxxx-xxxx- of each UUID whose version does not make its last group random.

// compoundBits are set in the hash of every compound.
const compoundBits = 0xff << 24

// MayBeCompound reports false only for the hash of a single token.
func MayBeCompound(hash uint64) bool { return hash&compoundBits == compoundBits }

func isDigit(value byte) bool { return value-'0' <= 9 }

// countHexadecimal returns the numbers of digits and of letters from a to f in group.
func countHexadecimal(group []byte) (digitCount, letterCount int) {
	for _, value := range group {
		if isDigit(value) {
			digitCount++
		}
		if value|0x20-'a' <= 'f'-'a' {
			letterCount++
		}
	}
	return digitCount, letterCount
}

// isOmitted reports whether filters lack a token: four hexadecimal digits of which only some are letters, as in a UUID.
func isOmitted(token []byte) bool {
	if len(token) != 4 {
		return false
	}
	digitCount, letterCount := countHexadecimal(token)
	return digitCount+letterCount == 4 && digitCount*letterCount > 0
}

// AppendUUIDHashes appends the hashes that the first and the last group of each UUID in text have as tokens. A filter holds them
// even where they are parts of longer tokens, so they serve a search for a substring, and usually take no space.
// It also appends the compounds of UUIDs.
func AppendUUIDHashes(destination []uint64, text []byte) []uint64 {
	return appendUUIDHashes(destination, text, false)
}

// HasEmbeddedUUID reports whether the first or the last group of a UUID in text is part of a longer token.
func HasEmbeddedUUID(text []byte) bool {
	return slices.ContainsFunc(appendUUIDHashes(nil, text, true), func(hash uint64) bool { return !MayBeCompound(hash) })
}

// appendUUIDHashes may omit the groups that are whole tokens if skipsTokens is set.
func appendUUIDHashes(destination []uint64, text []byte, skipsTokens bool) []uint64 {
	const firstSize, middleSize, lastSize = 8, len("-xxxx-xxxx-xxxx-"), 12
	appendGroup := func(start, end, adjacent int) {
		if start < 0 || end > len(text) || skipsTokens && (uint(adjacent) >= uint(len(text)) || text[adjacent] < utf8.RuneSelf && !isASCIITokenByte(text[adjacent])) {
			return
		}
		if digitCount, letterCount := countHexadecimal(text[start:end]); digitCount+letterCount == end-start {
			destination = append(destination, hashHexadecimal(text[start:end]))
		}
	}
	for hyphen := 0; ; hyphen++ {
		offset := bytes.IndexByte(text[hyphen:], '-')
		if hyphen += offset; offset < 0 || hyphen+middleSize > len(text) {
			return destination
		}
		if end := hyphen + middleSize + lastSize; text[hyphen+5] == '-' && text[hyphen+10] == '-' && text[hyphen+15] == '-' {
			appendGroup(hyphen-firstSize, hyphen, hyphen-firstSize-1)
			appendGroup(end-lastSize, end, end)
			if middle, version := text[hyphen:][:middleSize], text[hyphen+6]; version != '4' && version != '7' {
				if digitCount, letterCount := countHexadecimal(middle); digitCount+letterCount == 12 {
					destination = append(destination, hashHexadecimal(middle)|compoundBits)
				}
			}
		}
	}
}

func hashHexadecimal(text []byte) uint64 {
	var buffer [16]byte
	return xxh3.Hash(AppendNormalized(buffer[:0], text))
}

// appendAddressHashes takes text that is normalized, apart from the case of ASCII letters.
func appendAddressHashes(destination []uint64, text []byte) []uint64 {
	for dot := 0; ; dot++ {
		offset := bytes.IndexByte(text[dot:], '.')
		if offset < 0 {
			return destination
		}
		if dot += offset; dot > 0 && isDigit(text[dot-1]) {
			if address := findAddress(text, dot); address != nil {
				destination = append(destination, xxh3.Hash(address)|compoundBits)
			}
		}
	}
}

// findAddress returns the four tokens of up to three digits whose first dot is text[dot], or nil.
func findAddress(text []byte, dot int) []byte {
	start, end := dot, dot
	for start > max(dot-3, 0) && isDigit(text[start-1]) {
		start--
	}
	for range 3 {
		if end+1 >= len(text) || text[end] != '.' || !isDigit(text[end+1]) {
			return nil
		}
		limit := min(end+4, len(text))
		for end += 2; end < limit && isDigit(text[end]); {
			end++
		}
	}
	if !IsBoundary(text, start) || !IsBoundary(text, end) {
		return nil
	}
	return text[start:end]
}
