package rpc

import (
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type countingSocket struct {
	net.Conn
	writeCount atomic.Int64
}

func (s *countingSocket) Write(data []byte) (int, error) {
	s.writeCount.Add(1)
	return s.Conn.Write(data)
}

type singleListener struct {
	net.Listener
	socket net.Conn
}

func (l singleListener) Accept() (net.Conn, error) { return l.socket, nil }

// connectTLSPair connects over a pipe, on which one read returns at most the bytes of one write.
func connectTLSPair(t *testing.T) (client, server net.Conn, clientSocket *countingSocket) {
	credentials, err := NewCredentials("a secret of sufficient length")
	require.NoError(t, err)
	clientEnd, serverEnd := net.Pipe()
	clientSocket = &countingSocket{Conn: clientEnd}
	config := credentials.ServerTLSConfig()
	config.SessionTicketsDisabled = true // A pipe has no buffer for a ticket that the client does not read.
	server, err = NewTLSListener(singleListener{socket: serverEnd}, config).Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = clientEnd.Close() })
	return newTLSClient(clientSocket, credentials.ClientTLSConfig()), enableTLSBatching(server), clientSocket
}

func TestTLSBatchTakesOneWriteAndOneRead(t *testing.T) {
	client, server, socket := connectTLSPair(t)
	buffer := make([]byte, 2*tlsBatchSize)
	for _, size := range []int{1, tlsBatchSize, 3 * maxRecordSize} {
		socket.writeCount.Store(0)
		writeErr := make(chan error)
		go func() {
			_, err := client.Write(make([]byte, size))
			writeErr <- err
		}()
		count, err := server.Read(buffer)
		require.NoError(t, err)
		require.Equal(t, size, count)
		require.NoError(t, <-writeErr)
		if size > 1 { // The first write includes the handshake.
			require.EqualValues(t, 1, socket.writeCount.Load())
		}
	}
	require.NoError(t, client.SetWriteDeadline(time.Now().Add(10*time.Millisecond)))
	_, err := client.Write(buffer)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	_, err = server.Read(buffer)
	require.ErrorIs(t, err, io.EOF)
}

func TestTLSConnectionKeepsBytesForAnyReadAndWriteSizes(t *testing.T) {
	client, server, _ := connectTLSPair(t)
	expected := make([]byte, 8<<20)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(expected)
	drawSize := func(random *rand.Rand) int { return 1 + random.IntN(1<<random.IntN(20)) }
	go func() {
		defer client.Close()
		for rest, random := expected, rand.New(rand.NewPCG(1, 2)); len(rest) > 0; {
			count, err := client.Write(rest[:min(drawSize(random), len(rest))])
			if rest = rest[count:]; !assert.NoError(t, err) {
				return
			}
		}
	}()
	var actual []byte
	var err error
	for buffer, random := make([]byte, 1<<20), rand.New(rand.NewPCG(3, 4)); err == nil; {
		var count int
		count, err = server.Read(buffer[:drawSize(random)])
		actual = append(actual, buffer[:count]...)
	}
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, expected, actual)
}
