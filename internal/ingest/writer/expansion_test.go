package writer

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment/segmenttest"
)

func TestSharedValuesBoundACycle(t *testing.T) {
	encoded := batch.AppendRecord(nil, batch.Header{}, segmenttest.NewConstantBatch(320_000, 100, "a", []byte("x")))
	source := &reader{cursors: []*cursor{{buffered: slices.Repeat([]queue.Record{{Payload: encoded}}, 40)}}}
	require.Len(t, source.takeCycle(maxExpansion*maxQuantum).records, 1)
}

func TestVersion1RecordIsChargedByItsExpandedSize(t *testing.T) {
	var sizes []int
	for _, name := range []string{"record-v1.bin", "record-v2.bin"} { // They hold the same events.
		encoded, err := os.ReadFile("../../storage/batch/testdata/" + name)
		require.NoError(t, err)
		header, err := decodeHeader(encoded)
		require.NoError(t, err)
		sizes = append(sizes, header.ExpandedBytes)
	}
	require.Positive(t, sizes[0])
	require.Equal(t, sizes[1], sizes[0])
}
