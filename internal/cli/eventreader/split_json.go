package eventreader

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/eventtime"
)

const (
	// recordSeparator precedes each object of a JSON text sequence (RFC 7464).
	recordSeparator = 0x1e
	// maxEnvelopeBytes bounds an envelope, which is held in memory because its events get the members that follow them.
	maxEnvelopeBytes = 1 << 30
)

// objectSplitter finds JSON objects: one per line, concatenated, pretty-printed, in arrays or in an envelope. Whatever else
// the input has becomes text events. It checks only the syntax that delimits an object; requestBuilder checks the rest.
type objectSplitter struct {
	inputBuffer
	recordsPath  string
	timeSettings eventtime.Settings
	// isLog reports that the input has had events outside envelopes, so an ambiguous or invalid object is one more.
	isLog, hasAmbiguousObject bool
	// expectsElement is set after the opening bracket or a comma of an array. hasLeftArray reports an object that followed neither.
	isInArray, expectsElement, hasLeftArray bool
	// isArrayInLog is the value of isLog at the opening bracket of the array.
	isArrayInLog bool
	// pendingCount counts the events of a consumed envelope or query reply that takePending is yet to return.
	pendingCount int
	takePending  func() Event
}

func (s *objectSplitter) ReadEvent() (Event, error) {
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
			s.expectsElement = s.expectsElement || s.isInArray && character == ','
		case character == protocol.ByteOrderMark[0] && s.fillTo(offset+2) && bytes.HasPrefix(s.unread[offset:], []byte(protocol.ByteOrderMark)):
			s.consumeBytes(offset + len(protocol.ByteOrderMark))
		case character == ']' && s.isInArray:
			s.consumeBytes(offset + 1)
			s.isInArray, s.expectsElement = false, false
		case character == '[':
			first := s.findToken(offset + 1)
			if first != '{' && first != ']' {
				return s.readStrayText(first == 0)
			}
			s.consumeBytes(offset + 1)
			s.isInArray, s.expectsElement, s.hasLeftArray, s.isArrayInLog = true, true, false, s.isLog
		case character == '{':
			s.consumeBytes(offset)
			isElement := s.expectsElement
			s.expectsElement, s.hasLeftArray = false, !isElement
			return s.readObject(isElement)
		default:
			return s.readStrayText(false)
		}
		offset = -1
	}
	if s.isInArray && !s.hasLeftArray && errors.Is(s.err, io.EOF) {
		s.isInArray = false
		end := s.offset + int64(len(s.unread))
		return Event{Start: end, End: end + 1, Line: s.line, IsUnclosed: true, Notice: "the input ends inside an array"}, nil
	}
	return Event{}, s.err
}

// findToken returns the first byte from offset on that is not whitespace, or 0 if there is none.
func (s *objectSplitter) findToken(offset int) byte {
	for ; offset <= maxEventBytes && s.fillTo(offset); offset++ {
		if s.unread[offset] > ' ' {
			return s.unread[offset]
		}
	}
	return 0
}

