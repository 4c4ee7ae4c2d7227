package client

import (
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/wire"
)

func TestPayloadTransferTimesOutOnlyWithoutProgress(t *testing.T) {
	for _, chunkInterval := range []time.Duration{time.Second, 2 * payloadIdleTimeout} {
		synctest.Test(t, func(t *testing.T) {
			payload := make([]byte, 400_000)
			server, client := net.Pipe()
			result := make(chan error, 1)
			go func() {
				stream := &readStream{socket: client, reader: wire.NewReader(client)}
				reply := wire.Reply{RecordSizes: []uint32{uint32(len(payload))}, Next: queue.Position{}.MixLogGeneration(0).Advance(payload)}
				_, err := stream.readPayloads(queue.Position{}, &reply, func(size int) []byte { return make([]byte, size) })
				result <- err
				_ = client.Close()
			}()
			for chunk := range slices.Chunk(payload, 20_000) {
				time.Sleep(chunkInterval)
				_, _ = server.Write(chunk)
			}
			require.Equal(t, chunkInterval < payloadIdleTimeout, <-result == nil)
		})
	}
}
