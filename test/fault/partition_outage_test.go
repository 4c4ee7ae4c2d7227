package fault

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/test/knownbugs"
)

// readClaimOffsets returns the trim offset and the end offset of each claims partition.
func (h *harness) readClaimOffsets(ctx context.Context) (trimmed, ends map[uint32]uint64, err error) {
	status, err := h.Admin.GetClusterStatus(ctx)
	trimmed, ends = map[uint32]uint64{}, map[uint32]uint64{}
	for _, partition := range status.Partitions {
		if partition.Kind == "claims" && partition.Error != "" {
			err = errors.New(partition.Error)
		} else if partition.Kind == "claims" {
			trimmed[partition.ID], ends[partition.ID] = partition.EndOffset-partition.LagRecords, partition.EndOffset
		}
	}
	return trimmed, ends, err
}

// waitUntilClaimsAreTrimmed waits until the claims that exist now are trimmed.
func (h *harness) waitUntilClaimsAreTrimmed() {
	_, claimEnds, err := h.readClaimOffsets(h.t.Context())
	require.NoError(h.t, err)
	h.waitUntil("the claims have expired", func(ctx context.Context) error { return h.checkClaimsAreTrimmed(ctx, claimEnds) })
}

func (h *harness) checkClaimsAreTrimmed(ctx context.Context, claimEnds map[uint32]uint64) error {
	trimmed, _, err := h.readClaimOffsets(ctx)
	for id, end := range claimEnds {
		if trimmed[id] < end {
			err = fmt.Errorf("partition %d is trimmed to %d: expected %d", id, trimmed[id], end)
		}
	}
	return err
}

func (h *harness) waitUntilUnavailablePartitionsDrain() {
	h.waitUntil("the partitions without a quorum drain", func(ctx context.Context) error {
		status, err := h.Admin.GetClusterStatus(ctx)
		for _, partition := range status.Partitions {
			if partition.Error != "" && partition.State != "draining" {
				err = fmt.Errorf("partition %d is %s", partition.ID, partition.State)
			}
		}
		return err
	})
}

// countDelayedTenants counts the clients whose query with wait_for_ingest gets 503. Each other must see expectedCount events of round 1.
func (h *harness) countDelayedTenants(clients []*client.Client, expectedCount int) int {
	failures := make([]error, len(clients))
	var group sync.WaitGroup
	for index, c := range clients {
		group.Go(func() {
			request := api.QueryRequest{SQL: "SELECT 1 FROM logs WHERE round = 1", ReadOptions: api.ReadOptions{WaitForIngest: true}}
			response, err := c.Query(h.t.Context(), request)
			if failures[index] = err; err == nil {
				assert.Len(h.t, response.Rows, expectedCount)
			} else {
				assert.Equal(h.t, http.StatusServiceUnavailable, client.GetStatus(err), "%v", err)
			}
		})
	}
	group.Wait()
	failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil })
	h.t.Logf("%d of %d tenants are delayed: %.300v", len(failures), len(clients), errors.Join(failures...))
	return len(failures)
}

// Partitions lose their quorum with uncommitted requests that have no key and no time. Some have hedges in other partitions, whose claims expire.
func TestPartitionWithoutQuorumDelaysNeitherOtherTenantsNorExpiry(t *testing.T) {
	h := startHarness(t, options{environment: []string{"ZORVANE_DEDUPLICATION_WINDOW=1s"}, queryTimeout: "5s"})
	added := h.addDataQueueNodes()
	owners, err := h.driver.CreateTenants(t.Context(), "keyless", 24, map[string]any{"query_timeout": "5s"})
	require.NoError(t, err)
	var clients []*client.Client
	for _, owner := range owners {
		clients = append(clients, client.New(client.Config{URLs: h.GetGatewayURLs()[:1], Token: owner.Key, MaxAttempts: 1}))
	}
	quiet, active := clients[:4], clients[4:]
	h.sendRound(clients, 0, 1)
	h.waitUntilCommitted()

	restartWriters := h.killNodes(h.listNames("writer")...)
	sendToAll := func() {
		var group sync.WaitGroup
		for _, c := range active {
			group.Go(func() {
				_, err := c.Ingest(t.Context(), client.IngestRequest{Table: tenant.Logs, Body: []byte(`{"round": 1}`), OmitIdempotencyKey: true})
				assert.NoError(t, err)
			})
		}
		group.Wait()
	}
	sendToAll()
	heal := h.setFailpoint("queue/before-reply", "error", added...) // The gateway repeats these appends in other partitions.
	sendToAll()
	heal()
	restartQueues := h.killNodes(added...)
	restartWriters()
	start := time.Now()
	h.startLoad()
	h.waitUntilEveryTenantCommits()
	t.Logf("every tenant had committed %v after the loss of the quorum", time.Since(start))
	require.Zero(t, h.countDelayedTenants(quiet, 0))
	require.Positive(t, h.countDelayedTenants(active, 2))

	h.waitUntilClaimsAreTrimmed()
	t.Logf("the claims had expired after %v", time.Since(start))
	restarted := slices.Concat(h.listNames("gateway"), h.listNames("catalog"), h.listNames("deduplicator"))
	h.killNodes(restarted...)()
	h.waitUntilRejoined(restarted...)
	time.Sleep(2 * time.Second) // The query workers reconnect.
	require.Zero(t, h.countDelayedTenants(quiet, 0), "after a restart of every gateway and catalog")

	restartQueues()
	h.checkPromises()
	require.Zero(t, h.countDelayedTenants(active, 2))
}

