package token

import (
	"bytes"
	"unicode/utf8"
)

// A colour may separate two words, or highlight a part of one, as grep does. The second reading covers the former, and the third the latter.

// escapedEscape is the escape character in JSON text, without its backslash.
const escapedEscape = "u001b"

// MeasureColour returns the size of the terminal control sequence at the start of text, or 0. It may be escaped as in JSON, repeatedly.
func MeasureColour(text []byte) int {
	const maxBackslashCount = 1 << maxEscapeDepth
	size := 0
	for size < min(len(text), maxBackslashCount) && text[size] == '\\' {
		size++
	}
	switch end := size + len(escapedEscape); {
	case len(text) > 0 && text[0] == escapeCharacter:
		return measureControlSequence(text, 1)
	case size > 0 && end <= len(text) && text[size] == 'u' && bytes.EqualFold(text[size:end], []byte(escapedEscape)):
		return measureControlSequence(text, end)
	}
	return 0
}

// AppendJoined appends the third reading of text, in which no control sequence splits a token. It appends nothing if none does.
func AppendJoined(destination, text []byte) []byte {
	if bytes.IndexByte(text, escapeCharacter) < 0 && !bytes.Contains(text, []byte(`\u001`)) {
		return destination
	}
	start, hasSplitToken := len(destination), false
	for index := 0; index < len(text); {
		size := MeasureColour(text[index:])
		if size == 0 {
			destination, index = append(destination, text[index]), index+1
			continue
		}
		index += size
		before, _ := utf8.DecodeLastRune(destination[start:])
		after, _ := utf8.DecodeRune(text[index:])
		hasSplitToken = hasSplitToken || IsJoining(before) && IsJoining(after)
	}
	if !hasSplitToken {
		return destination[:start]
	}
	return AppendUnescaped(destination[:start], destination[start:])
}