// readObject reads from an opening brace. If that starts an envelope or a query reply, it returns the first of its events.
func (s *objectSplitter) readObject(isElement bool) (Event, error) {
	mayBeEnvelope := s.recordsPath != wholeObjectPath && (!isElement || s.recordsPath != "")
	var scanner objectScanner
	maxBytes := maxEventBytes
	for scanner.state == objectOpen && scanner.length <= maxBytes && s.fillTo(scanner.length) {
		if scanner.scanBytes(s.unread[scanner.length:min(len(s.unread), maxBytes+1)]); scanner.hasArrayOfObjects && mayBeEnvelope {
			maxBytes = maxEnvelopeBytes
		}
	}
	object, isOpen := s.unread[:scanner.length], scanner.state == objectOpen
	if len(object) > maxBytes {
		return Event{}, fmt.Errorf("line %d: this object is not closed within the limit of %d bytes; write its events one per line, or as an array", s.line, maxBytes)
	} else if isOpen && !errors.Is(s.err, io.EOF) {
		return Event{}, s.err
	}
	var notice string
	if mayBeEnvelope && (scanner.hasArrayOfObjects || s.recordsPath != "") {
		if isEnvelope, err := s.openEnvelope(object, scanner.state); err != nil {
			return Event{}, fmt.Errorf("line %d: %w", s.line, err)
		} else if isEnvelope {
			return s.ReadEvent()
		} else if s.recordsPath != "" {
			notice = "this object has no array at the path of --records, and is stored as one event"
		}
	}
	switch {
	case len(object) > maxEventBytes:
		return Event{}, fmt.Errorf("line %d: this object exceeds the limit of %d bytes; if it holds events, name their array with --records", s.line, maxEventBytes)
	case scanner.state != objectClosed:
		next, err := s.readStrayText(isOpen)
		next.IsFragment = isOpen && !bytes.Contains(object, []byte("\n{"))
		return next, err
	}
	next := s.consumeBytes(len(object))
	next.Notice, next.IsConverted, s.isLog = notice, s.hasAmbiguousObject, true
	if isElement && s.recordsPath == "" && !s.isArrayInLog && scanner.hasArrayOfObjects {
		s.checkLastElement(&next)
	}
	return next, nil
}

// openEnvelope reports whether object holds events, and then consumes it and makes ReadEvent return them.
func (s *objectSplitter) openEnvelope(object []byte, state objectState) (isEnvelope bool, err error) {
	found, err := parseEnvelope(object, s.recordsPath, s.timeSettings)
	switch {
	case s.isLog && s.recordsPath == "" && (err != nil || found != nil && found.isIncomplete):
		found, s.hasAmbiguousObject = nil, true
	case err != nil:
		return false, err
	case found == nil && s.recordsPath == "":
		found = parseQueryReply(object)
	case found != nil && found.isIncomplete && state != objectOpen:
		return false, fmt.Errorf("this envelope has invalid syntax after its record %d, so nothing from here on was sent. "+
			"Correct it, or use --records %s to store it as a message", len(found.records), wholeObjectPath)
	}
	if found == nil {
		return false, nil
	}
	whole, offset := s.consumeBytes(len(object)), 0
	var ambiguityErr error
	if state == objectOpen && s.endsWithExport(object, found.records) {
		ambiguityErr = errAppendedExport
	}
	if state == objectOpen && len(found.records) > 0 {
		found.records = append(found.records, envelopeRecord{start: found.records[len(found.records)-1].end, end: len(object)})
	}
	s.pendingCount, s.takePending = len(found.records), func() Event {
		record := found.records[len(found.records)-1-s.pendingCount]
		whole.Line, offset = whole.Line+bytes.Count(object[offset:record.start], []byte("\n")), record.start
		next := Event{
			Start: whole.Start + int64(record.start), End: whole.Start + int64(record.end), Line: whole.Line, Notice: found.notice,
			IsUnclosed: state == objectOpen, AmbiguityErr: ambiguityErr, IsConverted: true, EnvelopeText: object[:len(object)-1],
		}
		next.Data, next.IsText = found.buildEvent(object[record.start:record.end], record)
		next.IsFragment = next.IsUnclosed && s.pendingCount == 0
		return next
	}
	return true, nil
}

// readStrayText reads what is not an object: up to the end of the line, or in an array up to the next object. isOpen means that
// more input could still make it JSON.
func (s *objectSplitter) readStrayText(isOpen bool) (Event, error) {
	if isOpen && !errors.Is(s.err, io.EOF) && s.err != nil {
		return Event{}, s.err
	}
	for offset := 0; s.isInArray && offset <= maxEventBytes && s.fillTo(offset) && s.unread[offset] != '\n'; offset++ {
		if s.unread[offset] == ',' && s.findToken(offset+1) == '{' {
			next := s.consumeBytes(offset)
			next.IsText, next.IsUnclosed = true, isOpen
			return next, nil
		}
	}
	next, err := s.readLine()
	next.IsUnclosed = isOpen || next.IsUnterminated && s.isInArray
	return next, err
}
