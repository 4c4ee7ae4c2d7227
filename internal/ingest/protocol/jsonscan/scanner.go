// Package jsonscan has the validating JSON tokenizer that the ingest decoders share.
//
// Its methods take the offset of a token and return the offset after it, so
// that a caller's position stays in a register. They return [Failed] after
// they have recorded an error. Invalid UTF-8 passes through: the batch builder
// replaces it.
//
// It also accepts the values that common encoders write although JSON forbids
// them, and yields their text as a string: non-finite numbers, integers with
// leading zeros, and strings with control characters or unknown escapes.
package jsonscan

import (
	"bytes"
	"encoding/json"
	"fmt"
	"unicode/utf8"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// Failed is the offset that reports an error. Scanner.Err describes it.
const Failed = -1

// Scanner tokenizes Data. The zero value is ready for Reset.
type Scanner struct {
	Data []byte
	// unescaped backs the result of ScanString if the string has escapes.
	unescaped []byte
	// hasStrayByte is set by a string with a control character or with a backslash that starts no escape.
	hasStrayByte bool
	// cause and causeOffset describe the first error.
	cause       error
	causeOffset int
}

// Reset starts scanning data. Reset(nil) drops the reference to the previous input.
func (s *Scanner) Reset(data []byte) { s.Data, s.cause = data, nil }

// Fail records cause at offset, unless there is an earlier error, and returns [Failed].
func (s *Scanner) Fail(offset int, cause error) int {
	if s.cause == nil {
		s.cause, s.causeOffset = cause, offset
	}
	return Failed
}

// FailExpected records that the token at offset is not the expected one.
func (s *Scanner) FailExpected(offset int, expected string) int {
	switch {
	case s.cause != nil:
		return Failed
	case offset >= len(s.Data):
		lastLineEnd := len(bytes.TrimRight(s.Data, " \t\r\n"))
		return s.Fail(lastLineEnd, fmt.Errorf("expected %s, found the end of the body", expected))
	case offset <= 1:
		if err := protocol.CheckText(s.Data); err != nil {
			return s.Fail(0, err)
		}
	}
	found, _ := utf8.DecodeRune(s.Data[offset:])
	return s.Fail(offset, fmt.Errorf("expected %s, found %q", expected, found))
}

// Cause returns the first error and its offset.
func (s *Scanner) Cause() (offset int, cause error) { return s.causeOffset, s.cause }

// Err returns the first error as an *apierror.Error with its line and column, or nil.
func (s *Scanner) Err() error {
	if s.cause == nil {
		return nil
	}
	return protocol.NewTextError(protocol.CodeInvalidJSON, s.Data, s.causeOffset, s.cause)
}

// Peek returns the byte at offset, or 0 outside Data.
func (s *Scanner) Peek(offset int) byte {
	if uint(offset) < uint(len(s.Data)) {
		return s.Data[offset]
	}
	return 0
}

// SkipSpace returns the first offset at or after offset that is not whitespace.
// It returns [Failed] unchanged.
func (s *Scanner) SkipSpace(offset int) int {
	const spaceMask = uint64(1<<' ' | 1<<'\n' | 1<<'\r' | 1<<'\t')
	for uint(offset) < uint(len(s.Data)) && s.Data[offset] <= ' ' && spaceMask>>s.Data[offset]&1 != 0 {
		offset++
	}
	return offset
}

// SkipPreamble skips whitespace and byte order marks, which also occur between concatenated files.
func (s *Scanner) SkipPreamble(offset int) int {
	for offset = s.SkipSpace(offset); s.HasPrefix(offset, protocol.ByteOrderMark); {
		offset = s.SkipSpace(offset + len(protocol.ByteOrderMark))
	}
	return offset
}

// HasPrefix reports whether Data has prefix at offset.
func (s *Scanner) HasPrefix(offset int, prefix string) bool {
	return offset >= 0 && len(s.Data)-offset >= len(prefix) && string(s.Data[offset:offset+len(prefix)]) == prefix
}

// IsNull reports whether the value at offset is null.
func (s *Scanner) IsNull(offset int) bool { return s.Peek(offset) == 'n' && s.Peek(offset+1) != 'a' }

// ScanLiteral scans true, false or null, as selected by the byte at offset.
func (s *Scanner) ScanLiteral(offset int) int {
	switch {
	case s.HasPrefix(offset, "true"), s.HasPrefix(offset, "null"):
		return offset + 4
	case s.HasPrefix(offset, "false"):
		return offset + 5
	default:
		return s.FailExpected(offset, "a value")
	}
}

// ScanKey scans an object key and its colon. The key is valid until the next string is scanned.
func (s *Scanner) ScanKey(offset int) (key []byte, next int) {
	if s.Peek(offset) != '"' {
		return nil, s.FailExpected(offset, "a quoted key")
	}
	key, offset = s.ScanString(offset)
	return key, s.ScanColon(offset)
}

// ScanColon scans the colon after a key.
func (s *Scanner) ScanColon(offset int) int {
	if offset = s.SkipSpace(offset); s.Peek(offset) != ':' {
		return s.FailExpected(offset, "':' after the key")
	}
	return offset + 1
}

// ScanSeparator scans what follows an element of the container that closing
// ends. It returns the offset of the next element, or the offset after the
// container. After an error, hasNext is false.
func (s *Scanner) ScanSeparator(offset int, closing byte) (next int, hasNext bool) {
	offset = s.SkipSpace(offset)
	switch s.Peek(offset) {
	case ',':
		return s.SkipSpace(offset + 1), true
	case closing:
		return offset + 1, false
	default:
		return s.FailExpected(offset, "',' or '"+string(rune(closing))+"'"), false
	}
}

// ScanOpening scans the bracket or brace at offset. Its results are those of ScanSeparator.
func (s *Scanner) ScanOpening(offset int, opening byte) (next int, hasNext bool) {
	if s.Peek(offset) != opening {
		return s.FailExpected(offset, "'"+string(rune(opening))+"'"), false
	}
	if offset = s.SkipSpace(offset + 1); s.Peek(offset) == getClosing(opening) {
		return offset + 1, false
	}
	return offset, true
}

// getClosing maps '[' to ']' and '{' to '}'.
func getClosing(opening byte) byte { return opening + 2 }

// AppendValue validates any value and appends it as strict JSON, without whitespace and
// otherwise as sent. The value may nest remainingDepth containers.
func (s *Scanner) AppendValue(dst []byte, offset, remainingDepth int) (result []byte, next int) {
	switch first := s.Peek(offset); {
	case first == '"':
		return s.appendString(dst, offset)
	case first == '[', first == '{':
		return s.appendContainer(dst, offset, remainingDepth)
	case first == 't', first == 'f', s.IsNull(offset):
		next = s.ScanLiteral(offset)
	default:
		var kind batch.Kind
		if kind, _, next = s.ScanNumber(offset); kind == batch.KindString && next != Failed && !json.Valid(s.Data[offset:next]) {
			return batch.AppendJSONString(dst, s.Data[offset:next]), next
		}
	}
	if next == Failed {
		return dst, Failed
	}
	return append(dst, s.Data[offset:next]...), next
}

func (s *Scanner) appendContainer(dst []byte, offset, remainingDepth int) ([]byte, int) {
	if remainingDepth <= 0 {
		return dst, s.Fail(offset, protocol.ErrTooDeep)
	}
	opening := s.Data[offset]
	dst = append(dst, opening)
	offset, hasNext := s.ScanOpening(offset, opening)
	for hasNext {
		if opening == '{' {
			if s.Peek(offset) != '"' {
				return dst, s.FailExpected(offset, "a quoted key")
			}
			dst, offset = s.appendString(dst, offset)
			dst, offset = append(dst, ':'), s.SkipSpace(s.ScanColon(offset))
		}
		dst, offset = s.AppendValue(dst, offset, remainingDepth-1)
		if offset, hasNext = s.ScanSeparator(offset, getClosing(opening)); hasNext {
			dst = append(dst, ',')
		}
	}
	return append(dst, getClosing(opening)), offset
}
