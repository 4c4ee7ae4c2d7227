package upload

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"unicode/utf8"

	"github.com/zorvane/zorvane/internal/protocol"
)

// maxEventBytes leaves room for the newline that follows an event in a request.
const maxEventBytes = protocol.MaxBodyBytes - 1

// arrayState is what may follow between two top-level JSON objects.
type arrayState uint8

const (
	outsideArray arrayState = iota
	afterOpening
	afterElement
	afterComma
)

// splitter finds the events of an input of any size. It checks only the syntax between events; validateChunk checks the rest.
type splitter struct {
	text   *bufio.Reader
	format Format
	// next is the location of the next unread byte.
	next  location
	state arrayState
	event []byte
	// isUnterminated is set if the last line that was read ended with the input, without a newline.
	isUnterminated bool
}

// readEvent returns the next event, which is valid until the next call, or io.EOF.
func (s *splitter) readEvent() (event []byte, start location, err error) {
	if s.format == FormatJSON || s.format == FormatOTLP {
		return s.readObject()
	}
	event, start, err = s.readLine()
	if err != nil || s.format == FormatText || bytes.HasPrefix(bytes.TrimSpace(event), []byte("{")) && json.Valid(event) {
		return event, start, err
	}
	event, err = json.Marshal(map[string]string{"message": string(event)})
	return event, start, err
}

// readLine skips blank lines, as the server does.
func (s *splitter) readLine() ([]byte, location, error) {
	for {
		start := s.next
		s.next.line++
		s.event = s.event[:0]
		err := bufio.ErrBufferFull
		for errors.Is(err, bufio.ErrBufferFull) {
			var part []byte
			part, err = s.text.ReadSlice('\n')
			if s.event = append(s.event, part...); len(s.event) > maxEventBytes {
				return nil, start, start.newError("the line exceeds the limit of %d bytes", maxEventBytes)
			}
		}
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, start, err
		}
		line := bytes.TrimRight(bytes.TrimPrefix(s.event, []byte(protocol.ByteOrderMark)), "\r\n")
		if len(bytes.TrimLeft(line, " \t")) > 0 {
			s.isUnterminated = err != nil
			return line, start, nil
		}
		if err != nil {
			return nil, start, err
		}
	}
}

func (s *splitter) readObject() ([]byte, location, error) {
	if err := s.skipToObject(); err != nil {
		return nil, s.next, err
	}
	start := s.next
	s.event = s.event[:0]
	var scanner objectScanner
	for isComplete := false; !isComplete; {
		if len(s.event) > maxEventBytes {
			return nil, start, start.newError("this object is not closed within the limit of %d bytes", maxEventBytes)
		}
		if _, err := s.text.Peek(1); errors.Is(err, io.EOF) {
			break // validateChunk locates the mistake.
		} else if err != nil {
			return nil, start, err
		}
		window, _ := s.text.Peek(s.text.Buffered())
		var length int
		length, isComplete = scanner.scan(window)
		s.event = append(s.event, window[:length]...)
		_, _ = s.text.Discard(length) // The bytes are buffered.
	}
	lastLine := s.event
	if index := bytes.LastIndexByte(s.event, '\n'); index >= 0 {
		s.next, lastLine = location{line: start.line + bytes.Count(s.event, []byte("\n")), column: 1}, s.event[index+1:]
	}
	s.next.column += utf8.RuneCount(lastLine)
	return s.event, start, nil
}

// skipToObject consumes whitespace and the punctuation of top-level arrays, up to the next '{'.
func (s *splitter) skipToObject() error {
	for ; ; s.next.column++ {
		character, _, err := s.text.ReadRune()
		switch {
		case errors.Is(err, io.EOF) && s.state != outsideArray:
			return s.next.newError("the input ends inside an array")
		case err != nil:
			return err
		case character == '\n':
			s.next = location{line: s.next.line + 1}
		case character == ' ', character == '\t', character == '\r', character == '\ufeff':
		case character == '[' && s.state == outsideArray:
			s.state = afterOpening
		case character == ']' && (s.state == afterOpening || s.state == afterElement):
			s.state = outsideArray
		case character == ',' && s.state == afterElement:
			s.state = afterComma
		case s.state == afterElement:
			return s.next.newError("expected ',' or ']', found %q", character)
		case character == '{':
			if s.state != outsideArray {
				s.state = afterElement
			}
			return s.text.UnreadRune()
		case s.state == outsideArray:
			return s.next.newError("expected a JSON object, found %q (for JSON lines among text lines, use --format mixed)", character)
		default:
			return s.next.newError("expected a JSON object, found %q", character)
		}
	}
}

// objectScanner finds the brace that closes an object, across any number of windows.
type objectScanner struct {
	depth                 int
	isInString, isEscaped bool
	// last is the last byte outside strings that is not whitespace.
	last byte
}

// scan returns how many bytes of window belong to the object, and whether it ends there. It also ends the object where a
// truncated line makes it invalid, so that the error does not wait for the rest of the input.
func (s *objectScanner) scan(window []byte) (length int, isComplete bool) {
	for index, character := range window {
		switch {
		case s.isEscaped:
			s.isEscaped = false
		case s.isInString:
			if character == '\n' {
				return index + 1, true
			}
			s.isEscaped, s.isInString = character == '\\', character != '"'
		case character > ' ':
			switch character {
			case '"':
				s.isInString = true
			case '{':
				if s.depth++; s.depth > 1 && s.last != ':' && s.last != ',' && s.last != '[' {
					return index + 1, true
				}
			case '}':
				if s.depth--; s.depth == 0 {
					return index + 1, true
				}
			}
			s.last = character
		}
	}
	return len(window), false
}
