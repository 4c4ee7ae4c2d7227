package gateway

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestConnectionLimitClosesTheOldestIdleConnectionOrElseTheNewOne(t *testing.T) {
	t.Parallel()
	const limit = 3
	c := newTestCluster(t)
	c.config.MaxConnections = limit
	c.startGateways(1)
	gateway, key := c.gateways[0], c.createTenant("a", nil)
	type connection struct {
		io.Writer
		replies *bufio.Reader
	}
	connect := func() connection {
		socket, err := net.Dial("tcp", strings.TrimPrefix(gateway.url, "http://"))
		require.NoError(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		require.NoError(t, socket.SetDeadline(time.Now().Add(readHeaderTimeout)))
		return connection{socket, bufio.NewReader(socket)}
	}
	requireStatus := func(client connection, text string, expected int) {
		_, err := io.WriteString(client, text)
		require.NoError(t, err)
		reply, err := http.ReadResponse(client.replies, nil)
		require.NoError(t, err)
		require.NoError(t, reply.Body.Close())
		require.Equal(t, expected, reply.StatusCode)
	}
	requireClosed := func(client connection) {
		_, err := client.replies.ReadByte()
		require.Error(t, err)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	}
	waitUntilIdle := func(client connection) {
		c.waitUntil(func() bool {
			gateway.connections.mutex.Lock()
			defer gateway.connections.mutex.Unlock()
			newest := gateway.connections.idle.Back()
			return newest != nil && newest.Value.(net.Conn).RemoteAddr().String() == client.Writer.(net.Conn).LocalAddr().String()
		})
	}

	// The connection that created the tenant becomes idle after its reply, and must be the oldest.
	c.waitUntil(func() bool {
		gateway.connections.mutex.Lock()
		defer gateway.connections.mutex.Unlock()
		return gateway.connections.idle.Len() == len(gateway.connections.connections)
	})
	var idle, active []connection
	for index := range limit {
		idle = append(idle, connect())
		requireStatus(idle[index], "GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n", http.StatusOK)
		waitUntilIdle(idle[index])
	}
	for index := range limit {
		active = append(active, connect())
		requireStatus(active[index], "POST /v1/ingest/logs HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\nContent-Length: 7\r\nAuthorization: Bearer "+key+"\r\n\r\n", http.StatusContinue)
		requireClosed(idle[index])
	}
	requireClosed(connect())
	for _, client := range active {
		requireStatus(client, `{"a":1}`, http.StatusOK)
	}
}
