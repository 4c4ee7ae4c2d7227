package quota

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/tenant"
)

func TestReportLowersEveryLedgerButTheGrantor(t *testing.T) {
	quota := NewQuota(tenant.Limits{IngestEventsPerSecond: 1, IngestBurstEvents: 1000}.WithDefaults())
	request := &leaseRequest{Gateway: "owner", Quota: quota, Revision: 1, Cost: NewCost(50, 1000)}
	newProcess := func(id uint64) *ledger {
		state := newLedger(0, request)
		state.ownerID = id
		return state
	}
	owner, successor, restarted := newProcess(1), newProcess(2), newProcess(3)
	owner.grantLease(0, request)
	require.Nil(t, owner.newReport(0, request.Tenant), "the bucket is nearly full")
	request.Cost = NewCost(850, 1000)
	owner.grantLease(0, request)
	successor.grantLease(0, owner.newReport(0, request.Tenant))
	require.Empty(t, successor.rates)

	report := successor.newReport(0, request.Tenant)
	for state, expected := range map[*ledger]float64{owner: 200, restarted: 100} {
		state.grantLease(100*time.Second, report)
		require.InDelta(t, expected, state.bucket.balance[Events], 1e-6)
	}
	require.Nil(t, successor.newReport(800*time.Second, request.Tenant))
}

func TestSavedDebtSurvivesARestartAndIsPaidMeanwhile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "buckets")
	synctest.Test(t, func(t *testing.T) {
		startProcess := func() *Limiter {
			limiter := NewLimiter("gateway", nil, http.NewServeMux(), 1<<20)
			require.NoError(t, limiter.OpenFile(path))
			return limiter
		}
		request := &leaseRequest{
			Tenant: tenant.Ref{ID: "acme", Incarnation: 1}, Gateway: "gateway", Revision: 5,
			Quota: NewQuota(tenant.Limits{IngestEventsPerSecond: 1}.WithDefaults()), Cost: NewCost(1000, 1000),
		}
		require.False(t, startProcess().grantLease(request).Refusal.IsRefused())
		time.Sleep(100 * time.Second)
		require.Equal(t, 900*time.Second, startProcess().grantLease(request).Refusal.Wait)

		request.Quota, request.Revision = NewQuota(tenant.Limits{IngestEventsPerSecond: 1e6}.WithDefaults()), 2
		require.False(t, startProcess().grantLease(request).Refusal.IsRefused(), "the quota of a restored metastore applies")
	})
}

func TestSavedBucketsMatchTheFixtureAndRejectCorruption(t *testing.T) {
	buckets := []savedBucket{{
		Tenant: "acme", Incarnation: 7, Rate: Amount{1, 2, 3, 4}, Burst: Amount{2, 4, 6, 8}, Balance: Amount{-998, 0.5, 6, 8}, DebtID: 9,
		SavedAt: time.Date(2027, 1, 2, 3, 4, 5, 0, time.UTC),
	}}
	content, err := os.ReadFile("testdata/buckets-v1")
	require.NoError(t, err)
	require.Equal(t, content, encodeBuckets(buckets))
	decoded, err := decodeBuckets(content)
	require.NoError(t, err)
	require.Equal(t, buckets, decoded)
	for index := range content {
		_, err := decodeBuckets(content[:index])
		require.Error(t, err)
		content[index] ^= 1
		_, err = decodeBuckets(content)
		require.Error(t, err)
		content[index] ^= 1
	}
}
