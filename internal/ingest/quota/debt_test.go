package quota

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
