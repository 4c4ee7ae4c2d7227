package gateway

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHeaderTimeoutClosesTheConnectionWithoutAReply(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	server.Listener = timeoutListener{server.Listener}
	tracker := newConnectionTracker(maxDefaultConnections, func(_, _ time.Duration) bool { return false }, nil)
	server.Config.ReadHeaderTimeout, server.Config.ConnState = time.Second, tracker.trackConnection
	server.Start()
	defer server.Close()
	for _, completeCount := range []int{0, 2} {
		connection, err := net.Dial("tcp", server.Listener.Addr().String())
		require.NoError(t, err)
		replies := bufio.NewReader(connection)
		for range completeCount {
			_, err := io.WriteString(connection, "GET / HTTP/1.1\r\nHost: a\r\n\r\n")
			require.NoError(t, err)
			reply, err := http.ReadResponse(replies, nil)
			require.NoError(t, err)
			require.NoError(t, reply.Body.Close())
		}
		_, err = io.WriteString(connection, "POST /v1/ingest/lo")
		require.NoError(t, err)
		reply, _ := io.ReadAll(replies)
		require.Empty(t, string(reply))
		require.NoError(t, connection.Close())
	}
}
