// Package segmenttest reads segments for tests.
package segmenttest

import (
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

// ReadEvents returns all events of file, a whole segment.
func ReadEvents(file []byte) ([]batch.Event, error) {
	var events []batch.Event
	_, err := segment.DecodeFile(file, func(rows *batch.Batch) { events = append(events, rows.Events()...) })
	return events, err
}
