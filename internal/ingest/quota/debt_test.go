package quota

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestDebtReportAppliesOnceAndOnlyToItsQuota(t *testing.T) {
	request := &leaseRequest{Quota: NewQuota(tenant.Limits{IngestEventsPerSecond: 1}.WithDefaults()), Revision: 1, Cost: NewCost(1000, 1000)}
	owner, successor := newLedger(0, request), newLedger(0, request)
	require.Nil(t, owner.newDebtReport(0, request.Tenant))
	require.False(t, owner.grantLease(0, request).Refusal.IsRefused())
	report := owner.newDebtReport(0, request.Tenant)
	successor.grantLease(0, report)
	require.Equal(t, 1000*time.Second, successor.grantLease(0, request).Refusal.Wait)

	owner.grantLease(100*time.Second, successor.newDebtReport(0, request.Tenant))
	require.Equal(t, 900*time.Second, owner.grantLease(100*time.Second, request).Refusal.Wait, "a delayed report does not extend the debt")
	require.Nil(t, owner.newDebtReport(1000*time.Second, request.Tenant))

	raised := &leaseRequest{Quota: NewQuota(tenant.Limits{IngestEventsPerSecond: 1000}.WithDefaults()), Revision: 2, Cost: request.Cost}
	owner = newLedger(0, raised)
	owner.grantLease(0, report)
	require.False(t, owner.grantLease(0, raised).Refusal.IsRefused(), "a report of an older quota is ignored")
}

func TestSuccessorDropsOnlyADebtThatTheOwnerHasPaid(t *testing.T) {
	low, high := NewQuota(tenant.Limits{IngestEventsPerSecond: 1}.WithDefaults()), NewQuota(tenant.Limits{IngestEventsPerSecond: 100_000}.WithDefaults())
	for name, testCase := range map[string]struct {
		quotas                   []Quota
		isOwnerRestarted, isPaid bool
	}{
		"unchanged quota":              {quotas: []Quota{low}},
		"raised quota":                 {quotas: []Quota{high}, isPaid: true},
		"raised and restored quota":    {quotas: []Quota{high, low}, isPaid: true},
		"restart with unchanged quota": {quotas: []Quota{low}, isOwnerRestarted: true},
		"restart with raised quota":    {quotas: []Quota{high}, isOwnerRestarted: true, isPaid: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ownerNode, successorNode := nodetest.Start(t, "gateway", "owner"), nodetest.Start(t, "gateway", "successor")
			owner, successor := NewLimiter("owner", ownerNode.RPC, ownerNode.Mux, 1<<20), NewLimiter("successor", successorNode.RPC, successorNode.Mux, 1<<20)
			successor.CallTimeout = time.Minute
			successor.SetPeers([]Peer{{Name: "owner", URL: ownerNode.URL}, {Name: "successor", URL: successorNode.URL}})
			ref := tenant.Ref{ID: "acme", Incarnation: 1}
			getReport := func(limiter *Limiter) *leaseRequest {
				limiter.mutex.Lock()
				defer limiter.mutex.Unlock()
				return limiter.ledgers[ref].newDebtReport(limiter.getNow(), ref)
			}
			owner.grantLease(&leaseRequest{Tenant: ref, Quota: low, Revision: 1, Cost: NewCost(50_000, 1000)})
			successor.grantLease(getReport(owner))
			if testCase.isOwnerRestarted {
				clear(owner.ledgers)
			}
			for index, quota := range testCase.quotas {
				owner.grantLease(&leaseRequest{Tenant: ref, Quota: quota, Revision: int64(2 + index)})
			}

			successor.sendReport(getReport(successor))
			require.Equal(t, testCase.isPaid, getReport(owner) == nil, "owner")
			require.Equal(t, testCase.isPaid, getReport(successor) == nil, "successor")
		})
	}
}
