package json

import (
	"time"

	"github.com/zorvane/zorvane/internal/batch"
	"github.com/zorvane/zorvane/internal/protocol"
)

// timeNames lists the top-level keys that may hold the event time, in order of precedence.
var timeNames = []string{batch.TimeName, "timestamp", "@timestamp", "time", "ts", "date"}

const (
	// The keys time and date also name durations and dates such as 20270108, so
	// a number in them is a time only from minAmbiguousUnixNanos (March 1973).
	timeKeyRank           = 4
	dateKeyRank           = 6
	minAmbiguousUnixNanos = 1e8 * int64(time.Second)
)

// timeCandidate is a non-null value of a key in timeNames. It is stored only
// at the end of the event, when it is known not to be the event time.
type timeCandidate struct {
	key       *keyNode
	offset    int
	unixNanos int64
	isTime    bool
}

// parseTimeField validates the value of a key in timeNames and defers it to endEvent.
func (s *shredder) parseTimeField(offset int, key *keyNode) (next int) {
	var text []byte
	switch s.Peek(offset) {
	case 'n':
		return s.parseValue(offset, key)
	case '"':
		text, next = s.ScanString(offset)
	default:
		s.scratch, next = s.AppendValue(s.scratch[:0], offset, protocol.MaxDepth-1)
		text = s.scratch
	}
	if len(s.timeCandidates) == batch.MaxFieldsPerEvent {
		return s.Fail(offset, batch.ErrTooManyFields)
	}
	unixNanos, isTime := protocol.ParseTime(text)
	if unixNanos < minAmbiguousUnixNanos && (key.timeRank == timeKeyRank || key.timeRank == dateKeyRank) {
		isTime = isTime && !protocol.IsUnixTimeSyntax(text)
	}
	s.timeCandidates = append(s.timeCandidates, timeCandidate{key, offset, unixNanos, isTime})
	return next
}

// endEvent selects the event time, stores the other candidates and completes the row.
func (s *shredder) endEvent() error {
	candidates := s.timeCandidates
	s.timeCandidates = candidates[:0]
	if len(candidates) == 1 && candidates[0].isTime {
		s.sink.CountField()
		return s.sink.EndEvent(candidates[0].unixNanos)
	}
	var countByRank [dateKeyRank + 1]int
	for i := range candidates {
		countByRank[candidates[i].key.timeRank]++
	}
	var selected *timeCandidate
	for i := range candidates {
		// A repeated key holds an array, which is not a time.
		candidate, rank := &candidates[i], candidates[i].key.timeRank
		if candidate.isTime && countByRank[rank] == 1 && (selected == nil || rank < selected.key.timeRank) {
			selected = candidate
		}
	}
	for i := range candidates {
		if candidate := &candidates[i]; candidate != selected {
			s.parseValue(candidate.offset, candidate.key)
		}
	}
	if selected == nil {
		return s.sink.EndUntimedEvent()
	}
	s.sink.CountField()
	return s.sink.EndEvent(selected.unixNanos)
}
