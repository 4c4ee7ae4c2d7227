package segment_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/storage/segment/segmenttest"
	"github.com/zorvane/zorvane/internal/storage/segment/token"
)

// readField returns the value, or nil, of name in each selected row of the first row group.
func readField(t *testing.T, decoder *segment.Decoder, file testFile, name string, selection []uint32, rowCount int) []any {
	t.Helper()
	values := make([]any, rowCount)
	var vector segment.Vector
	for _, chunk := range file.parseFooter(t).AppendChunks(nil, 0, name) {
		require.NoError(t, decoder.DecodeChunk(&vector, &chunk, chunk.Range.Slice(file.data), selection))
		require.Equal(t, rowCount, vector.RowCount)
		if selection != nil && !chunk.IsFolded {
			count, err := decoder.CountValues(&chunk, chunk.Range.Slice(file.data), selection)
			require.NoError(t, err)
			require.Equal(t, vector.ValueCount, count)
		} else if !chunk.IsFolded {
			rows, err := decoder.AppendPresentRows(nil, &chunk, chunk.Range.Slice(file.data))
			require.NoError(t, err)
			require.Len(t, rows, vector.ValueCount)
			require.True(t, len(rows) == rowCount || slices.Equal(vector.Rows, rows))
		}
		require.Len(t, vector.Rows, vector.ValueCount%max(rowCount, 1))
		column := batch.Column{Kind: vector.Kind, Ints: vector.Ints, Floats: vector.Floats, Codes: vector.Codes, Dictionary: vector.Dictionary}
		for index := range vector.ValueCount {
			row, valueIndex := index, index
			if len(vector.Rows) > 0 {
				row = int(vector.Rows[index])
			}
			if vector.HasCodes && !vector.Kind.HasDictionary() {
				valueIndex = int(vector.Codes[index])
			}
			values[row] = column.Value(valueIndex)
		}
	}
	return values
}

func TestSelectedRowsMatchWholeDecode(t *testing.T) {
	t.Parallel()
	source := generateVariedEvents(60_000)
	fresh := writeEvents(t, source)
	random := rand.New(rand.NewPCG(1, 2))
	for _, file := range []testFile{fresh, compactFiles(t, fresh)} {
		footer := file.parseFooter(t)
		events, err := segmenttest.ReadEvents(file.data)
		require.NoError(t, err)
		for _, probability := range []float64{0, 0.00005, 0.02, 1} {
			selection, expected, names := []uint32{}, []batch.Event{}, []string{"unknown", "rare_1500", "rare_1501", "mixed", "message", "status", "trace_id"}
			for row, event := range events {
				if random.Float64() < probability {
					selection, expected = append(selection, uint32(row)), append(expected, event)
				}
			}
			decoder := segment.Decoder{KeepNumberCodes: random.IntN(2) == 0}
			if probability == 1 {
				selection = nil
			} else {
				var rows batch.Batch
				require.NoError(t, decoder.DecodeRows(&rows, footer, 0, footer.RowGroups[0].Range.Slice(file.data), selection))
				require.Equal(t, expected, rows.Events())
			}
			for _, name := range names {
				for row, value := range readField(t, &decoder, file, name, selection, len(expected)) {
					if value != expected[row].Fields[name] {
						require.Equal(t, expected[row].Fields[name], value, "field %s, row %d", name, row)
					}
				}
			}
		}
	}
}

func TestInvalidSelectionIsRefused(t *testing.T) {
	t.Parallel()
	file := writeEvents(t, generateVariedEvents(10))
	chunk := file.parseFooter(t).AppendChunks(nil, 0, batch.TimeName)[0]
	for _, selection := range [][]uint32{{10}, {2, 1}, {1, 1}} {
		err := new(segment.Decoder).DecodeChunk(new(segment.Vector), &chunk, chunk.Range.Slice(file.data), selection)
		require.ErrorContains(t, err, "selection[")
	}
}

func TestChunkBounds(t *testing.T) {
	t.Parallel()
	footer := writeEvents(t, []batch.Event{
		{Time: 9, Fields: map[string]any{"int": int64(-3), "float": 2.5, "nan": 1.0}},
		{Time: 4, Fields: map[string]any{"int": int64(7), "float": -0.5, "nan": math.NaN()}},
		{Time: 6},
	}).parseFooter(t)
	getChunk := func(name string) segment.Chunk { return footer.AppendChunks(nil, 0, name)[0] }
	require.Equal(t, []int64{4, 9, -3, 7}, []int64{getChunk("_time").MinInt, getChunk("_time").MaxInt, getChunk("int").MinInt, getChunk("int").MaxInt})
	require.Equal(t, []float64{-0.5, 2.5}, []float64{getChunk("float").MinFloat, getChunk("float").MaxFloat})
	require.Equal(t, 2, getChunk("int").ValueCount)
	require.False(t, getChunk("nan").HasBounds)
	require.Empty(t, footer.AppendChunks(nil, 0, "unknown"))
	require.Positive(t, footer.MemorySize())
}

