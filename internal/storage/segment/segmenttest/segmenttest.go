// Package segmenttest reads segments for tests.
package segmenttest

import (
	"strconv"

	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

// ReadEvents returns all events of file, a whole segment.
func ReadEvents(file []byte) ([]batch.Event, error) {
	var events []batch.Event
	_, err := segment.DecodeFile(file, func(rows *batch.Batch) { events = append(events, rows.Events()...) })
	return events, err
}

// NewConstantBatch returns rowCount rows, a nanosecond apart, in which each of fieldCount fields has value. A name is namePrefix and a number.
func NewConstantBatch(rowCount, fieldCount int, namePrefix string, value []byte) *batch.Batch {
	result, rows, codes := &batch.Batch{RowCount: rowCount}, make([]uint32, rowCount), make([]uint32, rowCount)
	for row := range rows {
		rows[row], result.Times = uint32(row), append(result.Times, int64(row)+1)
	}
	for index := range fieldCount {
		result.Columns = append(result.Columns, batch.Column{
			Name: namePrefix + strconv.Itoa(index), Kind: batch.KindString, Rows: rows, Codes: codes,
			Dictionary: batch.Dictionary{Data: value, Offsets: []uint32{0, uint32(len(value))}},
		})
	}
	return result
}
