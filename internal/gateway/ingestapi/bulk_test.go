package ingestapi

import (
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/ingest/placement"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/node"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestRateSwitchHasHysteresis(t *testing.T) {
	var r rateSwitch
	now := time.Duration(0)
	sendRequests := func(secondCount, bytesPerSecond int) (bulkCount int) {
		for range secondCount {
			if now += time.Second; r.addRequest(now, bytesPerSecond, 1000) {
				bulkCount++
			}
		}
		return bulkCount
	}
	require.Zero(t, sendRequests(1000, 999))
	require.InDelta(t, 70, sendRequests(100, 2000), 1)
	require.Equal(t, 100, sendRequests(100, 900))
	now += bulkExitTime
	require.Zero(t, sendRequests(1, 1<<20))
}

func TestPathFollowsFlagZonesLimitAndOwnRate(t *testing.T) {
	for _, c := range []struct {
		flag, queueZone, storeZone string
		path                       tenant.IngestPath
		requestBytes               int
		isBulk                     bool
	}{
		{"auto", "b", "", tenant.IngestPathAuto, 1 << 20, true},
		{"auto", "b", "", tenant.IngestPathAuto, 1 << 10, false},
		{"auto", "b", "", tenant.IngestPathInline, 1 << 20, false},
		{"auto", "a", "", tenant.IngestPathAuto, 1 << 20, false},
		{"auto", "b", "a", tenant.IngestPathAuto, 1 << 20, false},
		{"auto", "a", "a", tenant.IngestPathBulk, 1, true},
		{"on", "a", "a", tenant.IngestPathAuto, 1 << 20, true},
	} {
		store, backends := objstoretest.NewStore(1)
		backends[0].SetZone(c.storeZone)
		a := &API{Dependencies: Dependencies{Objects: store}, config: Config{BulkConfig: BulkConfig{BulkPath: c.flag, BulkRateKiB: 16}}}
		a.bulk.uploader = payload.NewUploader(store)
		a.checkObjectStore(t.Context())
		a.bulk.applyView(clusterview.NewView(clusterview.ViewContents{Nodes: []clusterview.Node{{Role: queue.Role, Zone: "a"}, {Role: queue.Role, Zone: c.queueZone}}}))
		request := &ingestRequest{
			tenantSettings: &tenantSettings{owner: &tenant.Tenant{Limits: tenant.Limits{IngestPath: c.path}}},
			state:          &tenantState{}, ingestOutcome: ingestOutcome{decodedBytes: c.requestBytes}, clusterVersion: release.ClusterVersion3,
		}
		a.isBulk(request, c.requestBytes)
		require.Equal(t, c.isBulk, a.isBulk(request, c.requestBytes), "%+v", c)
		request.clusterVersion--
		require.False(t, a.isBulk(request, c.requestBytes), "%+v during an upgrade", c)
	}
}

func newZonedAPI() *API {
	store, _ := objstoretest.NewStore(1)
	a := &API{
		Dependencies: Dependencies{Objects: store}, node: &node.Node{Metrics: prometheus.NewRegistry()},
		config: Config{BulkConfig: BulkConfig{BulkPath: "auto", BulkRateKiB: 16, BulkBreakEvenKiB: 2048}},
	}
	a.initializeBulkPath()
	a.bulk.isQueueZoned.Store(true)
	return a
}

// sendForTwoMinutes reports for each tenant whether its last request takes the bulk path.
func sendForTwoMinutes(a *API, kibPerSecond ...int) (areBulk []bool) {
	states, settings := make([]tenantState, len(kibPerSecond)), &tenantSettings{owner: &tenant.Tenant{Limits: tenant.Limits{IngestPath: tenant.IngestPathAuto}}}
	for now := time.Second; now <= 2*time.Minute; now += time.Second {
		areBulk = areBulk[:0]
		for index, kib := range kibPerSecond {
			request := &ingestRequest{
				tenantSettings: settings, state: &states[index], admittedAt: now,
				ingestOutcome: ingestOutcome{decodedBytes: 10 * kib << 10}, clusterVersion: release.ClusterVersion3,
			}
			areBulk = append(areBulk, a.isBulk(request, kib<<10))
		}
	}
	return areBulk
}

func TestPathIsTakenOnlyAboveTheBreakEvenRate(t *testing.T) {
	for name, c := range map[string]struct {
		kibPerSecond []int
		areBulk      []bool
	}{
		"uploads cost more than they save": {[]int{400, 400, 400}, []bool{false, false, false}},
		"a spike changes only its path":    {[]int{400, 400, 100_000}, []bool{false, false, true}},
		"busy tenants pay together":        {append(slices.Repeat([]int{400}, 8), 1), append(slices.Repeat([]bool{true}, 8), false)},
	} {
		a := newZonedAPI()
		a.checkObjectStore(t.Context())
		require.Equal(t, c.areBulk, sendForTwoMinutes(a, c.kibPerSecond...), name)
	}
}

func TestRequestsCountAsBypassedUntilTheStorePassesItsTest(t *testing.T) {
	a := newZonedAPI()
	a.config.BulkRateKiB, a.config.BulkBreakEvenKiB = 0, 0
	request := &ingestRequest{
		tenantSettings: &tenantSettings{owner: &tenant.Tenant{Limits: tenant.Limits{IngestPath: tenant.IngestPathAuto}}},
		state:          &tenantState{}, clusterVersion: release.ClusterVersion3,
	}
	require.Nil(t, a.uploadRecord(t.Context(), request, placement.NewRoute(1), make([]byte, minBulkRecordBytes)))
	require.EqualValues(t, 1, testutil.ToFloat64(a.bulk.bypassedCount))
}
