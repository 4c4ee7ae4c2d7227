package gateway

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLoadBalancerRefusesExportsOverHTTP10(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	c.gateways = slices.Repeat(c.gateways, 4)
	address := strings.TrimPrefix(c.startLoadBalancer().url, "http://")
	for requestLine, expectedStatus := range map[string]int{
		"POST /v1/export HTTP/1.0": http.StatusHTTPVersionNotSupported,
		"POST /v1/export HTTP/1.1": http.StatusUnauthorized,
		"POST /v1/query HTTP/1.0":  http.StatusUnauthorized,
	} {
		connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
		require.NoError(t, err)
		_, err = fmt.Fprintf(connection, "%s\r\nHost: zorvane\r\nContent-Length: 0\r\n\r\n", requestLine)
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		require.Equal(t, expectedStatus, response.StatusCode, requestLine)
		require.NoError(t, response.Body.Close())
		require.NoError(t, connection.Close())
	}
}
