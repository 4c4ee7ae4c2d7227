package claimshare

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	testCapacity    = 1_000_000
	testTenantCount = 100
	// maxEventIDCount is the share of a tenant that is alone.
	maxEventIDCount = testCapacity * 0.54 * 0.6005
	requestKeyCount = 100
)

// testLog stands for the charges in the claim log.
type testLog struct {
	isLogged map[dedupclient.Claim]bool
	totals   map[uint64]dedupclient.ClaimCounts
}

func newTestLog() *testLog {
	return &testLog{isLogged: map[dedupclient.Claim]bool{}, totals: map[uint64]dedupclient.ClaimCounts{}}
}

func (l *testLog) appendCharges(claims []dedupclient.Claim) {
	for _, claim := range claims {
		if charge, _ := dedupclient.DecodeCharge(&claim); !l.isLogged[claim] {
			counts := l.totals[charge.Incarnation]
			counts[charge.Kind] += int64(charge.ClaimCount)
			l.totals[charge.Incarnation], l.isLogged[claim] = counts, true
		}
	}
}

type testGateway struct {
	Ledger
	accounts [testTenantCount]Account
}

func newUnsyncedGateway(gatewayCount int) *testGateway {
	g := &testGateway{}
	g.setCounts(testTenantCount, gatewayCount)
	g.applyMeasurement(testCapacity, 0)
	return g
}

func newTestGateway(gatewayCount int) *testGateway {
	g := newUnsyncedGateway(gatewayCount)
	g.syncWith(newTestLog())
	return g
}

func (g *testGateway) syncWith(log *testLog) {
	log.appendCharges(g.prepareBatch())
	g.applyTotals(maps.Clone(log.totals))
}

func (g *testGateway) reserveClaims(incarnation uint64, kind dedupclient.ClaimKind) (Reservation, bool) {
	reservation := g.NewReservation(&tenant.Tenant{Incarnation: incarnation, Limits: tenant.DefaultLimits()}, &g.accounts[incarnation])
	return reservation, reservation.Add(kind, requestKeyCount)
}

// fillShare charges claims until the gateway refuses them, and returns their number.
func (g *testGateway) fillShare(incarnation uint64, kind dedupclient.ClaimKind) (claimCount int) {
	for ; ; claimCount += requestKeyCount {
		reservation, isAdmitted := g.reserveClaims(incarnation, kind)
		if !isAdmitted {
			return claimCount
		}
		reservation.Charge()
		reservation.Release()
	}
}

func TestNoKindOfClaimTakesTheSpaceOfAnotherTenant(t *testing.T) {
	t.Parallel()
	for heavyKind := range dedupclient.KindCount {
		for kind := range dedupclient.KindCount {
			g := newTestGateway(1)
			heavyCount := g.fillShare(0, heavyKind)
			require.InEpsilon(t, 0.6*capacityFractions[heavyKind]*testCapacity, heavyCount, 0.01)
			require.Greater(t, g.fillShare(1, kind), testCapacity/40, "kind %d beside kind %d", kind, heavyKind)
		}
	}
}

func TestDefaultQuotaOfEventIDsFitsTheDefaultBudget(t *testing.T) {
	t.Parallel()
	// The default --max-claims-bytes, and the longest time for which a healthy cluster keeps a claim with the default window.
	const budgetBytes, claimLifetimeSeconds = 32 << 30, 65 * 60
	owner := &tenant.Tenant{Limits: tenant.DefaultLimits()}
	var ledger Ledger
	ledger.setCounts(4000, 1)
	ledger.applyMeasurement(budgetBytes/dedupclient.ClaimSize, 0)
	ledger.applyTotals(nil)
	reservation := ledger.NewReservation(owner, &Account{})
	require.True(t, reservation.Add(dedupclient.KindEventID, int(owner.Limits.IngestEventIDsPerSecond)*claimLifetimeSeconds))
}

func TestEventKeysOfAllTenantsLeaveSpaceForRequests(t *testing.T) {
	t.Parallel()
	g, keyCount := newTestGateway(1), 0
	for incarnation := range uint64(testTenantCount) {
		for _, kind := range []dedupclient.ClaimKind{dedupclient.KindContentKey, dedupclient.KindEventID} {
			addedCount := g.fillShare(incarnation, kind)
			require.Positive(t, addedCount)
			keyCount += addedCount
		}
	}
	require.LessOrEqual(t, keyCount, testCapacity*3/4)
	for incarnation := range uint64(testTenantCount) {
		require.Positive(t, g.fillShare(incarnation, dedupclient.KindRequest))
	}
}

