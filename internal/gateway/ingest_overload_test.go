package gateway

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/gateway/ingestapi"
	"github.com/zorvane/zorvane/internal/platform/overload"
)

func (c *testCluster) fillOverloadQueue(gateway *testGateway, tenantID string) {
	// These requests are decoded, but their appends never end. They fill the limit, and then form a backlog.
	c.waitUntil(func() bool {
		for range 50 {
			go func() {
				request := &overload.Request{Tenant: tenantID, Cost: ingestapi.CreditBytes}
				if gateway.ingestAPI.Overload.Acquire(c.t.Context(), request) == nil {
					gateway.ingestAPI.Overload.ReleaseSlot(request)
				}
			}()
		}
		return gateway.ingestAPI.Overload.CheckTenant(tenantID) != nil
	})
}

func TestTenantWithABacklogIsRefusedAtOnceWhileAnotherIsServed(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	gateway := c.gateways[0]
	heavyKey, quietKey := c.createTenant("heavy", nil), c.createTenant("quiet", nil)

	c.fillOverloadQueue(gateway, "heavy")
	start := time.Now()
	gateway.ingest(t, heavyKey, repeatEvents(1)).requireError(t, http.StatusTooManyRequests, "in_flight_limit_exceeded")
	require.Less(t, time.Since(start), ingestapi.MaxAdmissionWait)
	status, err := c.newClient(0, heavyKey).GetUsage(t.Context())
	require.NoError(t, err)
	require.Positive(t, status.Usage.WaitingRequests)
	require.Positive(t, status.Usage.FairShareBytesPerSecond)
	require.Equal(t, http.StatusOK, gateway.ingest(t, quietKey, repeatEvents(1)).status)
	require.Len(t, c.listRecords(), 1)
}

func TestLoadBalancerRepeatsRefusalsOfOneTenantsIngest(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 4)
	balancer := c.startLoadBalancer()
	heavyKey, quietKey := c.createTenant("heavy", nil), c.createTenant("quiet", nil)
	c.waitUntil(func() bool {
		for _, gateway := range c.gateways {
			c.fillOverloadQueue(gateway, "heavy")
		}
		reply := balancer.ingest(t, heavyKey, repeatEvents(1))
		if !strings.Contains(reply.body, "the tenant sends more") { // A gateway's own message names the tenant.
			return false
		}
		reply.requireError(t, http.StatusTooManyRequests, "in_flight_limit_exceeded")
		require.Regexp(t, "^[1-5]$", reply.header.Get("Retry-After"))
		return true
	})
	require.Equal(t, http.StatusOK, balancer.ingest(t, quietKey, repeatEvents(1)).status)
	_, err := client.New(client.Config{URLs: []string{balancer.url}, Token: heavyKey, MaxAttempts: 1}).GetUsage(t.Context())
	require.NoError(t, err)
}
