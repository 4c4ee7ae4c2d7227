package protocol

import (
	"bytes"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/storage/batch"
)

// identifyingTimeCount is the number of different whole-second times that identify a request.
const identifyingTimeCount = 3

// timeEvidence decides whether the times in a body identify it. Times of receipt are not added.
type timeEvidence struct {
	isIdentifying bool
	// distinctTimes[:distinctCount] are the different times so far.
	distinctTimes [identifyingTimeCount]int64
	distinctCount int
}

func (e *timeEvidence) addTime(unixNanos int64) {
	if e.isIdentifying || slices.Contains(e.distinctTimes[:e.distinctCount], unixNanos) {
		return
	}
	e.distinctTimes[e.distinctCount] = unixNanos
	e.distinctCount++
	e.isIdentifying = e.distinctCount == identifyingTimeCount || hasFraction(unixNanos)
}

func hasFraction(unixNanos int64) bool { return unixNanos%int64(time.Second) != 0 }

// AddObservedTime reports a second time of the current event, which identifies the request if it has a fraction of a second.
func (s *Sink) AddObservedTime(unixNanos int64) {
	s.times.isIdentifying = s.times.isIdentifying || hasFraction(unixNanos)
}

// hasSpanID reports whether some event has a span_id. An empty or all-zero ID identifies nothing.
func hasSpanID(events *batch.Batch) bool {
	for i := range events.Columns {
		column := &events.Columns[i]
		if column.Name != "span_id" || column.Kind == batch.KindBool {
			continue
		}
		if len(bytes.TrimLeft(column.Dictionary.Data, "0[]")) > 0 || len(column.Floats) > 0 ||
			slices.ContainsFunc(column.Ints, func(id int64) bool { return id != 0 }) {
			return true
		}
	}
	return false
}
