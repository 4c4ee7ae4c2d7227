package gateway

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReplacedGatewayIsNotReadyOnTheAPIPort(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	original := c.newClient(0, "")
	c.waitUntil(func() bool { return original.CheckReady(t.Context()) == nil })
	duplicate := c.startGateway("gateway-0", c.metastore, "")
	c.waitUntil(func() bool { return original.CheckReady(t.Context()) != nil })
	duplicate.stop()
	c.waitUntil(func() bool { return original.CheckReady(t.Context()) == nil })
}

func TestReplacedGatewayAcceptsNoAPIKey(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	original, key := c.gateways[0], c.createTenant("acme", nil)
	duplicate := c.startGateway("gateway-0", c.metastore, "")
	c.waitUntil(func() bool { return original.registration.Load().CheckName() != nil })
	original.ingest(t, key, repeatEvents(1)).requireError(t, http.StatusServiceUnavailable, "not_ready")
	original.send(t, http.MethodGet, "/v1/usage", key, nil).requireError(t, http.StatusServiceUnavailable, "not_ready")
	require.Empty(t, c.listRecords())
	duplicate.stop()
	c.waitUntil(func() bool { return original.ingest(t, key, repeatEvents(1)).status == http.StatusOK })
}
