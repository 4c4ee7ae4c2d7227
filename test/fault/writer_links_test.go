package fault

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tenant"
)

// connectTenants returns a client of each tenant that receives the load.
func (h *harness) connectTenants() (clients []*client.Client) {
	for _, owner := range h.tenants {
		clients = append(clients, h.Admin.WithToken(owner.Key))
	}
	return clients
}

// sendRound sends eventCount requests of one event for each client, with round as a field.
func (h *harness) sendRound(clients []*client.Client, round, eventCount int) {
	for _, c := range clients {
		for range eventCount {
			_, err := c.Ingest(h.t.Context(), client.IngestRequest{Table: tenant.Logs, Body: fmt.Appendf(nil, `{"round": %d}`, round)})
			require.NoError(h.t, err)
		}
	}
}

// countVisibleEvents sums the events of one round over the clients.
func (h *harness) countVisibleEvents(clients []*client.Client, round int) (eventCount int) {
	for _, c := range clients {
		response, err := c.Query(h.t.Context(), api.QueryRequest{SQL: fmt.Sprint("SELECT 1 FROM logs WHERE round = ", round)})
		require.NoError(h.t, err)
		eventCount += len(response.Rows)
	}
	return eventCount
}

// One of two writers is cut off from a role for 20 s, and recovers. 15 s later the other one is cut off from it. Its
// partitions must move to the healthy writer, so that all events are visible within 30 s.
func TestSecondStalledWriterLosesItsPartitions(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"object-store", "deduplicator"} {
		t.Run(role, func(t *testing.T) { checkSecondStalledWriter(t, role) })
	}
}

func checkSecondStalledWriter(t *testing.T, role string) {
	h := startHarness(t, options{tenantCount: 9, objectFaults: "none", arguments: []string{"--writers", "2"}})
	clients, peers := h.connectTenants(), h.listNames(role)
	h.sendRound(clients, 0, 5)
	h.waitUntilCommitted()
	heal := h.partitionNetwork([]string{"writer-0"}, peers, outboundPackets)
	h.sendRound(clients, 1, 5)
	time.Sleep(20 * time.Second)
	heal()
	time.Sleep(15 * time.Second)
	h.waitUntilCommitted()
	defer h.partitionNetwork([]string{"writer-1"}, peers, outboundPackets)()
	deadline, expectedCount := time.Now().Add(30*time.Second), 10*len(clients)
	h.sendRound(clients, 2, 10)
	visibleCount := 0
	for ; visibleCount < expectedCount && time.Now().Before(deadline); time.Sleep(refusalInterval) {
		visibleCount = h.countVisibleEvents(clients, 2)
	}
	require.Equal(t, expectedCount, visibleCount, "acknowledged events that are visible within 30 s")
}
