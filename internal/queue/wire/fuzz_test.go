package wire_test

import (
	"bytes"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/wire"
)

// requireRoundTrip requires that a body which decodes gives the same message after it is encoded again.
func requireRoundTrip[Message any](t *testing.T, body []byte, decode func([]byte) (Message, error), appendFrame func(*Message, []byte) []byte) {
	expected, err := decode(body)
	if err != nil {
		require.ErrorIs(t, err, wire.ErrMalformed)
		return
	}
	actual, err := decode(appendFrame(&expected, nil)[4:])
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func FuzzDecodeStream(f *testing.F) {
	payload := []byte("record")
	request := wire.Request{ID: 1, Operation: wire.OperationAppend, Partition: 2, Tenant: 1 << 60, Payload: payload, Checksum: crc32c.Checksum(payload)}
	reply := wire.Reply{ID: 1, Status: queue.Status{Sealed: true, SealPayload: payload}, LogGeneration: 9, RecordSizes: []uint32{1, 1 << 20}}
	relay := wire.RelayRequest{Target: "queue-1", Stream: wire.StreamReads}
	f.Add(request.AppendFrame(nil))
	f.Add(reply.AppendFrame(nil))
	f.Add(request.AppendFrame(relay.AppendFrame(nil)))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, stream []byte) {
		reader := wire.NewReader(iotest.HalfReader(bytes.NewReader(stream)))
		for body, err := reader.ReadFrame(); err == nil; body, err = reader.ReadFrame() {
			require.Equal(t, stream[4:][:len(body)], body)
			stream = stream[4+len(body):]
			requireRoundTrip(t, body, wire.DecodeRequest, (*wire.Request).AppendFrame)
			requireRoundTrip(t, body, wire.DecodeReply, (*wire.Reply).AppendFrame)
			requireRoundTrip(t, body, wire.DecodeRelayRequest, (*wire.RelayRequest).AppendFrame)
		}
	})
}
