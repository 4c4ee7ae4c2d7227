package upload

import (
	"bytes"
	"fmt"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
)

// recordSeparator precedes each object of a JSON text sequence (RFC 7464).
const recordSeparator = 0x1e

// objectSplitter finds JSON objects: one per line, concatenated, pretty-printed, in arrays or in an envelope. Whatever else
// the input has becomes text events. It checks only the syntax that delimits an object; requestBuilder checks the rest.
type objectSplitter struct {
	inputBuffer
	keepsEnvelopes, isInArray bool
	// envelope surrounds the current array, or is zero.
	envelope envelope
	// replyRows holds the rows of a query reply that are yet to be returned, and replyLine is the line of that reply.
	replyRows []replyRow
	replyLine int
}

func (s *objectSplitter) takeReplyRow() event {
	next := event{data: s.replyRows[0].buildEvent(), line: s.replyLine}
	s.replyRows = s.replyRows[1:]
	return next
}

func (s *objectSplitter) readEvent() (event, error) {
	if len(s.replyRows) > 0 {
		return s.takeReplyRow(), nil
	}
	// The bytes before offset are indentation, which a text event keeps.
	for offset := 0; s.fillTo(offset); offset++ {
		switch character := s.unread[offset]; {
		case (character == ' ' || character == '\t' || character == '\r') && offset <= maxEventBytes:
			continue
		case character == '\n', character == ',', character == recordSeparator:
			s.consumeBytes(offset + 1)
		case character == protocol.ByteOrderMark[0] && s.fillTo(offset+2) && bytes.HasPrefix(s.unread[offset:], []byte(protocol.ByteOrderMark)):
			s.consumeBytes(offset + len(protocol.ByteOrderMark))
		case character == '[' && s.startsArrayOfObjects(offset):
			s.consumeBytes(offset + 1)
			s.isInArray = true
		case character == ']' && s.isInArray:
			s.consumeBytes(offset + 1)
			s.endArray()
		case character == '{':
			s.consumeBytes(offset)
			if next, isEvent, err := s.readObject(); isEvent {
				return next, err
			}
		default:
			return s.readStrayText()
		}
		offset = -1
	}
	return event{}, s.err
}

// findToken returns the offset and the value of the first byte from offset on that is not whitespace. The value is 0 if there is none.
func (s *objectSplitter) findToken(offset int) (int, byte) {
	for ; offset <= maxEventBytes && s.fillTo(offset); offset++ {
		if s.unread[offset] > ' ' {
			return offset, s.unread[offset]
		}
	}
	return offset, 0
}

func (s *objectSplitter) startsArrayOfObjects(offset int) bool {
	_, first := s.findToken(offset + 1)
	return first == '{' || first == ']'
}

func (s *objectSplitter) endArray() {
	for s.envelope.isIncomplete {
		offset, next := s.findToken(s.envelope.suffixBytes)
		if next != '}' {
			break
		}
		s.envelope.suffixBytes = offset + 1
	}
	s.consumeBytes(s.envelope.suffixBytes)
	s.isInArray, s.envelope = false, envelope{}
}

// readObject reads from an opening brace. If that starts an envelope, it stops at the array of events, and isEvent is false.
func (s *objectSplitter) readObject() (next event, isEvent bool, err error) {
	var scanner objectScanner
	for scanner.state == objectOpen && scanner.length <= maxEventBytes && s.fillTo(scanner.length) {
		scanner.scanBytes(s.unread[scanner.length:min(len(s.unread), maxEventBytes+1)])
	}
	if scanner.state == objectOpen && s.isInterrupted() {
		return event{}, true, s.err
	}
	object := s.unread[:scanner.length]
	if scanner.hasArrayOfObjects && !s.isInArray && !s.keepsEnvelopes {
		if s.replyRows, s.replyLine = parseQueryReply(object), s.line; len(s.replyRows) > 0 {
			s.consumeBytes(len(object))
			return s.takeReplyRow(), true, nil
		}
		if found, isEnvelope := parseEnvelope(object); isEnvelope {
			s.envelope = found
			s.consumeBytes(found.prefixBytes)
			return event{}, false, nil
		}
	}
	switch {
	case len(object) > maxEventBytes:
		err = fmt.Errorf("line %d: this object is not closed within the limit of %d bytes", s.line, maxEventBytes)
	case scanner.state == objectClosed:
		next = event{data: s.envelope.addMembers(object), record: object, line: s.line, notice: s.envelope.notice}
		s.consumeBytes(len(object))
	case scanner.state == objectOpen && !bytes.Contains(object, []byte("\n{")):
		next, err = s.readText(len(object), true)
	default:
		next, err = s.readStrayText()
	}
	return next, true, err
}

// readStrayText reads what is not an object: up to the end of the line, or in an array up to the next object.
func (s *objectSplitter) readStrayText() (event, error) {
	for offset := 0; s.isInArray && offset <= maxEventBytes && s.fillTo(offset) && s.unread[offset] != '\n'; offset++ {
		if s.unread[offset] == ',' {
			if _, next := s.findToken(offset + 1); next == '{' {
				return s.readText(offset, false)
			}
		}
	}
	return s.readLine()
}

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
		s.hasArrayOfObjects = s.hasArrayOfObjects || s.depth <= 2 && s.last == '['
		s.depth++
	case character == '}':
		if s.depth--; s.depth == 0 {
			s.state = objectClosed
		}
	}
	s.last, s.isOnNewLine = character, false
}
