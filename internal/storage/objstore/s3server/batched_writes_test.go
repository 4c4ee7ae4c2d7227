package s3server

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/rpc"
)

// countingListener accepts itself as its only connection.
type countingListener struct {
	net.Conn
	writeCount int
}

func (l *countingListener) Accept() (net.Conn, error) { return l, nil }
func (l *countingListener) Addr() net.Addr            { return l.LocalAddr() }

func (l *countingListener) Write(data []byte) (int, error) {
	l.writeCount++
	return l.Conn.Write(data)
}

func TestBodyTakesOneWriteForEachPiece(t *testing.T) {
	credentials, err := rpc.NewCredentials(rand.Text())
	require.NoError(t, err)
	serverEnd, clientEnd := net.Pipe()
	defer clientEnd.Close()
	listener, expected := &countingListener{Conn: serverEnd}, make([]byte, 3*sendSize+1)
	rand.Read(expected)
	conn, err := batchingListener{listener, credentials.ServerTLSConfig()}.Accept()
	require.NoError(t, err)
	go func() {
		defer conn.Close()
		_, err := conn.Write(expected[:1]) // This includes the handshake.
		assert.NoError(t, err)
		listener.writeCount = 0
		_, err = io.Copy(conn, batchedBody{io.NopCloser(bytes.NewReader(expected[1:]))})
		assert.NoError(t, err)
		assert.Equal(t, 3, listener.writeCount)
	}()
	actual, err := io.ReadAll(tls.Client(clientEnd, credentials.ClientTLSConfig()))
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}
