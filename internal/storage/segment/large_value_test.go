package segment_test

import (
	"bytes"
	"compress/gzip"
	"io"
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/storage/segment/chunk"
)

const shortValueCount, sharedRowCount = 40, 800

// buildSharedValueBatch returns shortValueCount rows with distinct values of "config", and sharedRowCount rows that share one of valueSize bytes.
func buildSharedValueBatch(t *testing.T, valueSize int) *batch.Batch {
	t.Helper()
	builder := batch.NewBuilder()
	field, shared := builder.MustField("config"), batch.Value{Kind: batch.KindString, Text: bytes.Repeat([]byte("x"), valueSize)}
	for row := range shortValueCount + sharedRowCount {
		if row < shortValueCount {
			builder.SetString(field, []byte("config-"+strconv.Itoa(row)))
		} else {
			builder.Set(field, &shared)
		}
		require.NoError(t, builder.EndRow(int64(row)+1))
	}
	rows, err := builder.Finish()
	require.NoError(t, err)
	return rows
}

func countValuesOfSize(dictionary *batch.Dictionary, codes []uint32, size int) (count int) {
	for _, code := range codes {
		if len(dictionary.Value(code)) == size {
			count++
		}
	}
	return count
}

// requireValueStoredOnce checks a file with the rows of buildSharedValueBatch.
func requireValueStoredOnce(t *testing.T, file testFile, valueSize int) {
	t.Helper()
	source := file.parseFooter(t).AppendChunks(nil, 0, "config")[0]
	require.Less(t, chunk.GetUncompressedSize(source.Range.Slice(file.data)), 2*valueSize)
	var values segment.Vector
	require.NoError(t, new(segment.Decoder).DecodeChunk(&values, &source, source.Range.Slice(file.data), nil))
	require.Equal(t, shortValueCount+sharedRowCount, values.ValueCount)
	require.Equal(t, sharedRowCount, countValuesOfSize(&values.Dictionary, values.Codes, valueSize))
}

func TestSharedLargeValueIsStoredOnce(t *testing.T) {
	t.Parallel()
	const valueSize = 2 << 20
	rows := buildSharedValueBatch(t, valueSize)
	requireValueStoredOnce(t, writeFile(t, &segment.Writer{IsCompressed: true}, rows), valueSize)
	requireValueStoredOnce(t, compactFiles(t, writeFile(t, new(segment.Writer), rows)), valueSize)
}

// The file is the version 1 encoding of buildSharedValueBatch, which has the value in each page.
func TestVersion1ChunkAboveMaxSizeIsReadable(t *testing.T) {
	t.Parallel()
	const valueSize = 17 << 20
	compressed, err := os.ReadFile("testdata/repeated-value-v1.parquet.gz")
	require.NoError(t, err)
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	require.NoError(t, err)
	var file testFile
	file.data, err = io.ReadAll(reader)
	require.NoError(t, err)
	file.info, err = segment.Verify(file.data)
	require.NoError(t, err)
	source := file.parseFooter(t).AppendChunks(nil, 0, "config")[0]
	data := source.Range.Slice(file.data)
	require.Greater(t, chunk.GetUncompressedSize(data), chunk.MaxSize)

	var decoder segment.Decoder
	var values segment.Vector
	requireDecodedOnce := func(expectedCount int) {
		require.Equal(t, expectedCount, countValuesOfSize(&values.Dictionary, values.Codes, valueSize))
		require.Less(t, len(values.Dictionary.Data), 2*valueSize)
	}
	require.NoError(t, decoder.DecodeChunk(&values, &source, data, []uint32{3, 100, 101, 400, 839}))
	requireDecodedOnce(4)
	require.Equal(t, "config-3", string(values.Dictionary.Value(values.Codes[0])))
	search := segment.Search{Match: func(value []byte) bool { return len(value) == valueSize }, Selection: []uint32{3, 100, 400, 839}, Values: &values}
	rows, err := decoder.FindRows(nil, &source, data, &search)
	require.NoError(t, err)
	require.Equal(t, []uint32{100, 400, 839}, rows)
	requireDecodedOnce(3)
	requireValueStoredOnce(t, compactFiles(t, file), valueSize)
}
