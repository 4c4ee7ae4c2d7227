// Package json decodes JSON and plain-text ingest requests in a single pass,
// straight into columns. docs/ingest.md specifies the formats, and
// journal/parsing.md has the measurements behind the design.
package json

import (
	"math"
	"time"

	"github.com/zorvane/zorvane/internal/batch"
	"github.com/zorvane/zorvane/internal/protocol"
	"github.com/zorvane/zorvane/internal/protocol/jsonscan"
)

var jsonPool = protocol.NewPool(func(sink *protocol.Sink) protocol.Decoder { return (&shredder{sink: sink}).decode })

// Decode is the [protocol.DecodeFunc] for JSON objects: one per line,
// concatenated, or in an array.
func Decode(body []byte, receiptTime time.Time) (*protocol.Result, error) {
	return jsonPool.Decode(body, receiptTime)
}

// shredder splits JSON events into columns. Its parse methods follow the
// convention of package jsonscan: an offset in, the next offset or Failed out.
type shredder struct {
	jsonscan.Scanner
	sink *protocol.Sink
	root keyNode
	// timeCandidates holds the time fields of the current event.
	timeCandidates []timeCandidate
	scratch        []byte
}

func (s *shredder) decode(body []byte) error {
	s.Reset(body)
	defer s.Reset(nil)
	s.timeCandidates = s.timeCandidates[:0]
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

func (s *shredder) parseEvent(start int) int {
	if s.Peek(start) != '{' {
		return s.FailExpected(start, "a JSON object")
	}
	next := s.parseObject(start, &s.root, protocol.MaxDepth)
	if next == jsonscan.Failed {
		return next
	}
	if err := s.endEvent(); err != nil {
		return s.Fail(start, err)
	}
	return next
}

// parseObject stores the members of the object at offset as children of parent.
func (s *shredder) parseObject(offset int, parent *keyNode, remainingDepth int) int {
	if remainingDepth == 0 {
		return s.Fail(offset, protocol.ErrTooDeep)
	}
	if offset = s.SkipSpace(offset + 1); s.Peek(offset) == '}' {
		return offset + 1
	}
	for expected := &parent.firstKeys; ; {
		var key *keyNode
		if key, offset = s.parseKey(offset, parent, expected); key == nil {
			return jsonscan.Failed
		}
		expected = &key.nextKeys
		if offset = s.SkipSpace(offset); key.timeRank != 0 {
			offset = s.parseTimeField(offset, key)
		} else {
			offset = s.parseValue(offset, key, remainingDepth-1)
		}
		if s.Peek(offset) == ',' {
			offset = s.SkipSpace(offset + 1)
			continue
		}
		var hasNext bool
		if offset, hasNext = s.ScanSeparator(offset, '}'); !hasNext {
			return offset
		}
	}
}

// parseValue stores the value at offset under key.
func (s *shredder) parseValue(offset int, key *keyNode, remainingDepth int) (next int) {
	switch first := s.Peek(offset); first {
	case '"':
		var value []byte
		value, next = s.ScanString(offset)
		s.sink.SetString(key.field, value)
	case '{':
		next = s.parseObject(offset, key, remainingDepth)
	case '[':
		s.scratch, next = s.AppendValue(s.scratch[:0], offset, remainingDepth)
		s.sink.SetArray(key.field, s.scratch)
	case 't', 'f', 'n':
		if next = s.ScanLiteral(offset); first != 'n' {
			s.sink.SetBool(key.field, first == 't')
		}
	default:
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
