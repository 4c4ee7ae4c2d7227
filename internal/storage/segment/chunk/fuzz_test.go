package chunk

import (
	"bytes"
	"strconv"
	"testing"

	"github.com/zorvane/zorvane/internal/storage/batch"
)

const fuzzRowCount = 200

func buildSeedColumn(kind batch.Kind, distinctCount int) *batch.Column {
	events := make([]batch.Event, fuzzRowCount)
	for row := range events {
		number := row % distinctCount
		text := "value " + strconv.Itoa(number)
		if values := [...]any{number%2 == 0, int64(number), float64(number), text, batch.Array(text)}; row%3 != 0 {
			events[row].Fields = map[string]any{"name": values[kind]}
		}
	}
	return &batch.FromEvents(events).Columns[0]
}

func isEvenSized(value []byte) bool { return len(value)%2 == 0 }

func findDigitSeven(text []byte, from, to int) int {
	if index := bytes.IndexByte(text[from:to], '7'); index >= 0 {
		return from + index
	}
	return -1
}

// FuzzDecode checks that a vector that decodes without an error is safe to index.
func FuzzDecode(f *testing.F) {
	var encoder Encoder
	for kind := range batch.Kind(batch.KindCount) {
		for _, distinctCount := range []int{1, 5, fuzzRowCount} {
			for _, options := range []Options{{}, {IsCompact: true}, {IsRepeated: true, Repetitions: []uint32{1, 2}}} {
				data, _ := encoder.AppendChunk(nil, buildSeedColumn(kind, distinctCount), fuzzRowCount, options)
				f.Add(data, uint8(kind))
			}
		}
	}
	var decoder Decoder
	var vector Vector
	f.Fuzz(func(t *testing.T, data []byte, kind uint8) {
		if layout, _ := ParseLayout(data); layout.UncompressedSize > 1<<20 || layout.LevelCount > 1<<20 {
			t.Skip("the sizes would only measure the allocator")
		}
		_, _ = decoder.DecodeRecordStarts(nil, data, fuzzRowCount)
		_, _ = decoder.AppendLengths(nil, data, fuzzRowCount, []uint32{1, 3, 150})
		for _, search := range []*Search{{Match: isEvenSized}, {Match: isEvenSized, FindCandidate: findDigitSeven, TokenSets: [][]uint64{{1}}}} {
			if rows, err := decoder.FindRows(nil, data, fuzzRowCount, search); err == nil && len(rows) > 0 && rows[len(rows)-1] >= fuzzRowCount {
				t.Fatalf("row %d is not below the row count %d", rows[len(rows)-1], fuzzRowCount)
			}
		}
		for _, selection := range [][]uint32{nil, {1, 3, 150}} {
			if decoder.Decode(&vector, data, Request{Kind: batch.Kind(kind % batch.KindCount), RowCount: fuzzRowCount, Selection: selection}) != nil {
				continue
			}
			column := batch.Column{Kind: vector.Kind, Ints: vector.Ints, Floats: vector.Floats, Codes: vector.Codes, Dictionary: vector.Dictionary}
			for index := range vector.ValueCount {
				column.Value(index)
				if vector.ValueCount != vector.RowCount && int(vector.Rows[index]) >= vector.RowCount {
					t.Fatalf("row %d is not below the row count %d", vector.Rows[index], vector.RowCount)
				}
			}
		}
	})
}
