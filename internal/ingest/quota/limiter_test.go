package quota

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestSuccessorOwnsTheBucketOfAnUnreachableOwner(t *testing.T) {
	stopped, running := nodetest.Start(t, "gateway", "stopped"), nodetest.Start(t, "gateway", "running")
	stopped.Close()
	limiter := NewLimiter("running", running.RPC, running.Mux, 1<<20)
	limiter.SetPeers([]Peer{{Name: "stopped", URL: stopped.URL}, {Name: "running", URL: running.URL}})
	limits := tenant.Limits{IngestEventsPerSecond: 1}.WithDefaults()
	for index := range 20 {
		account := limiter.NewAccount(tenant.Ref{ID: fmt.Sprint("t", index), Incarnation: uint64(index + 1)})
		account.Check(&limits, 1)
		require.False(t, account.Charge(NewCost(1000, 1000)).IsRefused())
		require.True(t, account.Charge(NewCost(1000, 1000)).IsRefused())
	}
	require.Zero(t, limiter.CountFallbacks())
}

func TestLimiterLeasesFromOwnerAndContinuesWithoutIt(t *testing.T) {
	ownerNode, otherNode := nodetest.Start(t, "gateway", "owner"), nodetest.Start(t, "gateway", "other")
	owner := NewLimiter("owner", ownerNode.RPC, ownerNode.Mux, 1<<20)
	other := NewLimiter("other", otherNode.RPC, otherNode.Mux, 1<<20)
	other.CallTimeout = time.Minute
	peers := []Peer{{Name: "owner", URL: ownerNode.URL}}
	owner.SetPeers(peers)
	other.SetPeers(peers)

	limits, tenantCount := tenant.Limits{IngestEventsPerSecond: 1}.WithDefaults(), 0
	// exhaustOnOwner puts a new tenant into debt on the owner, and returns its decision on the other gateway.
	exhaustOnOwner := func() Refusal {
		tenantCount++
		ref := tenant.Ref{ID: fmt.Sprint("t", tenantCount), Incarnation: uint64(tenantCount)}
		require.True(t, owner.IsOwner(ref))
		require.False(t, other.IsOwner(ref))
		charge := func(limiter *Limiter) Refusal {
			account := limiter.NewAccount(ref)
			require.False(t, account.Check(&limits, 1).IsRefused())
			return account.Charge(NewCost(1000, 1000))
		}
		require.False(t, charge(owner).IsRefused())
		return charge(other)
	}
	// An owner that was marked unreachable is used again after a probe.
	other.membership.Load().peers[0].probeAt.Store(1)
	require.Eventually(t, func() bool { return exhaustOnOwner().IsRefused() }, 30*time.Second, 10*time.Millisecond)
	require.Len(t, owner.ListClusterRates(), tenantCount)

	ownerNode.Close()
	fallbackCount := other.CountFallbacks()
	require.False(t, exhaustOnOwner().IsRefused())
	require.Equal(t, fallbackCount+1, other.CountFallbacks())
}
