package upload

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/csv"
	"github.com/zorvane/zorvane/internal/ingest/protocol/eventtime"
	"github.com/zorvane/zorvane/internal/ingest/protocol/jsonscan"
)

// maxEventBytes leaves room for the newline that follows an event in a request.
const maxEventBytes = protocol.MaxBodyBytes - 1

// event is one JSON object or one line of text.
type event struct {
	// data is what digests and samples cover, so its form is part of the checkpoint format.
	data []byte
	// text is the message of an event that is not a JSON object, and otherwise nil.
	text []byte
	// source is the object as the input has it. For the first event of an envelope or a query reply, it is the longest fragment of that.
	source []byte
	line   int
	// isUnterminated marks an event that the end of the input may have cut short.
	isUnterminated bool
	// isProvisional marks the first line of a CSV row or a JSON value, or the first record of an envelope, that the end of the input may have cut short later.
	isProvisional bool
	// isUnclosed marks the first event of a JSON object or a quoted CSV cell in which the input ends, unless mayEndInNextEvent or hasMisplacedDelimiter applies.
	isUnclosed bool
	// notice, unless empty, is a constant warning about the event.
	notice string
}

func (e event) getSourceText() []byte {
	switch {
	case e.source != nil:
		return e.source
	case e.text != nil:
		return e.text
	}
	return e.data
}

func wrapText(text []byte) []byte {
	wrapped, _ := json.Marshal(map[string]string{"message": string(text)}) // A string always has an encoding.
	return wrapped
}

// syntax determines how an input is split into events.
type syntax struct {
	format Format
	// isDetected means that the user named no format. JSON objects among lines of text are then events too.
	isDetected bool
	// keepsEnvelopes splits as the runs with a checkpoint of version 1 did: an envelope is one event, and so is each line among text.
	keepsEnvelopes bool
}

// splitter finds the events of an input of any size.
type splitter interface {
	// readEvent returns the next event, or io.EOF. Its data is valid until the next call.
	readEvent() (event, error)
}

func newSplitter(text *bufio.Reader, used syntax, timeSettings eventtime.Settings) (splitter, error) {
	objects := objectSplitter{inputBuffer: inputBuffer{reader: text, line: 1}, keepsEnvelopes: used.keepsEnvelopes, timeSettings: timeSettings}
	switch format := used.format; format {
	case FormatJSON, FormatOTLP:
		return &objects, nil
	case FormatCSV:
		rows, err := csv.NewReader(text, timeSettings.FieldName)
		return rowSplitter{rows}, err
	default:
		return &lineSplitter{objectSplitter: objects, parsesObjects: used.isDetected || format == FormatMixed, wrapsText: format == FormatMixed}, nil
	}
}

// inputBuffer is a reader with unlimited lookahead. It never overwrites bytes, so slices of it stay valid.
type inputBuffer struct {
	reader io.Reader
	unread []byte
	// line is the number of the line that unread starts in.
	line int
	// isAtLineStart reports that the last consumed byte is a newline.
	isAtLineStart bool
	// err ended the input.
	err error
}

// fillTo reads until unread[offset] exists, and reports false if the input ends first.
func (b *inputBuffer) fillTo(offset int) bool {
	for offset >= len(b.unread) && b.err == nil {
		if len(b.unread) == cap(b.unread) {
			b.unread = append(make([]byte, 0, 2*len(b.unread)+readBufferBytes), b.unread...)
		}
		var count int
		count, b.err = b.reader.Read(b.unread[len(b.unread):cap(b.unread)])
		b.unread = b.unread[:len(b.unread)+count]
	}
	return offset < len(b.unread)
}

func (b *inputBuffer) isInterrupted() bool {
	_, isInterrupted := errors.AsType[interruptionError](b.err)
	return isInterrupted
}

func (b *inputBuffer) consumeBytes(count int) (consumed []byte) {
	consumed, b.unread = b.unread[:count], b.unread[count:]
	b.line += bytes.Count(consumed, []byte("\n"))
	if count > 0 {
		b.isAtLineStart = consumed[count-1] == '\n'
	}
	return consumed
}

// readLine consumes the rest of the line, and returns it as a text event.
func (b *inputBuffer) readLine() (event, error) {
	length, isTerminated := 0, false
	for !isTerminated && length <= maxEventBytes && b.fillTo(length) {
		var after []byte
		_, after, isTerminated = bytes.Cut(b.unread[length:], []byte("\n"))
		length = len(b.unread) - len(after)
	}
	return b.readText(length, !isTerminated)
}

// readText consumes length bytes, and returns them as a text event.
func (b *inputBuffer) readText(length int, isUnterminated bool) (event, error) {
	switch {
	case length > maxEventBytes:
		return event{}, fmt.Errorf("line %d: the line exceeds the limit of %d bytes", b.line, maxEventBytes)
	case b.isInterrupted(), isUnterminated && (length == 0 || !errors.Is(b.err, io.EOF)):
		return event{}, b.err
	}
	line := b.line
	text := bytes.TrimRight(bytes.TrimPrefix(b.consumeBytes(length), []byte(protocol.ByteOrderMark)), "\r\n")
	return event{data: text, text: text, line: line, isUnterminated: isUnterminated}, nil
}

// lineSplitter makes each line an event. It skips blank lines, as the server does.
type lineSplitter struct {
	objectSplitter
	parsesObjects bool
	// isInJSON is set from the start of pretty-printed JSON to the next text after it.
	isInJSON bool
	// wrapsText makes the data of a text event a JSON object.
	wrapsText bool
	scanner   jsonscan.Scanner
	scratch   []byte
}

func (s *lineSplitter) readEvent() (event, error) {
	for {
		next, err := s.readLineOrObject()
		switch {
		case err != nil, next.text == nil && next.data != nil:
		case len(bytes.TrimLeft(next.text, " \t")) == 0:
			continue
		case s.parsesObjects && s.isObject(bytes.Trim(next.text, " \t")):
			next.text = nil
		case s.wrapsText:
			next.data = wrapText(next.text)
		case bytes.IndexByte(next.text, '\r') >= 0:
			next.notice = "a carriage return is kept in the message, because other lines end with LF"
		}
		return next, err
	}
}

func (s *lineSplitter) readLineOrObject() (event, error) {
	if !s.parsesObjects || s.keepsEnvelopes || !s.isInJSON && !s.startsPrettyJSON() {
		return s.readLine()
	}
	next, err := s.objectSplitter.readEvent()
	s.isInJSON = next.text == nil || s.isInArray || s.pendingCount > 0
	return next, err
}

// startsPrettyJSON reports whether the next line is an opening brace or bracket alone.
func (s *lineSplitter) startsPrettyJSON() bool {
	return s.fillTo(0) && (s.unread[0] == '{' || s.unread[0] == '[') && s.fillTo(1) && (s.unread[1] == '\n' || s.unread[1] == '\r')
}

func (s *lineSplitter) isObject(line []byte) bool {
	if line[0] != '{' {
		return false
	}
	var end int
	s.scanner.Reset(line)
	s.scratch, end = s.scanner.AppendValue(s.scratch[:0], 0, protocol.MaxDepth)
	return end == len(line)
}

type rowSplitter struct{ rows *csv.Reader }

func (s rowSplitter) readEvent() (event, error) {
	row, err := s.rows.ReadRow()
	return event{data: row.Event, line: row.Line, isUnterminated: row.IsUnterminated, isProvisional: row.HasOpenQuote, isUnclosed: row.HasOpenQuote, notice: row.Notice}, err
}
