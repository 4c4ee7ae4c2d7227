package eventreader

import (
	"bufio"
	"bytes"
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

// Event is one JSON object, or text that becomes a message. One without Data only has a Notice.
type Event struct {
	Data   []byte
	IsText bool
	// Start and End are the offsets of the event in the text. Line is the number of its first line.
	Start, End int64
	Line       int
	// IsUnterminated marks a last line without a line end, and IsUnclosed an event whose quote or bracket is open at the end of the input.
	IsUnterminated, IsUnclosed bool
	// IsFragment marks an unclosed event after which the input has no line that could be an event of its own.
	IsFragment bool
	// AmbiguityErr, unless nil, forbids storing the event. It is no error of ReadEvent, because the rest of a growing input can resolve it.
	AmbiguityErr error
	// HasTimestamp is set by EntryJoiner, for text.
	HasTimestamp bool
	// Notice, unless empty, is a constant warning about the event.
	Notice string
	// IsConverted marks an event that an earlier release may have read differently: a row of a table, an object that may be an
	// envelope, or a record of the envelope in EnvelopeText. Only the checkpoints of those releases need the two.
	IsConverted  bool
	EnvelopeText []byte
}

// Splitter finds the events of an input of any size.
type Splitter interface {
	// ReadEvent returns the next event, or io.EOF. The Data of an object is valid until the next call, and that of text stays valid.
	ReadEvent() (Event, error)
}

// Options are a user's choices of how an input is read. The zero value is the default.
type Options struct {
	// RecordsPath is the dotted path of the array of events in each JSON object, or "." for one event per object. If it is empty,
	// the known envelopes are split.
	RecordsPath string
	// DecimalSeparator and EventIDField are those of csv.Options.
	DecimalSeparator, EventIDField string
	TimeSettings                   eventtime.Settings
}

// NewSplitter reads the result of DecodeInput, which text buffers with ReadBufferBytes. format is not FormatAuto.
func NewSplitter(text *bufio.Reader, format Format, options Options) (Splitter, error) {
	objects := objectSplitter{inputBuffer: inputBuffer{reader: text, line: 1}, recordsPath: options.RecordsPath, timeSettings: options.TimeSettings}
	switch format {
	case FormatJSON, FormatOTLP:
		return &objects, nil
	case FormatCSV:
		rows, err := csv.NewReader(text, csv.Options{TimeFieldName: options.TimeSettings.FieldName, DecimalSeparator: options.DecimalSeparator, EventIDField: options.EventIDField})
		return rowSplitter{rows}, err
	default:
		objects.isLog = true
		return &lineSplitter{objectSplitter: objects, parsesObjects: format == FormatMixed}, nil
	}
}

// inputBuffer is a reader with unlimited lookahead. It never overwrites bytes, so slices of it stay valid.
type inputBuffer struct {
	reader io.Reader
	unread []byte
	// offset and line are the position of unread in the input.
	offset int64
	line   int
	// err ended the input.
	err error
}

// fillTo reads until unread[offset] exists, and reports false if the input ends first.
func (b *inputBuffer) fillTo(offset int) bool {
	for offset >= len(b.unread) && b.err == nil {
		if len(b.unread) == cap(b.unread) {
			b.unread = append(make([]byte, 0, 2*len(b.unread)+ReadBufferBytes), b.unread...)
		}
		var count int
		count, b.err = b.reader.Read(b.unread[len(b.unread):cap(b.unread)])
		b.unread = b.unread[:len(b.unread)+count]
	}
	return offset < len(b.unread)
}

// consumeBytes returns the next count bytes as an event.
func (b *inputBuffer) consumeBytes(count int) Event {
	consumed := Event{Data: b.unread[:count], Start: b.offset, End: b.offset + int64(count), Line: b.line}
	b.unread, b.offset, b.line = b.unread[count:], consumed.End, b.line+bytes.Count(consumed.Data, []byte("\n"))
	return consumed
}

// readLine consumes the rest of the line, and returns it as a text event.
func (b *inputBuffer) readLine() (Event, error) {
	length, isTerminated := 0, false
	for !isTerminated && length <= maxEventBytes && b.fillTo(length) {
		var after []byte
		_, after, isTerminated = bytes.Cut(b.unread[length:], []byte("\n"))
		length = len(b.unread) - len(after)
	}
	switch {
	case length > maxEventBytes:
		return Event{}, fmt.Errorf("line %d: the line exceeds the limit of %d bytes", b.line, maxEventBytes)
	case !isTerminated && (length == 0 || !errors.Is(b.err, io.EOF)):
		return Event{}, b.err
	}
	next := b.consumeBytes(length)
	next.Data = bytes.TrimRight(bytes.TrimPrefix(next.Data, []byte(protocol.ByteOrderMark)), "\r\n")
	next.IsText, next.IsUnterminated = true, !isTerminated
	return next, nil
}

// lineSplitter makes each line an event. It skips blank lines, as the server does.
type lineSplitter struct {
	objectSplitter
	parsesObjects bool
	// isInJSON is set from the start of pretty-printed JSON to the next text after it.
	isInJSON bool
	scanner  jsonscan.Scanner
	scratch  []byte
}

func (s *lineSplitter) ReadEvent() (Event, error) {
	for {
		next, err := s.readLineOrObject()
		switch {
		case err != nil || !next.IsText:
		case isBlank(next.Data):
			continue
		case s.parsesObjects && s.isObject(bytes.Trim(next.Data, " \t")):
			next.IsText, next.IsUnterminated = false, false
		case s.parsesObjects && next.IsUnterminated && hasPrefix(next.Data, "{"):
			next.IsUnclosed = true
		case bytes.IndexByte(next.Data, '\r') >= 0:
			next.Notice = "a carriage return is kept in the message, because other lines end with LF"
		}
		return next, err
	}
}

func (s *lineSplitter) readLineOrObject() (Event, error) {
	if !s.parsesObjects || !s.isInJSON && !s.startsPrettyJSON() {
		return s.readLine()
	}
	next, err := s.objectSplitter.ReadEvent()
	s.isInJSON = !next.IsText || s.isInArray || s.pendingCount > 0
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

func (s rowSplitter) ReadEvent() (Event, error) {
	row, err := s.rows.ReadRow()
	return Event{
		Data: row.Event, Start: row.Start, End: row.End, Line: row.Line, Notice: row.Notice,
		IsUnterminated: row.IsUnterminated, IsUnclosed: row.HasOpenQuote, IsFragment: row.IsFragment, IsConverted: true,
	}, err
}
