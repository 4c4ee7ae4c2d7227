package segment_test

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/batch"
	"github.com/zorvane/zorvane/internal/segment"
	"github.com/zorvane/zorvane/internal/segment/token"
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
			searches, shareSum, shareCount = append(searches, search), shareSum+decoder.EstimateSearchedShare(data, &search), shareCount+1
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
	const goldenPath = "testdata/block-filters-v1.parquet"
	if *writeGolden {
		require.NoError(t, os.WriteFile(goldenPath, compact.data, 0o600))
	}
	data, err := os.ReadFile(goldenPath)
	require.NoError(t, err)
	info, err := segment.Verify(data)
	require.NoError(t, err)
	require.Less(t, requireSearchResults(t, testFile{data, info}), 0.6)
}

func TestDuckDBSkipsBlockFilters(t *testing.T) {
	t.Parallel()
	events := generateSearchedEvents()
	requireDuckDBEvents(t, events, compactFiles(t, writeEvents(t, events)))
}
