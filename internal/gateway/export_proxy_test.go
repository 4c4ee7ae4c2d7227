package gateway

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExportOverHTTP10IsRefusedBehindTheLoadBalancer(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	c.gateways = slices.Repeat(c.gateways, 4)
	address, key := strings.TrimPrefix(c.startLoadBalancer().url, "http://"), c.createTenant("acme", nil)
	// The invalid table ends a request that has passed the check of its protocol.
	const body = `{"table": "none"}`
	for protocol, expectedText := range map[string]string{"HTTP/1.0": "allow_http_1_0", "HTTP/1.1": "table"} {
		connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
		require.NoError(t, err)
		_, err = fmt.Fprintf(connection, "POST /v1/export %s\r\nHost: zorvane\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", protocol, key, len(body), body)
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		reply, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Equal(t, http.StatusBadRequest, response.StatusCode, protocol)
		require.Contains(t, string(reply), expectedText, protocol)
		require.NoError(t, response.Body.Close())
		require.NoError(t, connection.Close())
	}
}

func TestExportIsRefusedIfViaNamesHTTP10(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	key := c.createTenant("acme", nil)
	for via, expectedText := range map[string]string{"1.0 squid": "allow_http_1_0", "2 edge, HTTP/1.0 nginx": "allow_http_1_0", "1.1 proxy (Name/1.0 beta)": "table"} {
		refused := c.gateways[0].send(t, http.MethodPost, "/v1/export", key, []byte(`{"table": "none"}`), "Via", via)
		require.Equal(t, http.StatusBadRequest, refused.status, via)
		require.Contains(t, refused.body, expectedText, via)
	}
}
