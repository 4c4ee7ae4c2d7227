package json

import (
	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/eventtime"
	"github.com/zorvane/zorvane/internal/ingest/protocol/jsonscan"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// timeCandidate is a non-null value of a field that may hold the event time. It is stored only
// at the end of the event, when it is known that _time does not replace it.
type timeCandidate struct {
	key    *keyNode
	offset int
}

// startRequest applies the request's time settings.
func (s *shredder) startRequest() {
	s.timeCandidates, s.namedField = s.timeCandidates[:0], nil
	s.namedTimeField = s.timeSelector.Reset(s.sink.TimeParser)
	if name := s.timeSelector.FieldName; name != "" {
		s.namedField, _ = s.sink.Field([]byte(name)) // No event has a name that exceeds the limit.
	}
}

func (s *shredder) hasField(name string) bool {
	field, err := s.sink.Field(append(s.scratch[:0], name...))
	return err == nil && s.sink.IsSet(field)
}

// parseTimeField validates the value of a field that may hold the event time, and defers it to endEvent.
func (s *shredder) parseTimeField(offset int, key *keyNode) (next int) {
	timeField := key.timeField
	if key.field == s.namedField {
		timeField = s.namedTimeField
	} else if s.timeSelector.FieldName != "" && key.field.Name() != batch.RawTimeName {
		return s.parseValue(offset, key)
	}
	var text []byte
	switch {
	case s.Peek(offset) == '"':
		text, next = s.ScanString(offset)
	case s.IsNull(offset):
		return s.parseValue(offset, key)
	default:
		s.scratch, next = s.AppendValue(s.scratch[:0], offset, protocol.MaxDepth-key.depth)
		text = s.Data[offset:max(next, offset)]
	}
	if timeField.IsPart() && next != jsonscan.Failed { // _time never replaces it.
		s.timeSelector.AddPart(timeField, text)
		next = s.parseValue(offset, key)
		key.lastString.inputSerial = 0
		return next
	}
	if len(s.timeCandidates) == batch.MaxFieldsPerEvent {
		return s.Fail(offset, batch.ErrTooManyFields)
	}
	s.timeSelector.AddValue(timeField, text)
	s.timeCandidates = append(s.timeCandidates, timeCandidate{key, offset})
	return next
}

// endEvent selects the event time, stores the candidates that stay and completes the row.
func (s *shredder) endEvent() error {
	selection := s.timeSelector.SelectTime()
	for index, candidate := range s.timeCandidates {
		// The field that becomes _time does not count toward batch.MaxFieldsPerEvent, since an export adds it to every event.
		if index != selection.ReplacedIndex {
			s.parseValue(candidate.offset, candidate.key)
			candidate.key.lastString.inputSerial = 0 // An equal value in the next event must become a candidate too.
		}
	}
	s.timeCandidates = s.timeCandidates[:0]
	if !selection.IsReviewed {
		selection.Unreviewed = eventtime.UnreviewedTime{UnixNanos: selection.UnixNanos, HasTime: selection.HasTime, MayRecur: selection.MayRecur}
	}
	s.sink.AddUnreviewedTime(selection.Unreviewed)
	if selection.IsGuessed {
		s.sink.MarkTimeGuessed()
	}
	if !selection.HasTime {
		return s.sink.EndUntimedEvent()
	}
	return s.sink.EndRow(selection.UnixNanos)
}
