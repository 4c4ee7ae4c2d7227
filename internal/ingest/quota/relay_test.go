package quota

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestGatewaysWithoutADirectRouteShareOneBucket(t *testing.T) {
	ownerNode, otherNode, relay := nodetest.Start(t, "gateway", "owner"), nodetest.Start(t, "gateway", "other"), nodetest.Start(t, "queue", "relay")
	ServeRelay(relay.RPC, relay.Mux)
	owner, other := NewLimiter("owner", ownerNode.RPC, ownerNode.Mux, 1<<20), NewLimiter("other", otherNode.RPC, otherNode.Mux, 1<<20)
	other.CallTimeout = time.Minute
	other.SetPeers([]Peer{{Name: "owner", URL: ownerNode.URL}})
	other.SetRelays([]string{relay.URL})
	// The last direct call has failed, and no probe restores the route during the test.
	ownerPeer := other.membership.Load().peers[0]
	ownerPeer.probeAt.Store(int64(time.Hour))
	require.Eventually(t, func() bool {
		other.probeRelay(ownerPeer)
		return other.checkReachable(ownerPeer)
	}, 30*time.Second, 10*time.Millisecond)

	limits := tenant.Limits{IngestEventsPerSecond: 1}.WithDefaults()
	isRefused := func(limiter *Limiter, incarnation uint64) bool {
		account := limiter.NewAccount(tenant.Ref{ID: fmt.Sprint("t", incarnation), Incarnation: incarnation})
		account.Check(&limits, 1)
		return account.Charge(NewCost(1000, 1000)).IsRefused()
	}
	require.False(t, isRefused(owner, 1))
	require.True(t, isRefused(other, 1))
	require.False(t, isRefused(other, 2))
	require.True(t, isRefused(owner, 2))
	require.Zero(t, other.CountFallbacks())

	ownerNode.Close()
	require.False(t, isRefused(other, 3), "a dead owner must not throttle a tenant under its quota")
	require.False(t, other.checkReachable(ownerPeer))
}
