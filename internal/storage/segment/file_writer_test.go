package segment

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment/chunk"
)

func TestFileThatReaderRejectsIsNotCompleted(t *testing.T) {
	t.Parallel()
	var file fileWriter
	var encoder rowGroupEncoder
	writeRows := func(rowCount int) {
		require.NoError(t, encoder.writeRowGroup(&file, &batch.Batch{RowCount: rowCount, Times: make([]int64, rowCount)}, true))
	}
	file.beginFile(nil, nil)
	writeRows(MaxRowGroupRows + 1)
	_, err := file.endFile(nil)
	require.ErrorContains(t, err, "malformed index")

	file.beginFile(nil, nil)
	data, layout := encoder.appendChunk(&file, &batch.Column{}, chunk.MaxLevelCount+1, chunk.Options{})
	file.addChunk(0, len(data), layout)
	writeRows(1)
	_, err = file.endFile(nil)
	require.ErrorContains(t, err, "malformed chunk trailer")

	file.beginFile(nil, nil)
	writeRows(1)
	_, err = file.endFile(nil)
	require.NoError(t, err)
}
