package httpapi

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/test/knownbugs"
)

// The proxy forwards the request as HTTP/1.1, and adds no Via header.
func TestKnownBugProxyEndsAFailedReplyCleanlyOverHTTP10(t *testing.T) {
	headerReceived := make(chan struct{})
	gateway := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		StreamReply(r, func() error {
			_, err := io.WriteString(w, "{")
			err = errors.Join(err, http.NewResponseController(w).Flush(), errors.New("injected"))
			<-headerReceived
			return err
		})
	}))
	gateway.Config.ConnContext = WithConnection
	gateway.Start()
	t.Cleanup(gateway.Close)
	proxy := httptest.NewServer(httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: gateway.Listener.Addr().String()}))
	t.Cleanup(proxy.Close)
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", proxy.Listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	version := "HTTP/1.0"
	if knownbugs.IsControl() {
		version = "HTTP/1.1"
	}
	_, err = io.WriteString(connection, "GET / "+version+"\r\nHost: zorvane\r\n\r\n")
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	close(headerReceived)
	require.NoError(t, err)
	_, err = io.ReadAll(response.Body)
	_ = response.Body.Close()
	knownbugs.ReportResult(t, err == nil, "reading the failed reply returned %v", err)
}
