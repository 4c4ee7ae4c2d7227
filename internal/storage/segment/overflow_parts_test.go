package segment_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/storage/segment/segmenttest"
)

func TestLargeOverflowColumnIsDecodedInParts(t *testing.T) {
	t.Parallel()
	const rowCount, fieldCount = 300, 6024
	file := writeFile(t, new(segment.Writer), appendRowNumbers(segmenttest.NewConstantBatch(rowCount, fieldCount, "a", []byte("x"))))
	source, _ := file.parseFooter(t).GetOverflowChunk(0)
	findRowNumbers := func(columns []batch.Column) batch.Column {
		return columns[slices.IndexFunc(columns, func(column batch.Column) bool { return column.Name == "row" })]
	}
	var selection, actual []uint32
	for row := range uint32(rowCount) {
		if row%10 != 0 {
			selection = append(selection, row)
		}
	}
	reservedSize, maxReservedSize, partCount := 0, 0, 0
	decoder := segment.Decoder{ReserveMemory: func(byteCount int) func() {
		reservedSize += byteCount
		maxReservedSize = max(maxReservedSize, reservedSize)
		return func() { reservedSize -= byteCount }
	}}
	require.NoError(t, decoder.DecodeOverflow(&source, source.Range.Slice(file.data), selection, func(columns []batch.Column) {
		column := findRowNumbers(columns)
		for index, position := range column.Rows {
			require.EqualValues(t, selection[position], column.Ints[index])
			actual = append(actual, selection[position])
		}
		partCount++
	}))
	require.Equal(t, selection, actual)
	require.Equal(t, 2, partCount)
	require.Zero(t, reservedSize)
	require.InDelta(t, 48<<20, maxReservedSize, 8<<20)

	mergedCount := 0
	_, err := segment.DecodeFile(compactFiles(t, file).data, func(rows *batch.Batch) {
		require.Len(t, rows.Columns, fieldCount+1)
		for row, number := range findRowNumbers(rows.Columns).Ints {
			require.Equal(t, rows.Times[row]-1, number)
			mergedCount++
		}
	})
	require.NoError(t, err)
	require.Equal(t, rowCount, mergedCount)
}
