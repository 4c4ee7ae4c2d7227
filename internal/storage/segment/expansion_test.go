package segment_test

import (
	"bytes"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/storage/segment/segmenttest"
)

// measureAllocatedBytes counts the allocations of the whole process, so its callers are not parallel tests.
func measureAllocatedBytes(operation func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	operation()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

// appendRowNumbers adds the field "row". It is folded if rows has 1,024 other fields in every row.
func appendRowNumbers(rows *batch.Batch) *batch.Batch {
	column := batch.Column{Name: "row", Kind: batch.KindInt, Rows: rows.Columns[0].Rows}
	for row := range rows.RowCount {
		column.Ints = append(column.Ints, int64(row))
	}
	rows.Columns = append(rows.Columns, column)
	return rows
}

func TestValuesBoundTheRowGroupsOfOneRequest(t *testing.T) {
	t.Parallel()
	const rowCount = 6400
	file := writeFile(t, new(segment.Writer), appendRowNumbers(segmenttest.NewConstantBatch(rowCount, 1000, "a", []byte("x"))))
	require.Len(t, file.parseFooter(t).RowGroups, 2)
	isStored := map[any]bool{}
	for _, row := range readField(t, new(segment.Decoder), file, "row", nil, file.parseFooter(t).RowGroups[0].RowCount) {
		isStored[row] = true
	}
	require.Len(t, isStored, (6<<20)/1001)
	require.EqualValues(t, rowCount, file.info.RowCount)
}

func TestFoldedFieldDecodesWithoutTheOthers(t *testing.T) {
	const rowCount, foldedCount = 500, 2000
	file := writeFile(t, new(segment.Writer), appendRowNumbers(segmenttest.NewConstantBatch(rowCount, 1024+foldedCount, "a", bytes.Repeat([]byte("x"), 63))))
	var values []any
	require.Less(t, measureAllocatedBytes(func() { values = readField(t, new(segment.Decoder), file, "row", nil, rowCount) }), 4*rowCount*foldedCount)
	for row, value := range values {
		require.EqualValues(t, row, value)
	}
}

func TestShortFoldedValuesAreShared(t *testing.T) {
	t.Parallel()
	file, textSize := writeFile(t, new(segment.Writer), segmenttest.NewConstantBatch(300, 2024, "a", bytes.Repeat([]byte("x"), 63))), 0
	_, err := segment.DecodeFile(file.data, func(rows *batch.Batch) {
		for _, column := range rows.Columns {
			textSize += len(column.Dictionary.Data)
			require.Equal(t, rows.RowCount, countValuesOfSize(&column.Dictionary, column.Codes, 63))
		}
	})
	require.NoError(t, err)
	require.Less(t, textSize, 8<<20)
}

func TestNamesThatDifferInCaseTakeLinearWork(t *testing.T) {
	rows := segmenttest.NewConstantBatch(32, 1024, "", []byte("x"))
	for index := range rows.Columns {
		name := make([]byte, 10)
		for bit := range name {
			name[bit] = "aA"[index>>bit&1]
		}
		rows.Columns[index].Name = string(name)
	}
	var writer segment.Writer
	var file testFile
	require.Less(t, testing.AllocsPerRun(1, func() { file = writeFile(t, &writer, rows) }), 20.0*1024)
	require.True(t, bytes.Contains(file.data, []byte("AAAAAAAAAA~string1023")))
}
