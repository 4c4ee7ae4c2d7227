package token

import (
	"bytes"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

const (
	escapeCharacter = 0x1b
	// escapeStarts holds the first byte of each kind of escape sequence.
	escapeStarts = "\\\x1b%#"
	// maxEscapeDepth is how often a text is unescaped, for JSON in a string of JSON.
	maxEscapeDepth = 3
)

// MayHaveEscapes reports false only if [AppendUnescaped] would append text unchanged.
func MayHaveEscapes(text []byte) bool {
	for index := range len(escapeStarts) {
		if bytes.IndexByte(text, escapeStarts[index]) >= 0 {
			return true
		}
	}
	return false
}

// AppendUnescaped appends the second reading of text: backslash, percent and syslog (#012) escapes are replaced by their
// characters, and terminal control sequences, such as colours, are removed.
//
// Invariant: it never creates or joins ASCII token characters. See [MayAffectASCIIToken].
func AppendUnescaped(destination, text []byte) []byte {
	start := len(destination)
	destination = append(destination, text...)
	// No replacement is longer than its sequence, so each pass works in place.
	reading := destination[start:]
	for depth, previousSize := 0, -1; depth < maxEscapeDepth && len(reading) != previousSize; depth++ {
		previousSize, reading = len(reading), replaceEscapes(reading)
	}
	return destination[:start+len(removeControlSequences(reading))]
}

func replaceEscapes(text []byte) []byte {
	output := text[:0]
	for index := 0; index < len(text); {
		if first := text[index]; first == '\\' || first == '%' || first == '#' {
			if code, size := parseEscape(text[index:]); size > 0 && (code >= utf8.RuneSelf || !isASCIITokenByte(byte(code))) {
				if text[index+1] == 'u' {
					output = utf8.AppendRune(output, code)
				} else {
					output = append(output, byte(code))
				}
				index += size
				continue
			}
		}
		output, index = append(output, text[index]), index+1
	}
	return output
}

// parseEscape returns the value and the size of the escape sequence at the start of text, or a size of 0.
func parseEscape(text []byte) (code rune, size int) {
	const letters, characters = `nrtbfve"'/\`, "\n\r\t\b\f\v\x1b\"'/\\"
	switch {
	case len(text) < 2:
		return 0, 0
	case text[0] == '%':
		return parseCode(text, 1, 3, 16)
	case text[1] == '0' || text[0] == '\\' && '1' <= text[1] && text[1] <= '3':
		return parseCode(text, 1, 4, 8)
	case text[0] == '#':
		return 0, 0
	case text[1] == 'x':
		return parseCode(text, 2, 4, 16)
	case text[1] == 'u':
		if code, size = parseCode(text, 2, 6, 16); utf16.IsSurrogate(code) && bytes.HasPrefix(text[size:], []byte(`\u`)) {
			low, lowSize := parseCode(text[size:], 2, 6, 16)
			return utf16.DecodeRune(code, low), size + lowSize
		}
		return code, size
	}
	if index := strings.IndexByte(letters, text[1]); index >= 0 {
		return rune(characters[index]), 2
	}
	return 0, 0
}

// parseCode returns the number in text[start:end] and end, or two zeros.
func parseCode(text []byte, start, end, base int) (code rune, size int) {
	if len(text) < end || !isASCIITokenByte(text[start]) {
		return 0, 0
	}
	number, err := strconv.ParseUint(string(text[start:end]), base, 16)
	if err != nil {
		return 0, 0
	}
	return rune(number), end
}

// removeControlSequences leaves a space where a removal could join two tokens.
func removeControlSequences(text []byte) []byte {
	index := bytes.IndexByte(text, escapeCharacter)
	if index < 0 {
		return text
	}
	output := text[:index]
	for index < len(text) {
		size := 0
		if text[index] == escapeCharacter {
			size = measureControlSequence(text[index:], 1)
		}
		if size == 0 {
			output, index = append(output, text[index]), index+1
			continue
		}
		index += size
		before, _ := utf8.DecodeLastRune(output)
		if after, _ := utf8.DecodeRune(text[index:]); IsJoining(before) && IsJoining(after) {
			output = append(output, ' ')
		}
	}
	return output
}

// measureControlSequence returns the size of the sequence at the start of text, such as ESC [ 1 ; 31 m or ESC ( B, or 0.
// REQUIRES: the first escapeSize bytes stand for ESC.
func measureControlSequence(text []byte, escapeSize int) int {
	if len(text) < escapeSize+2 || text[escapeSize] != '[' && text[escapeSize] != '(' {
		return 0
	}
	rest := bytes.TrimLeft(text[escapeSize+1:], "0123456789;:?")
	if len(rest) == 0 || !isASCIITokenByte(rest[0]) {
		return 0
	}
	return len(text) - len(rest) + 1
}
