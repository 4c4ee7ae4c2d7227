package segment

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment/parquet"
)

// readUnchecked reads file through every path after recomputing its chunk
// checksums, so that malformed bytes reach the decoders. It must not panic.
func readUnchecked(t *testing.T, file []byte, bodySize int) {
	t.Helper()
	bodyEnd := len(file) - indexSuffixSize - parquet.FileEndSize
	if bodySize < 0 || bodySize > bodyEnd {
		return
	}
	footer, err := parseIndexBody(slices.Clone(file[bodyEnd-bodySize:bodyEnd]), int64(len(file)), formatVersion)
	if err != nil {
		require.ErrorIs(t, err, ErrCorrupt)
		return
	}
	repairChecksums(footer, file)
	var decoder Decoder
	var rows batch.Batch
	for index := range footer.RowGroups {
		group := &footer.RowGroups[index]
		for _, selection := range [][]uint32{nil, {uint32(group.RowCount / 2)}} {
			if decoder.DecodeRows(&rows, footer, index, group.Range.Slice(file), selection) == nil {
				rows.Events()
			}
		}
		for _, source := range footer.AppendChunks(nil, index, "rare_33") {
			_ = decoder.DecodeChunk(new(Vector), &source, source.Range.Slice(file), nil)
		}
	}
	if location, exists := footer.GetFilterRange(1 << 63); exists {
		_ = footer.ProbeFilter(1<<63, location.Slice(file), make([]bool, len(footer.RowGroups)))
	}
	body := footer.appendIndexBody(nil)
	repaired := appendIndexSuffix(slices.Concat(file, body), len(body), len(file), footer.getVersion())
	input := Input{Reader: Bytes(repaired), Size: int64(len(repaired)), FooterSize: int64(len(repaired) - len(file))}
	_, _ = new(Merger).Merge(t.Context(), io.Discard, []Input{input}, MergeOptions{IsIntermediate: true})
}

func repairChecksums(footer *Footer, file []byte) {
	for index := range footer.RowGroups {
		group := &footer.RowGroups[index]
		group.timeChecksum = crc32c.Checksum(group.getTimeChunk().Range.Slice(file))
		overflow, _ := footer.GetOverflowChunk(index)
		group.overflow.checksum = crc32c.Checksum(overflow.Range.Slice(file))
		var records []byte
		for record, offset := range footer.iterateRecords(group) {
			record.checksum = crc32c.Checksum(Range{offset, int64(record.size)}.Slice(file))
			records = appendChunkRecord(records, &record)
		}
		group.records = records
	}
	for index := range footer.stripes {
		footer.stripes[index].checksum = crc32c.Checksum(footer.stripes[index].location.Slice(file))
	}
}

func loadSeed(tb testing.TB, name string) (file []byte, footer *Footer) {
	tb.Helper()
	file, err := os.ReadFile("testdata/" + name + "-v1.parquet")
	require.NoError(tb, err)
	footer, err = ParseFooter(file, int64(len(file)))
	require.NoError(tb, err)
	return file, footer
}

func FuzzRead(f *testing.F) {
	for _, name := range []string{"fresh", "compact"} {
		file, footer := loadSeed(f, name)
		f.Add(file, footer.indexSize)
	}
	f.Fuzz(readUnchecked)
}

func TestMalformedContentDoesNotPanic(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(3, 4))
	for _, name := range []string{"fresh", "compact"} {
		seed, footer := loadSeed(t, name)
		overflow, _ := footer.GetOverflowChunk(0)
		// Most of the structure is in the index and in the trailers of large chunks.
		ends := []int64{int64(len(seed) - 20), int64(len(seed) - footer.indexSize/2), overflow.Range.End()}
		for _, source := range footer.AppendAllChunks(footer.AppendChunks(nil, 0, batch.TimeName), 0) {
			if source.ValueCount > 50 {
				ends = append(ends, source.Range.End())
			}
		}
		for range 600 {
			file, end := bytes.Clone(seed), ends[random.IntN(len(ends))]
			file[end-1-random.Int64N(min(end, 1<<random.IntN(14)+16))] ^= byte(1 + random.IntN(255))
			readUnchecked(t, file, footer.indexSize)
		}
	}
}
