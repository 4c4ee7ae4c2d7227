package gateway

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/tenant"
)

func TestUploadIsRefusedAfterItsKeyIsRevoked(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	c.createTenant("acme", nil)
	gateway, events := c.gateways[0], repeatEvents(1)
	key, err := c.newClient(0, testAdminToken).CreateKey(t.Context(), "acme", tenant.ScopeIngest)
	require.NoError(t, err)
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", strings.TrimPrefix(gateway.url, "http://"))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	reader := bufio.NewReader(connection)
	requireStatus := func(expected int, data []byte) {
		t.Helper()
		_, err := connection.Write(data)
		require.NoError(t, err)
		response, err := http.ReadResponse(reader, nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expected, response.StatusCode)
	}

	// The gateway asks for the body only after it has accepted the key.
	requireStatus(http.StatusContinue, fmt.Appendf(nil,
		"POST /v1/ingest/logs HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n", key.Secret, len(events)))
	require.Equal(t, http.StatusOK, gateway.send(t, http.MethodDelete, "/admin/v1/tenants/acme/keys/"+key.ID, testAdminToken, nil).status)
	requireStatus(http.StatusUnauthorized, events)
	require.Empty(t, c.listRecords())
}

func TestShortAdminTokenNeedsALoopbackAddress(t *testing.T) {
	isRefused := func(address string, tokenLength int) bool {
		config := Config{APIListen: address, AdminToken: strings.Repeat("x", tokenLength)}
		return strings.Contains(fmt.Sprint(config.Validate()), "--admin-token")
	}
	for address, isLoopback := range map[string]bool{"127.0.0.1:8420": true, "[::1]:8420": true, ":8420": false, "0.0.0.0:8420": false, "192.0.2.1:8420": false} {
		require.True(t, isRefused(address, 0), address)
		require.Equal(t, !isLoopback, isRefused(address, 15), address)
		require.False(t, isRefused(address, 16), address)
	}
}

func TestPlaintextBeyondLoopbackNeedsConsent(t *testing.T) {
	isRefused := func(config Config) bool {
		config.AdminToken = strings.Repeat("x", 16)
		return strings.Contains(fmt.Sprint(config.Validate()), "--api-allow-plaintext")
	}
	require.False(t, isRefused(Config{APIListen: "127.0.0.1:8420", PostgresListen: "[::1]:5432"}))
	for _, config := range []Config{{APIListen: ":8420"}, {APIListen: "127.0.0.1:8420", PostgresListen: "0.0.0.0:5432"}} {
		withConsent, withTLS := config, config
		withConsent.AllowsPlaintext, withTLS.TLSCertFile = true, "api.crt"
		require.Equal(t, []bool{true, false, false}, []bool{isRefused(config), isRefused(withConsent), isRefused(withTLS)}, config)
	}
}
