package segment_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/storage/segment/token"
)

// generateSearchedEvents has enough text for block filters in a dictionary ("message") and in pages of IDs ("id").
func generateSearchedEvents() []batch.Event {
	padding := strings.Repeat("padding ", 60)
	return generateEvents(42_000, func(index int) map[string]any {
		fields := map[string]any{"id": fmt.Sprintf("id%d %s", index/20, padding[:200])}
		switch {
		case index%1000 == 3:
			fields["message"], fields["id"] = "", ""
		case index%1000 == 7:
			delete(fields, "id")
		case index%7 == 0:
			fields["message"] = fmt.Sprintf("order n%d %sN%d", index/7%2000, padding, index/7%2000+1)
		}
		return fields
	})
}

func newSubstringSearch(literal string) segment.Search {
	return segment.Search{
		Match: func(value []byte) bool { return bytes.Contains(value, []byte(literal)) },
		FindCandidate: func(text []byte, from, to int) int {
			if index := bytes.Index(text[from:], []byte(literal)); index >= 0 && from+index < to {
				return from + index
			}
			return -1
		},
	}
}

func newTokenSearch(word string) segment.Search {
	return segment.Search{
		Match:     func(value []byte) bool { return strings.Contains(" "+strings.ToLower(string(value))+" ", " "+word+" ") },
		TokenSets: [][]uint64{token.AppendHashes(nil, []byte("absent")), token.AppendHashes(nil, []byte(word))},
	}
}

// countTestedBytes returns the size of the strings that the filters and the selection of search leave.
func countTestedBytes(t *testing.T, chunk *segment.Chunk, data []byte, search segment.Search) (byteCount float64) {
	t.Helper()
	search.Match = func(value []byte) bool {
		byteCount += float64(len(value))
		return false
	}
	_, err := new(segment.Decoder).FindRows(nil, chunk, data, &search)
	require.NoError(t, err)
	return byteCount
}

// requireSelectedSearch checks the rows and values that search finds in a random selection. It finds allMatches without one.
func requireSelectedSearch(t *testing.T, chunk *segment.Chunk, data []byte, search segment.Search, allMatches []uint32, seed uint64) {
	t.Helper()
	random, expected := rand.New(rand.NewPCG(seed, 0)), []uint32{}
	search.Selection, search.Values = []uint32{}, new(segment.Vector)
	maxStep, end := 1<<random.IntN(4), chunk.RowCount-random.IntN(chunk.RowCount/3)
	for row := random.IntN(chunk.RowCount / 3); row < end; row += 1 + random.IntN(maxStep) {
		if _, isMatch := slices.BinarySearch(allMatches, uint32(row)); isMatch {
			expected = append(expected, uint32(row))
		}
		search.Selection = append(search.Selection, uint32(row))
	}
	var decoder segment.Decoder
	var decoded segment.Vector
	actual, err := decoder.FindRows([]uint32{}, chunk, data, &search)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.NoError(t, decoder.DecodeChunk(&decoded, chunk, data, expected))
	require.Len(t, search.Values.Codes, len(expected))
	for index, code := range search.Values.Codes {
		require.Equal(t, string(decoded.Dictionary.Value(decoded.Codes[index])), string(search.Values.Dictionary.Value(code)))
	}
}

func TestSearchSkipsTheBlocksOfUnselectedRows(t *testing.T) {
	t.Parallel()
	fresh := writeEvents(t, generateSearchedEvents())
	for _, file := range []testFile{fresh, compactFiles(t, fresh)} {
		for _, name := range []string{"message", "id"} {
			chunk := file.parseFooter(t).AppendChunks(nil, 0, name)[0]
			data, search := chunk.Range.Slice(file.data), segment.Search{Selection: []uint32{9000, 9001, 9002}}
			require.Less(t, countTestedBytes(t, &chunk, data, search), countTestedBytes(t, &chunk, data, segment.Search{})/3, name)
		}
	}
}

// requireSearchResults compares FindRows with a decode of the whole column, and returns the mean share that token searches decompress.
func requireSearchResults(t *testing.T, file testFile) float64 {
	t.Helper()
	var decoder segment.Decoder
	shareSum, shareCount := 0.0, 0.0
	for name, prefix := range map[string]string{"message": "n", "id": "id"} {
		chunk := file.parseFooter(t).AppendChunks(nil, 0, name)[0]
		data, rowsByValue := chunk.Range.Slice(file.data), map[string][]uint32{}
		for row, value := range readField(t, &decoder, file, name, nil, chunk.RowCount) {
			if text, isPresent := value.(string); isPresent {
				rowsByValue[text] = append(rowsByValue[text], uint32(row))
			}
		}
		searches := []segment.Search{{Match: func(value []byte) bool { return len(value) == 0 }}, newSubstringSearch("99 pad"), newSubstringSearch(" id")}
		for number := 0; number <= 2000; number += 125 {
			search := newTokenSearch(fmt.Sprint(prefix, number))
			share := countTestedBytes(t, &chunk, data, search) / countTestedBytes(t, &chunk, data, segment.Search{})
			searches, shareSum, shareCount = append(searches, search), shareSum+share, shareCount+1
		}
		for index, search := range searches {
			var expected []uint32
			for text, rows := range rowsByValue {
				if search.Match([]byte(text)) {
					expected = append(expected, rows...)
				}
			}
			actual, err := decoder.FindRows(nil, &chunk, data, &search)
			require.NoError(t, err)
			require.IsIncreasing(t, actual)
			require.ElementsMatch(t, expected, actual, "search %d of %s", index, name)
			requireSelectedSearch(t, &chunk, data, search, actual, uint64(index))
		}
	}
	return shareSum / shareCount
}

func TestFindRowsMatchesWholeDecode(t *testing.T) {
	t.Parallel()
	events := generateSearchedEvents()
	fresh := writeEvents(t, events)
	compact := compactFiles(t, fresh)
	require.InDelta(t, 1, requireSearchResults(t, fresh), 0, "a fast chunk has no block filters")
	require.Less(t, requireSearchResults(t, compact), 0.6)

	// The bit positions of block filters are part of the format.
	const goldenPath = "testdata/block-filters-v2.parquet"
	if *writeGolden {
		require.NoError(t, os.WriteFile(goldenPath, compact.data, 0o600))
	}
	for _, path := range []string{goldenPath, "testdata/block-filters-v1.parquet"} {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		info, err := segment.Verify(data)
		require.NoError(t, err)
		require.Less(t, requireSearchResults(t, testFile{data, info}), 0.6)
	}
}

func TestDuckDBSkipsBlockFilters(t *testing.T) {
	t.Parallel()
	events := generateSearchedEvents()
	requireDuckDBEvents(t, events, compactFiles(t, writeEvents(t, events)))
}

func TestDuckDBReadsSnappyFragments(t *testing.T) {
	t.Parallel()
	events := generateSearchedEvents()[:15_000]
	requireDuckDBEvents(t, events, writeEvents(t, events))
}
