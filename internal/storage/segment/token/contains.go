package token

import (
	"bytes"
	"slices"
)

// ContainsAtBoundaries reports whether text has part, in the same case, and neither end of it is inside a token.
func ContainsAtBoundaries(text, part []byte) bool {
	for from := 0; from <= len(text); from++ {
		offset := bytes.Index(text[from:], part)
		if from += offset; offset < 0 {
			break
		} else if IsBoundary(text, from) && IsBoundary(text, from+len(part)) {
			return true
		}
	}
	return false
}

// ContainsHashes reports whether the filter of the string text has every hash of one of sets.
func ContainsHashes(text []byte, sets [][]uint64) bool {
	var hashes []uint64
	for _, reading := range [][]byte{text, AppendUnescaped(nil, text), AppendJoined(nil, text)} {
		hashes = AppendUUIDHashes(AppendHashes(hashes, reading), reading)
	}
	slices.Sort(hashes)
	isAbsent := func(hash uint64) bool {
		_, isFound := slices.BinarySearch(hashes, hash)
		return !isFound
	}
	return slices.ContainsFunc(sets, func(set []uint64) bool { return !slices.ContainsFunc(set, isAbsent) })
}
