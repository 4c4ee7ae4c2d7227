package eventreader

import "github.com/zorvane/zorvane/internal/ingest/protocol"

type objectState uint8

const (
	objectOpen objectState = iota
	objectClosed
	objectInvalid
)

// maxScanDepth covers protocol.MaxDepth levels of OTLP values. It bounds how often the lines after an invalid object are scanned again.
const maxScanDepth = 4 * protocol.MaxDepth

// objectScanner finds the brace that closes an object, across any number of windows. It stops where a truncated line makes the
// object invalid, so that the following events do not wait for the rest of the input.
type objectScanner struct {
	state objectState
	// length counts the scanned bytes.
	length, depth         int
	isInString, isEscaped bool
	// last is the last byte outside strings that is not whitespace, and isOnNewLine reports a line break after it.
	last              byte
	isOnNewLine       bool
	hasArrayOfObjects bool
}

// measureObject returns the length of the object that input starts with, or of its valid part.
func measureObject(input []byte) (length int, isClosed bool) {
	var scanner objectScanner
	scanner.scanBytes(input)
	return scanner.length, scanner.state == objectClosed
}

func (s *objectScanner) scanBytes(window []byte) {
	for index, character := range window {
		switch {
		case s.isInString && character != '\n':
			s.isEscaped, s.isInString = character == '\\' && !s.isEscaped, character != '"' || s.isEscaped
			continue
		case s.isInString:
			s.state = objectInvalid
		case character > ' ':
			s.scanToken(character)
		case character == '\n':
			s.isOnNewLine = true
		}
		if s.state != objectOpen {
			s.length += index + 1
			return
		}
	}
	s.length += len(window)
}

func (s *objectScanner) scanToken(character byte) {
	expectsValue := s.last == ':' || s.last == ',' || s.last == '[' || s.depth == 0
	switch {
	case s.last == '{' && character != '"' && character != '}',
		character == '{' && (!expectsValue || s.depth == maxScanDepth),
		s.isOnNewLine && !expectsValue && s.last != '{' && character != ',' && character != ':' && character != '}' && character != ']':
		s.state = objectInvalid
	case character == '"':
		s.isInString = true
	case character == '{':
		s.hasArrayOfObjects = s.hasArrayOfObjects || s.last == '['
		s.depth++
	case character == '}':
		if s.depth--; s.depth == 0 {
			s.state = objectClosed
		}
	}
	s.last, s.isOnNewLine = character, false
}
