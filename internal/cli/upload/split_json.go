package upload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/eventtime"
)

// recordSeparator precedes each object of a JSON text sequence (RFC 7464).
const recordSeparator = 0x1e

// maxFragmentBytes bounds an incomplete envelope that becomes one message, which must be within maxEventBytes after escaping.
const maxFragmentBytes = maxEventBytes / 4

// objectSplitter finds JSON objects: one per line, concatenated, pretty-printed, in arrays or in an envelope. Whatever else
// the input has becomes text events. It checks only the syntax that delimits an object; requestBuilder checks the rest.
type objectSplitter struct {
	inputBuffer
	keepsEnvelopes, isInArray bool
	timeSettings              eventtime.Settings
	// streamed is the envelope around the current array, if that is incomplete or larger than an event. endsAtLineStart reports that none of
	// its known records starts a line, so an object that does follows a truncated envelope.
	streamed        envelope
	endsAtLineStart bool
	// pendingCount counts the events of a consumed envelope or query reply that takePending is yet to return.
	pendingCount int
	takePending  func() event
}

func (s *objectSplitter) readEvent() (event, error) {
	if s.pendingCount > 0 {
		s.pendingCount--
		return s.takePending(), nil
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
		case character == '[':
			_, first := s.findToken(offset + 1)
			next, err := s.readStrayText()
			next.isProvisional = first == 0
			return next, err
		case character == '{':
			if s.endsAtLineStart && offset == 0 && s.isAtLineStart {
				s.endArray()
			}
			s.consumeBytes(offset)
			return s.readObject()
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
	for s.streamed.isIncomplete {
		offset, next := s.findToken(0)
		if next != '}' {
			break
		}
		s.consumeBytes(offset + 1)
	}
	s.isInArray, s.streamed, s.endsAtLineStart = false, envelope{}, false
}

// readObject reads from an opening brace. If that starts an envelope or a query reply, it returns the first of its events.
func (s *objectSplitter) readObject() (next event, err error) {
	var scanner objectScanner
	for scanner.state == objectOpen && scanner.length <= maxEventBytes && s.fillTo(scanner.length) {
		scanner.scanBytes(s.unread[scanner.length:min(len(s.unread), maxEventBytes+1)])
	}
	if scanner.state == objectOpen && s.isInterrupted() {
		return event{}, s.err
	}
	object := s.unread[:scanner.length]
	isTruncated := scanner.state == objectOpen && len(object) <= maxEventBytes
	isUnclosed := isTruncated && !hasMisplacedDelimiter(object)
	var found envelope
	var isEnvelope bool
	if scanner.hasArrayOfObjects && (scanner.state != objectInvalid || len(object) > maxFragmentBytes) && !s.isInArray && !s.keepsEnvelopes {
		found, isEnvelope = parseEnvelope(object, s.timeSettings)
		if s.openEnvelope(object, found, isEnvelope) || isEnvelope && s.streamEnvelope(object, scanner.state, found) {
			next, err = s.readEvent()
			if next.isProvisional, next.isUnclosed = isTruncated, isUnclosed; isTruncated {
				next.notice = truncatedEnvelopeNotice
			}
			next.source = object[:len(object)-1] // A run that stored all of object as one event had another syntax.
			return next, err
		}
	}
	switch {
	case len(object) > maxEventBytes:
		err = fmt.Errorf("line %d: this object is not closed within the limit of %d bytes", s.line, maxEventBytes)
	case scanner.state == objectClosed:
		next = event{data: s.streamed.addMembers(object), source: object, line: s.line, notice: s.streamed.notice}
		s.consumeBytes(len(object))
	case isTruncated && !endsInAnotherObject(object, isEnvelope):
		next, err = s.readText(len(object), true)
		next.isUnclosed = isUnclosed
	default:
		next, err = s.readStrayText()
		next.isProvisional, next.isUnclosed = isTruncated, isUnclosed && !mayEndInNextEvent(object)
	}
	return next, err
}

// hasMisplacedDelimiter reports whether the first syntax error of the truncated object is at a {, a ] or a comma, as after an element
// that lacks its closing brace. No later byte makes that object valid.
func hasMisplacedDelimiter(object []byte) bool {
	padded := slices.Concat(object, []byte(" ")) // The error for the end of the input has the offset of the last byte.
	syntaxErr, isInvalid := errors.AsType[*json.SyntaxError](json.Unmarshal(padded, new(json.RawMessage)))
	return isInvalid && slices.Contains([]byte("{],"), padded[syntaxErr.Offset-1])
}

// mayEndInNextEvent reports whether the truncated object can be a fragment and one more event, as in a log whose writer crashed and
// restarted. If its members are not indented, a brace at the start of a line is no evidence of that.
func mayEndInNextEvent(object []byte) bool {
	fragment, _, _ := bytes.Cut(object, []byte("\n{"))
	return endsInAnotherObject(object, true) && !bytes.Contains(fragment, []byte("\n\""))
}

// endsInAnotherObject reports whether a later line of the truncated object may be an event that followed a crash of the writer.
// In an envelope, a line that a comma or a bracket follows is a record instead.
func endsInAnotherObject(object []byte, isEnvelope bool) bool {
	index := bytes.Index(object, []byte("\n{"))
	if index < 0 || !isEnvelope {
		return index >= 0
	}
	length, _ := measureObject(object[index+1:])
	return len(bytes.TrimSpace(object[index+1+length:])) == 0
}

// openEnvelope reports whether object is complete and holds several events, and then makes readEvent return them. found is the result of parseEnvelope.
func (s *objectSplitter) openEnvelope(object []byte, found envelope, isEnvelope bool) bool {
	line, offset := s.line, 0
	switch {
	case !isEnvelope:
		rows := parseQueryReply(object)
		if len(rows) == 0 {
			return false
		}
		s.pendingCount, s.takePending = len(rows), func() event {
			return event{data: rows[len(rows)-1-s.pendingCount].buildEvent(), line: line}
		}
	case !found.isIncomplete:
		s.pendingCount, s.takePending = len(found.records), func() event {
			bounds := found.records[len(found.records)-1-s.pendingCount]
			record := object[bounds.start:bounds.end]
			line, offset = line+bytes.Count(object[offset:bounds.start], []byte("\n")), bounds.start
			if record[0] != '{' {
				return event{data: record, text: record, line: line}
			}
			return event{data: found.addMembers(record), source: record, line: line, notice: found.notice}
		}
	default:
		return false
	}
	s.consumeBytes(len(object))
	return true
}

const truncatedEnvelopeNotice = "the input ends inside this envelope; its complete records are stored as events, without any members after its array"

// streamEnvelope reports whether the records of the incomplete envelope found are events, and then consumes object up to the first one.
// An object below maxFragmentBytes may be a log line whose message or time was cut off, so it stays one invalid line.
func (s *objectSplitter) streamEnvelope(object []byte, state objectState, found envelope) bool {
	if state == objectInvalid && len(object) <= maxEventBytes {
		object = object[:len(object)-1] // The invalid byte may be the brace of the next event.
	}
	endsAtLineStart := endsInAnotherObject(object, true) || !bytes.Contains(object, []byte("\n{"))
	isLarge := len(object) > maxEventBytes || len(object) >= maxFragmentBytes && (state != objectInvalid || endsAtLineStart)
	if !isLarge {
		return false
	}
	s.isInArray, s.streamed, s.endsAtLineStart = true, found, endsAtLineStart
	s.consumeBytes(found.arrayOffset + 1)
	return true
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
		s.hasArrayOfObjects = s.hasArrayOfObjects || s.depth <= 2 && s.last == '['
		s.depth++
	case character == '}':
		if s.depth--; s.depth == 0 {
			s.state = objectClosed
		}
	}
	s.last, s.isOnNewLine = character, false
}
