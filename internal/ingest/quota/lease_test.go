package quota

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestRestoredQuotaReplacesOneThatOnlyAnotherGatewaySaw(t *testing.T) {
	ownerNode, otherNode := nodetest.Start(t, "gateway", "owner"), nodetest.Start(t, "gateway", "other")
	owner, other := NewLimiter("owner", ownerNode.RPC, ownerNode.Mux, 1<<20), NewLimiter("other", otherNode.RPC, otherNode.Mux, 1<<20)
	for _, limiter := range []*Limiter{owner, other} {
		limiter.CallTimeout = time.Minute
		limiter.SetPeers([]Peer{{Name: "owner", URL: ownerNode.URL}})
	}
	ref := tenant.Ref{ID: "acme", Incarnation: 1}
	original, temporary := tenant.Limits{IngestEventsPerSecond: 1}.WithDefaults(), tenant.DefaultLimits()
	ownerAccount, otherAccount := owner.NewAccount(ref), other.NewAccount(ref)

	otherAccount.Check(&original, 1)
	ownerAccount.Check(&temporary, 2)
	require.False(t, ownerAccount.Charge(NewCost(1, 1)).IsRefused())

	otherAccount.Check(&original, 3)
	otherAccount.Charge(NewCost(1000, 1000)) // A full bucket admits one request of any size.
	require.True(t, otherAccount.Charge(NewCost(1000, 1000)).IsRefused())
}

func TestRestartedOwnerKeepsAPartlyUsedBurst(t *testing.T) {
	gatewayNode := nodetest.Start(t, "gateway", "other")
	gateway := NewLimiter("other", gatewayNode.RPC, gatewayNode.Mux, 1<<20)
	gateway.CallTimeout = time.Minute
	account := gateway.NewAccount(tenant.Ref{ID: "acme", Incarnation: 1})
	limits := tenant.Limits{IngestEventsPerSecond: 1, IngestBurstEvents: 100_000}.WithDefaults()
	account.Check(&limits, 1)
	isRefusedAfterRestart := func(eventCount int) bool {
		ownerNode := nodetest.Start(t, "gateway", "owner")
		NewLimiter("owner", ownerNode.RPC, ownerNode.Mux, 1<<20)
		gateway.SetPeers([]Peer{{Name: "owner", URL: ownerNode.URL}})
		return account.Charge(NewCost(eventCount, 1)).IsRefused()
	}
	require.False(t, isRefusedAfterRestart(60_000))
	require.False(t, isRefusedAfterRestart(30_000))
	require.True(t, isRefusedAfterRestart(30_000))
}
