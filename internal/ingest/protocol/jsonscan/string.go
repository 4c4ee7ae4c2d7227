package jsonscan

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/zorvane/zorvane/internal/storage/batch"
)

const unicodeEscapeBytes = len(`\u0000`)

var (
	errLineBreak = errors.New("a string is not closed before the end of the line")

	escapedBytes = [256]byte{'"': '"', '\\': '\\', '/': '/', 'b': '\b', 'f': '\f', 'n': '\n', 'r': '\r', 't': '\t'}
)

// ScanString scans the string whose opening quote is at offset. The value
// aliases Data if it has no escapes, and is otherwise valid until the next call.
func (s *Scanner) ScanString(offset int) (value []byte, next int) {
	end := findSpecial(s.Data, offset+1)
	if s.Peek(end) == '"' {
		return s.Data[offset+1 : end], end + 1
	}
	return s.unescape(offset+1, end)
}

// unescape decodes the string that starts at start and has its first special byte at end.
func (s *Scanner) unescape(start, end int) ([]byte, int) {
	value, contentStart, hasUnknownEscape := s.unescaped[:0], start, false
	for {
		value = append(value, s.Data[start:end]...)
		switch special := s.Peek(end); {
		case special == '"' && hasUnknownEscape:
			// The sender does not write JSON escapes, so the \t of C:\Users\tom is not one either.
			return s.Data[contentStart:end], end + 1
		case special == '"':
			s.unescaped = value
			return value, end + 1
		case end == len(s.Data):
			return nil, s.FailExpected(end, "a closing quote")
		case special == '\n' || special == '\r':
			return nil, s.Fail(end, errLineBreak)
		}
		if escaped := escapedBytes[s.Peek(end+1)]; escaped != 0 && s.Data[end] == '\\' {
			value, start = append(value, escaped), end+2
		} else if character := s.parseUnicodeEscape(end); character < 0 {
			value, start, s.hasStrayByte = append(value, s.Data[end]), end+1, true
			hasUnknownEscape = hasUnknownEscape || s.Data[end] == '\\'
		} else {
			start = end + unicodeEscapeBytes
			if utf16.IsSurrogate(character) {
				if character = utf16.DecodeRune(character, s.parseUnicodeEscape(start)); character != utf8.RuneError {
					start += unicodeEscapeBytes
				}
			}
			value = utf8.AppendRune(value, character)
		}
		end = findSpecial(s.Data, start)
	}
}

// parseUnicodeEscape returns the UTF-16 code unit of \uXXXX at offset, or -1.
func (s *Scanner) parseUnicodeEscape(offset int) rune {
	var unit [2]byte
	if !s.HasPrefix(offset, `\u`) || len(s.Data)-offset < unicodeEscapeBytes {
		return -1
	}
	if _, err := hex.Decode(unit[:], s.Data[offset+2:offset+unicodeEscapeBytes]); err != nil {
		return -1
	}
	return rune(binary.BigEndian.Uint16(unit[:]))
}

// appendString appends the string at offset as sent, unless strict readers would refuse it: it has a stray byte, or an
// unpaired surrogate, which decodes to U+FFFD.
func (s *Scanner) appendString(dst []byte, offset int) ([]byte, int) {
	s.hasStrayByte = false
	value, next := s.ScanString(offset)
	switch {
	case next == Failed:
		return dst, Failed
	case s.hasStrayByte, len(value)+2 != next-offset && bytes.Contains(value, []byte(string(utf8.RuneError))):
		return batch.AppendJSONString(dst, value), next
	default:
		return append(dst, s.Data[offset:next]...), next
	}
}
