package gateway

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHeaderTimeoutClosesTheConnectionWithoutAReply(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	server.Listener = timeoutListener{server.Listener}
	server.Config.ReadHeaderTimeout, server.Config.ConnState = time.Second, recordConnectionState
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

func TestIgnoreDisconnectAppliesToOneRequest(t *testing.T) {
	canceledPaths := make(chan string, 1)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		connection := r.Context().Value(connectionContextKey{}).(*timeoutConnection)
		if r.URL.Path != "/watched" {
			ignoreDisconnect(r)
		}
		_, _ = io.Copy(io.Discard, r.Body)
		for connection.ignoresDisconnect.Load() { // The test times out if net/http stops making the read that is skipped.
			runtime.Gosched()
		}
		switch r.URL.Path {
		case "/ignored":
			return
		case "/closed":
			_ = connection.Close()
		}
		<-r.Context().Done()
		canceledPaths <- r.URL.Path
	}))
	server.Listener = timeoutListener{server.Listener}
	server.Config.ConnContext, server.Config.ConnState = attachConnection, recordConnectionState
	server.Start()
	defer server.Close()
	for _, lastPath := range []string{"/watched", "/closed"} {
		connection, err := net.Dial("tcp", server.Listener.Addr().String())
		require.NoError(t, err)
		sendRequest := func(path string) {
			_, err := io.WriteString(connection, "POST "+path+" HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n\r\nx")
			require.NoError(t, err)
		}
		replies := bufio.NewReader(connection)
		sendRequest("/ignored")
		sendRequest("/ignored") // It is pipelined.
		for range 2 {
			reply, err := http.ReadResponse(replies, nil)
			require.NoError(t, err)
			require.Equal(t, http.StatusOK, reply.StatusCode)
			require.NoError(t, reply.Body.Close())
		}
		sendRequest(lastPath)
		require.NoError(t, connection.Close())
		require.Equal(t, lastPath, <-canceledPaths)
	}
}