// Events that have an ID and no time stay in partitions without a quorum until their claims have expired. Each is sent again with another field changed.
func TestEventIDOutlastsAPartitionWithoutQuorum(t *testing.T) {
	h := startHarness(t, options{environment: []string{"ZORVANE_DEDUPLICATION_WINDOW=1s"}})
	added := h.addDataQueueNodes()
	owners, err := h.driver.CreateTenants(t.Context(), "identified", 24, map[string]any{"event_id_field": "id"})
	require.NoError(t, err)
	var clients []*client.Client
	for _, owner := range owners {
		clients = append(clients, client.New(client.Config{URLs: h.GetGatewayURLs()[:1], Token: owner.Key}))
	}
	sendAttempt := func(number int) {
		var group sync.WaitGroup
		for _, c := range clients {
			group.Go(func() {
				_, err := c.Ingest(t.Context(), client.IngestRequest{Table: tenant.Logs, Body: fmt.Appendf(nil, `{"id": "a", "attempt": %d}`, number)})
				assert.NoError(t, err)
			})
		}
		group.Wait()
	}
	restartWriters := h.killNodes(h.listNames("writer")...)
	sendAttempt(1)
	restartQueues := h.killNodes(added...)
	sendAttempt(2)
	restartWriters()
	h.waitUntilUnavailablePartitionsDrain()
	time.Sleep(12 * time.Second) // The retries are committed, and many windows pass.
	h.waitUntilClaimsAreTrimmed()
	restartQueues()
	for _, c := range clients {
		response, err := c.Query(t.Context(), api.QueryRequest{SQL: "SELECT 1 FROM logs", ReadOptions: api.ReadOptions{WaitForIngest: true}})
		require.NoError(t, err)
		require.Len(t, response.Rows, 1)
	}
}

// The writers die between the claims of records and their commit, together with the quorum of their partitions. Those claims cannot
// expire, and neither can any later one. In the control, the writers die before they have read the records.
func TestKnownBugClaimedRecordsWithoutQuorumStopTheExpiryOfClaims(t *testing.T) {
	h := startHarness(t, options{environment: []string{"ZORVANE_DEDUPLICATION_WINDOW=1s"}})
	added, writers := h.addDataQueueNodes(), h.listNames("writer")
	owners, err := h.driver.CreateTenants(t.Context(), "claimed", 24, nil)
	require.NoError(t, err)
	var clients []*client.Client
	for _, owner := range owners {
		clients = append(clients, client.New(client.Config{URLs: h.GetGatewayURLs()[:1], Token: owner.Key}))
	}
	if !knownbugs.IsControl() {
		h.setFailpoint("writer/before-upload", "error", writers...)
		h.sendRound(clients, 0, 1)
		time.Sleep(3 * time.Second) // The writers claim the records.
	}
	restartWriters := h.killNodes(writers...)
	h.sendRound(clients, 1, 1)
	h.killNodes(added...)
	restartWriters()
	h.waitUntilUnavailablePartitionsDrain()
	_, claimEnds, err := h.readClaimOffsets(t.Context())
	require.NoError(t, err)
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(200 * time.Millisecond) {
		if err = h.checkClaimsAreTrimmed(t.Context(), claimEnds); err == nil || time.Now().After(deadline) {
			break
		}
	}
	knownbugs.ReportResult(t, err != nil, "the error after up to 30 windows is %v", err)
}
