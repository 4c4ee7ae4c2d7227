package protocol

import (
	"bytes"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/storage/batch"
)

// AddObservedTime reports a reading of the sender's clock, which identifies the request if it has a fraction of a second. No number
// of whole-second times does, because scheduled jobs on several hosts log the same ones.
func (s *Sink) AddObservedTime(unixNanos int64) {
	s.hasFractionalTime = s.hasFractionalTime || unixNanos%int64(time.Second) != 0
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
