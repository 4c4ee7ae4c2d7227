package upload

import (
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/cli/eventreader"
)

func TestNoChunkFollowsADiscardedOne(t *testing.T) {
	t.Parallel()
	const line, lineCount = "line\n", 100
	g := startFakeGateway(t)
	uploader, err := New(g.client, g.config)
	require.NoError(t, err)
	r := uploader.newRun(t.Context(), Input{}, &checkpoint{})
	r.text = newPrefixReader(strings.NewReader(strings.Repeat(line, lineCount)), prefix{})
	_, err = io.Copy(io.Discard, r.text)
	require.NoError(t, err)
	flushLine := func(index int) {
		r.addEvent(eventreader.Event{Data: []byte("line"), IsText: true, Start: int64(index * len(line)), End: int64((index + 1) * len(line))})
		r.flushChunk()
	}
	r.chunks = make(chan *chunk, 1) // The test takes the place of sendChunks.
	flushLine(0)
	r.cancel(errors.New("the request was refused"))
	flushLine(1) // The channel is full, so this chunk is discarded.
	require.EqualValues(t, len(line), (<-r.chunks).sent.Length)

	for index := 2; index < lineCount; index++ {
		flushLine(index)
		require.Empty(t, r.chunks, "the prefix of chunk %d covers the discarded one", index)
	}
	require.EqualValues(t, lineCount-1, uploader.UnacknowledgedEvents.Load())
}
