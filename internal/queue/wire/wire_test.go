package wire_test

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/wire"
)

func TestReaderSplitsFramesAtAnyReadSize(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var requests []wire.Request
	var stream []byte
	for id := range uint64(100) {
		payload := bytes.Repeat([]byte{byte(id)}, random.IntN(1<<random.IntN(16)))
		requests = append(requests, wire.Request{ID: id, Tenant: random.Uint64(), Payload: payload, Checksum: crc32c.Checksum(payload)})
		stream = requests[id].AppendFrame(stream)
	}
	for _, wrap := range []func(io.Reader) io.Reader{iotest.OneByteReader, iotest.HalfReader, iotest.DataErrReader} {
		reader := wire.NewReader(wrap(bytes.NewReader(stream)))
		for _, expected := range requests {
			body, err := reader.ReadFrame()
			require.NoError(t, err)
			actual, err := wire.DecodeRequest(body)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
		_, err := reader.ReadFrame()
		require.ErrorIs(t, err, io.EOF)
	}
}

func TestTruncatedReplyIsMalformed(t *testing.T) {
	expected := wire.Reply{ID: 7, Status: queue.Status{Sealed: true, SealPayload: []byte("next")}, RecordSizes: []uint32{1, 1 << 20}}
	body := expected.AppendFrame(nil)[4:]
	actual, err := wire.DecodeReply(body)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	for size := range len(body) {
		_, err := wire.DecodeReply(body[:size])
		require.ErrorIs(t, err, wire.ErrMalformed, "size %d", size)
	}
}
