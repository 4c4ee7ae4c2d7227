package segment

import (
	"bytes"

	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment/parquet"
)

// minMovedTextSize is the size from which the buffer of a dictionary moves between columns.
const minMovedTextSize = 512 << 10

// reserveText makes room for size more bytes in the dictionary of columns[index].
//
// The elements of columns keep their buffers for the next row group, whose fields may come in another order. So a large dictionary
// takes over the largest buffer that another element hardly uses. Otherwise each element would in turn grow one of its own.
func reserveText(columns []batch.Column, index, size int) {
	text := &columns[index].Dictionary.Data
	if requiredSize := len(*text) + size; requiredSize > cap(*text) && requiredSize >= minMovedTextSize {
		largest, elements := text, columns[:cap(columns)]
		for position := range elements {
			other := &elements[position].Dictionary.Data
			if position >= len(columns) {
				*other = (*other)[:0]
			}
			if cap(*other) > cap(*largest) && len(*other) < requiredSize/2 {
				largest = other
			}
		}
		if buffer := *largest; cap(buffer) >= requiredSize {
			*largest = bytes.Clone(buffer)
			*text = append(buffer[:0], *text...)
		}
	}
	*text = parquet.Reserve(*text, size)
}

// hasExcessCapacity reports whether unusual input has made the buffers of rows too large to keep.
func hasExcessCapacity(rows *batch.Batch) bool {
	if cap(rows.Columns) > 4*maxColumnCount {
		return true
	}
	columns, size := rows.Columns[:cap(rows.Columns)], 0
	for index := range columns {
		column := &columns[index]
		size += columnOverhead + 4*(cap(column.Rows)+cap(column.Codes)) + 8*(cap(column.Ints)+cap(column.Floats)) +
			cap(column.Dictionary.Data) + 20*cap(column.Dictionary.Offsets)
	}
	return size > 2*maxRowGroupSize
}