func TestNewGatewayCountsTheChargesOfOthersUntilTheyExpire(t *testing.T) {
	t.Parallel()
	log, first, second := newTestLog(), newTestGateway(2), newTestGateway(2)
	claimCount := first.fillShare(0, dedupclient.KindEventID)
	log.appendCharges(first.prepareBatch())
	first.applyFailure() // The reply is lost.
	first.syncWith(log)
	require.EqualValues(t, claimCount, log.totals[0][dedupclient.KindEventID])
	second.syncWith(log)
	require.Zero(t, first.fillShare(0, dedupclient.KindEventID)+second.fillShare(0, dedupclient.KindEventID))

	clear(log.totals)
	first.syncWith(log)
	require.Equal(t, claimCount, first.fillShare(0, dedupclient.KindEventID))
}

func TestGatewaysWithoutDeduplicatorsAdmitOneShareTogether(t *testing.T) {
	t.Parallel()
	const gatewayCount = 4
	g := newTestGateway(gatewayCount)
	g.applyFailure()
	require.InEpsilon(t, maxEventIDCount/gatewayCount, g.fillShare(0, dedupclient.KindEventID), 0.01)

	restarted := newUnsyncedGateway(gatewayCount)
	require.InEpsilon(t, maxEventIDCount/gatewayCount/unknownTotalsFactor, restarted.fillShare(0, dedupclient.KindEventID), 0.01)
}

func TestClaimsCountWhileReservedAndNotAfterAFailedAppend(t *testing.T) {
	t.Parallel()
	g := newTestGateway(1)
	var reservations []Reservation
	for reservation, isAdmitted := g.reserveClaims(0, dedupclient.KindEventID); isAdmitted; reservation, isAdmitted = g.reserveClaims(0, dedupclient.KindEventID) {
		reservations = append(reservations, reservation)
	}
	require.InEpsilon(t, maxEventIDCount, len(reservations)*requestKeyCount, 0.01)
	for _, reservation := range reservations {
		reservation.Release()
	}
	require.Empty(t, g.prepareBatch())
	require.InEpsilon(t, maxEventIDCount, g.fillShare(0, dedupclient.KindEventID), 0.01)
}

func TestStoredClaimsWithoutChargesLowerTheSharesButAFullDiskDoesNot(t *testing.T) {
	t.Parallel()
	g := newTestGateway(1)
	g.applyMeasurement(testCapacity, 100)
	require.InEpsilon(t, maxEventIDCount, g.fillShare(0, dedupclient.KindEventID), 0.01)

	g = newTestGateway(1)
	g.applyMeasurement(testCapacity, 80)
	require.Equal(t, testCapacity/4/testTenantCount, g.fillShare(0, dedupclient.KindEventID))
}

type fixedViews struct{ view *clusterview.View }

func (v fixedViews) GetView() *clusterview.View { return v.view }

func TestUnansweredChargesDoNotAccumulateDuringAnUpgrade(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		clusterVersion int
		usedPercent    int64
		isRenewed      bool
	}{{release.ClusterVersion3 - 1, 10, true}, {release.ClusterVersion3 - 1, 60, false}, {release.ClusterVersion3, 10, false}} {
		g := newUnsyncedGateway(1)
		g.applyMeasurement(testCapacity, test.usedPercent)
		syncer := Syncer{Ledger: &g.Ledger, Views: fixedViews{clusterview.NewView(clusterview.ViewContents{ClusterVersion: test.clusterVersion})}}
		syncer.sendCharges(t.Context())
		require.Positive(t, g.fillShare(0, dedupclient.KindEventID))
		syncer.sendCharges(t.Context())
		require.Equal(t, test.isRenewed, g.fillShare(0, dedupclient.KindEventID) > 0, "%+v", test)
	}
}

func TestCapacityIsThatOfTheNodeWithTheMostPartitions(t *testing.T) {
	t.Parallel()
	partitions := []clusterview.Partition{{Members: [3]string{"a", "b", "c"}}, {Members: [3]string{"d", "e", "f"}}}
	require.EqualValues(t, 2000, computeCapacity(partitions, 1000*dedupclient.ClaimSize))
	require.EqualValues(t, 1500, computeCapacity(append(partitions, clusterview.Partition{Members: [3]string{"a", "g", "h"}}), 1000*dedupclient.ClaimSize))
}
