// Package json decodes JSON, CSV and plain-text ingest requests in a single pass,
// straight into columns. docs/formats/input.md specifies the formats, and
// journal/parsing.md has the measurements behind the design.
package json

import (
	"math"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/eventtime"
	"github.com/zorvane/zorvane/internal/ingest/protocol/jsonscan"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

var jsonPool = protocol.NewPool(func(sink *protocol.Sink) protocol.Decoder { return newShredder(sink).decode })

// Decode is the [protocol.DecodeFunc] for JSON objects: one per line,
// concatenated, or in an array.
func Decode(body []byte, options protocol.Options) (*protocol.Result, error) {
	return jsonPool.Decode(body, options)
}

// shredder splits JSON events into columns. Its parse methods follow the
// convention of package jsonscan: an offset in, the next offset or Failed out.
type shredder struct {
	jsonscan.Scanner
	sink *protocol.Sink
	root keyNode
	// inputSerial identifies Data.
	inputSerial uint64
	// timeCandidates holds the time fields of the current event.
	timeCandidates []timeCandidate
	timeSelector   eventtime.Selector
	// namedField is the time field that the request names, or nil, and namedTimeField its description.
	namedField     *batch.Field
	namedTimeField *eventtime.Field
	scratch        []byte
}

func newShredder(sink *protocol.Sink) *shredder {
	s := &shredder{sink: sink}
	s.timeSelector.HasField = s.hasField
	return s
}

func (s *shredder) setInput(data []byte) {
	s.Reset(data)
	s.inputSerial++
}

func (s *shredder) decode(body []byte) error {
	s.startRequest()
	s.setInput(body)
	defer s.Reset(nil)
	for offset := s.SkipPreamble(0); offset != jsonscan.Failed && offset < len(body); offset = s.SkipPreamble(offset) {
		if body[offset] != '[' {
			offset = s.parseEvent(offset)
			continue
		}
		var hasNext bool
		for offset, hasNext = s.ScanOpening(offset, '['); hasNext; {
			offset, hasNext = s.ScanSeparator(s.parseEvent(offset), ']')
		}
	}
	return s.Err()
}

// parseEvent stores the event at start. It alternates between a transition and a value.
func (s *shredder) parseEvent(start int) int {
	if s.Peek(start) != '{' {
		return s.FailExpected(start, "a JSON object")
	}
	data, builder := s.Data, s.sink.Builder
	for key, offset := &s.root, start; ; {
		if input := data[offset:]; len(input) < maxTransitionBytes {
			key, offset = s.learnTransition(offset, key)
		} else if first := &key.transitions[0]; first.matchesWindow(input) && first.matchesRest(input) {
			key, offset = first.target, offset+first.length
		} else if second := &key.transitions[1]; second.matchesWindow(input) && second.matchesRest(input) {
			key, offset = second.target, offset+second.length
		} else {
			key, offset = s.learnTransition(offset, key)
		}
		if offset == jsonscan.Failed {
			return offset
		}

		if last, input := &key.lastString, data[offset:]; last.inputSerial == s.inputSerial && len(input) >= last.length+windowBytes {
			previous := data[last.offset:]
			if last.mask.isEqual((*[windowBytes]byte)(input), (*[windowBytes]byte)(previous)) && !builder.IsSet(key.field) &&
				(last.length <= windowBytes || string(input[:last.length]) == string(previous[:last.length])) {
				builder.SetCode(key.field, last.code)
				offset += last.length
				continue
			}
		}
		if s.Peek(offset) != '"' && key != &s.root {
			// The transition was learned from an event with a value here, and may now lead to an object or to more whitespace.
			if offset = s.SkipSpace(offset); s.Peek(offset) == '{' {
				key, offset = s.findValue(offset, key, true)
			}
		}
		switch {
		case offset == jsonscan.Failed:
		case key == &s.root:
			if err := s.endEvent(); err != nil {
				return s.Fail(start, err)
			}
			return offset
		case key.timeField != nil || key.field == s.namedField:
			offset = s.parseTimeField(offset, key)
		default:
			offset = s.parseValue(offset, key)
		}
		if offset == jsonscan.Failed {
			return offset
		}
	}
}

// parseValue stores the value at offset, which is not an object, under key.
func (s *shredder) parseValue(offset int, key *keyNode) (next int) {
	switch first := s.Peek(offset); first {
	case '"':
		var value []byte
		value, next = s.ScanString(offset)
		if code, ok := s.sink.SetString(key.field, value); ok {
			last := &key.lastString
			last.inputSerial, last.offset, last.length, last.code = s.inputSerial, offset, next-offset, code
			last.mask = windowMasks[min(uint(last.length), windowBytes)]
		}
	case '[':
		s.scratch, next = s.AppendValue(s.scratch[:0], offset, protocol.MaxDepth-key.depth)
		s.sink.SetArray(key.field, s.scratch)
	case 't', 'f':
		next = s.ScanLiteral(offset)
		s.sink.SetBool(key.field, first == 't')
	default:
		if first == 'n' && s.IsNull(offset) {
			return s.ScanLiteral(offset)
		}
		kind, valueBits, end := s.ScanNumber(offset)
		switch next = end; kind {
		case batch.KindInt:
			s.sink.SetInt(key.field, int64(valueBits))
		case batch.KindFloat:
			s.sink.SetFloat(key.field, math.Float64frombits(valueBits))
		case batch.KindString:
			s.sink.SetString(key.field, s.Data[offset:end])
		case batch.KindBool, batch.KindArray:
		}
	}
	return next
}
