package gateway

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/inflight"
)

func TestSuspensionIsDetectedBeforeTheNextHeartbeat(t *testing.T) {
	var detector pauseDetector
	require.False(t, detector.isStale(time.Second, 0))
	detector.heartbeatTime.Store(new(time.Now().Round(0).Add(-time.Hour)))
	require.True(t, detector.isStale(time.Second, 0))
}

func TestGatewayReportsTheAgeOfASlowRequest(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	key, gateway := c.createTenant("acme", nil), c.gateways[0]
	readAge := func() time.Duration {
		age, err := inflight.GetOldestAge.Call(t.Context(), gateway.node.RPC, gateway.node.URL, &struct{}{})
		require.NoError(t, err)
		return *age
	}
	require.Zero(t, readAge())
	connection := sendPartialBody(t, gateway, key, 10, 1)
	c.waitUntil(func() bool { return readAge() >= 2*time.Second })
	require.NoError(t, connection.Close())
	c.waitUntil(func() bool { return readAge() == 0 })
}

func TestGatewayRecordsTheLossOfRecordsThatItAcknowledged(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	key, gateway := c.createTenant("acme", nil), c.gateways[0]
	var rollbacks []func()
	for _, partition := range gateway.ingestAPI.Views.GetView().Partitions {
		rollbacks = append(rollbacks, c.records.SavePartition(partition.ID))
	}
	for range len(rollbacks) + 1 { // At least one partition acknowledges offset 0 twice.
		require.Equal(t, http.StatusOK, gateway.ingest(t, key, repeatEvents(1)).status)
		for _, rollBack := range rollbacks {
			rollBack()
		}
	}
	c.waitUntil(func() bool { return len(gateway.ingestAPI.Views.GetView().Losses) > 0 })
}
