package segment_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/segment"
)

func TestEveryByteThatIsReadIsChecksummed(t *testing.T) {
	t.Parallel()
	fresh := writeEvents(t, generateVariedEvents(1100))
	for _, file := range []testFile{fresh, compactFiles(t, fresh)} {
		footer := file.parseFooter(t)
		dataEnd := footer.RowGroups[0].Range.End()
		if location, exists := footer.GetFilterRange(^uint64(0)); exists {
			dataEnd = location.End()
		}
		data := slices.Clone(file.data)
		for offset := int64(0); offset < file.info.Size; offset++ {
			// The last bytes each have their own meaning. The others are sampled.
			if offset%97 != 0 && offset < file.info.Size-32 {
				continue
			}
			data[offset] ^= 1 << (offset % 8)
			info, err := segment.Verify(data)
			if offset >= 4 && offset < dataEnd || offset >= file.info.Size-file.info.FooterSize {
				require.ErrorIs(t, err, segment.ErrCorrupt, "offset %d", offset)
			} else {
				require.NoError(t, err)
				require.NotEqual(t, file.info.Checksum, info.Checksum)
			}
			data[offset] = file.data[offset]
		}
	}
}

func TestVerifyRangeCoversEveryByteOfARange(t *testing.T) {
	t.Parallel()
	file := compactFiles(t, writeEvents(t, generateVariedEvents(1100)))
	footer := file.parseFooter(t)
	stripe, _ := footer.GetFilterRange(0)
	overflow, _ := footer.GetOverflowChunk(0)
	column := footer.AppendChunks(nil, 0, "message")[0].Range
	for _, location := range []segment.Range{footer.RowGroups[0].Range, column, overflow.Range, stripe} {
		data := location.Slice(file.data)
		require.NoError(t, footer.VerifyRange(location, data))
		require.ErrorIs(t, footer.VerifyRange(location, data[1:]), segment.ErrCorrupt)
		for offset := 0; offset < len(data); offset += 13 {
			data[offset]++
			require.ErrorIs(t, footer.VerifyRange(location, data), segment.ErrCorrupt, "offset %d", offset)
			data[offset]--
		}
	}
	column.Size--
	require.ErrorIs(t, footer.VerifyRange(column, column.Slice(file.data)), segment.ErrCorrupt, "part of a chunk")
}

func TestTruncatedInputIsCorrupt(t *testing.T) {
	t.Parallel()
	file := writeEvents(t, generateVariedEvents(20))
	for size := range file.data {
		_, err := segment.Verify(file.data[:size])
		require.ErrorIs(t, err, segment.ErrCorrupt)
	}
	_, err := segment.ParseFooter(file.data[file.info.Size-file.info.FooterSize+1:], file.info.Size)
	require.ErrorIs(t, err, segment.ErrCorrupt)
	_, err = segment.ParseFooter(file.data, 100)
	require.ErrorIs(t, err, segment.ErrCorrupt)

	chunk := file.parseFooter(t).AppendChunks(nil, 0, "sequence")[0]
	err = new(segment.Decoder).DecodeChunk(new(segment.Vector), &chunk, chunk.Range.Slice(file.data)[1:], nil)
	require.ErrorIs(t, err, segment.ErrCorrupt)
}
