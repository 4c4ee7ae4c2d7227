package ingestapi

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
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