// findCandidates returns the row groups whose filter may contain word.
func findCandidates(t *testing.T, file testFile, footer *segment.Footer, word string) (rowGroups []int) {
	t.Helper()
	candidates, hashes := slices.Repeat([]bool{true}, len(footer.RowGroups)), token.AppendHashes(nil, []byte(word))
	if footer.IsVersion1 {
		hashes = hashes[:1]
	}
	for _, hash := range hashes {
		location, exists := footer.GetFilterRange(hash)
		require.True(t, exists)
		require.Less(t, location.Size, int64(16<<10))
		require.NoError(t, footer.ProbeFilter(hash, location.Slice(file.data), candidates))
	}
	for index, isCandidate := range candidates {
		if isCandidate {
			rowGroups = append(rowGroups, index)
		}
	}
	return rowGroups
}

func TestFilterCoversFoldedStringsAndArrays(t *testing.T) {
	t.Parallel()
	events := generateEvents(5000, func(index int) map[string]any {
		return map[string]any{"name_" + strconv.Itoa(index): "Ünïque" + strconv.Itoa(index), "tags": batch.Array(`["Red"]`)}
	})
	fresh := writeEvents(t, events)
	_, exists := fresh.parseFooter(t).GetFilterRange(0)
	require.False(t, exists)

	file := compactFiles(t, fresh)
	footer, falsePositiveCount := file.parseFooter(t), 0
	require.Len(t, findCandidates(t, file, footer, "red"), 1)
	for index := range events {
		require.Len(t, findCandidates(t, file, footer, "üNÏQUE"+strconv.Itoa(index)), 1)
		falsePositiveCount += len(findCandidates(t, file, footer, "absent"+strconv.Itoa(index)))
	}
	require.Less(t, falsePositiveCount, len(events)/50)
}

// The name filter of so many folded names contains every name.
func TestFooterRemembersNamesThatAreNotFolded(t *testing.T) {
	t.Parallel()
	fresh := writeEvents(t, generateEvents(60_000, func(index int) map[string]any {
		row := map[string]any{"name_" + strconv.Itoa(index): int64(index), "dense": true}
		if index%2 == 0 {
			row["sparse"] = int64(index)
		}
		if index == 59_999 {
			row["sparse"] = "folded"
		}
		return row
	}))
	for _, file := range []testFile{fresh, compactFiles(t, fresh)} {
		footer := file.parseFooter(t)
		countValues := func(name string) (valueCount, chunkCount int) {
			var decoder segment.Decoder
			var vector segment.Vector
			chunks := footer.AppendChunks(nil, 0, name)
			for _, chunk := range chunks {
				require.NoError(t, decoder.DecodeChunk(&vector, &chunk, chunk.Range.Slice(file.data), nil))
				valueCount += vector.ValueCount
			}
			return valueCount, len(chunks)
		}
		require.Len(t, footer.AppendChunks(nil, 0, "dense"), 1)
		for name, expected := range map[string]int{"name_59998": 1, "sparse": 30_001, "name_": 0, "ame_7": 0, "": 0} {
			valueCount, chunkCount := countValues(name)
			require.Equal(t, expected, valueCount, name)
			require.Positive(t, chunkCount, name)
			valueCount, chunkCount = countValues(name)
			require.Equal(t, expected, valueCount, name)
			require.Equal(t, expected > 0, chunkCount > 0, name)
		}
	}
}

func TestOneOfManyLongUniqueValuesIsReadFromASmallBlock(t *testing.T) {
	t.Parallel()
	events := generateEvents(2000, func(index int) map[string]any {
		return map[string]any{"message": strings.Repeat(strconv.Itoa(1000+index)+" ", 400)}
	})
	file := compactFiles(t, writeEvents(t, events))
	requireEvents(t, events, file)
	var decoder segment.Decoder
	decompressedSize := 0
	decoder.SetBlockHook(func(byteCount int) { decompressedSize += byteCount })
	require.Len(t, readField(t, &decoder, file, "message", []uint32{1000}, 1)[0], 2000)
	require.InDelta(t, 256<<10, decompressedSize, 16<<10)
}
