package gateway

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQuotaDebtSurvivesChangesOfOwner(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 2)
	var keys []string
	for index := range 6 {
		keys = append(keys, c.createTenant(fmt.Sprint("tenant-", index), map[string]any{"ingest_events_per_second": 1}))
		require.Equal(t, http.StatusOK, c.gateways[0].ingest(t, keys[index], repeatEvents(1000)).status)
	}
	requireDebtsAfterStop := func(stopped, remaining *testGateway) {
		t.Helper()
		c.waitUntil(func() bool { return len(remaining.ingestAPI.Quotas.ListClusterRates()) == len(keys) })
		stopped.stop()
		for _, key := range keys {
			remaining.ingest(t, key, repeatEvents(1000)).requireError(t, http.StatusTooManyRequests, "event_rate_exceeded")
		}
	}
	requireDebtsAfterStop(c.gateways[0], c.gateways[1])
	requireDebtsAfterStop(c.gateways[1], c.startGateway("gateway-0", c.metastore, ""))
}
