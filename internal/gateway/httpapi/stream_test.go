package httpapi

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStreamedReplyOverHTTP10EndsCleanlyOnlyIfComplete(t *testing.T) {
	for _, writeErr := range []error{nil, errors.New("injected")} {
		headerReceived := make(chan struct{})
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			StreamReply(r, func() error {
				_, err := io.WriteString(w, "line\n")
				err = errors.Join(err, http.NewResponseController(w).Flush(), writeErr)
				<-headerReceived
				return err
			})
		}))
		server.Config.ConnContext = WithConnection
		server.Start()
		t.Cleanup(server.Close)
		connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", server.Listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		_, err = io.WriteString(connection, "GET / HTTP/1.0\r\n\r\n")
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		close(headerReceived)
		require.NoError(t, err)
		_, err = io.ReadAll(response.Body)
		_ = response.Body.Close()
		require.Equal(t, writeErr != nil, err != nil, "the write returned %v, and the read %v", writeErr, err)
	}
}
