package fault

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/bench"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

// queryEvents audits all logs of the first tenant through gateway-1, without the result cache.
func (h *harness) queryEvents(ctx context.Context, allowsStale bool) (api.QueryStats, error) {
	return h.auditor.Audit(ctx, 1, h.tenants[0], tenant.Logs, time.Unix(0, 0), api.ReadOptions{AllowStale: allowsStale, NoCache: true})
}

func (h *harness) waitUntilQueryAnswers(allowsStale bool) (stats api.QueryStats) {
	h.t.Helper()
	h.waitUntil("a query answers", func(ctx context.Context) (err error) {
		stats, err = h.queryEvents(ctx, allowsStale)
		return err
	})
	return stats
}

func TestLossOfMetadataQuorum(t *testing.T) {
	h := startHarness(t, options{})
	h.startLoad()
	h.waitUntilCommitted()
	revisionBefore := h.readMetric("zorvane_metastore_revision", "metastore-2")
	restartMembers := h.killNodes("metastore-0", "metastore-1")
	for _, name := range []string{"gateway-1", "queue-0", "writer-0", "deduplicator-0", "query-worker-0"} {
		h.killNodes(name)()
	}
	for end := time.Now().Add(*outageFlag); time.Now().Before(end); time.Sleep(time.Second) {
		h.sendUntilAcknowledged(h.prepareRequest(), "gateway-1")
		require.True(t, h.waitUntilQueryAnswers(true).Stale)
		_, err := h.queryEvents(t.Context(), false)
		require.Equal(t, http.StatusServiceUnavailable, client.GetStatus(err), "a strict query ended with %v", err)
	}
	restartMembers()
	start := time.Now()
	h.waitUntilHealthy()

	// Writers commit a backlog in large packs, so the writes do not grow with the length of the outage.
	const maxWritesPerNode, maxWritesPerSecond = 10, 30
	writeCount := h.readMetric("zorvane_metastore_revision", "metastore-2") - revisionBefore
	t.Logf("recovery took %v and %v metastore writes", time.Since(start), writeCount)
	require.Less(t, writeCount, float64(maxWritesPerNode*len(h.listNames("")))+maxWritesPerSecond*time.Since(start).Seconds())
	h.checkPromises()
}

func hasErrorCode(err error, code string) bool {
	reply, isReply := errors.AsType[*client.Error](err)
	return isReply && reply.Code == code && reply.Status == http.StatusServiceUnavailable && reply.RetryAfter > 0
}

func TestFullQueueRefusesAndDrains(t *testing.T) {
	h := startHarness(t, options{environment: []string{"ZORVANE_MAX_DATA_BYTES=8388608"}})
	restartWriters := h.killNodes(h.listNames("writer")...)
	h.startLoad()
	h.waitUntil("the queue is full", func(ctx context.Context) error {
		request := h.driver.PrepareRequest(pick(h.random, h.tenants), tenant.Logs, 4000, "")
		if err := request.Send(ctx, h.GetNode("gateway-0").URL); !hasErrorCode(err, "queue_full") {
			return errors.Join(errors.New("the request was not refused with queue_full"), err)
		}
		return nil
	})
	h.killNodes("queue-0")() // A member rejoins while the queue is full.
	restartWriters()
	h.sendUntilAcknowledged(h.driver.PrepareRequest(h.tenants[0], tenant.Logs, 4000, ""), "gateway-0")
	h.checkPromises()
}

func TestQueueNodesCrashWhileTheyRelocateLaggingPartitions(t *testing.T) {
	h := startHarness(t, options{tenantCount: 30, environment: []string{"ZORVANE_MAX_DATA_BYTES=8388608"}})
	h.startLoad()
	// The partitions of this writer are trimmed only every few seconds, by the controller, so they pin old segments.
	heal := h.setFailpoint("writer/before-trim", "error", "writer-0")
	for _, action := range []string{"error", "exit", "exit"} {
		armed := h.armFailpoint("queue/before-relocate", action, h.listNames("queue")...)
		h.waitUntil("a queue node relocates entries", func(ctx context.Context) error {
			err := h.driver.PrepareRequest(pick(h.random, h.tenants), tenant.Logs, 4000, "").Send(ctx, h.GetNode("gateway-0").URL)
			if slices.ContainsFunc(h.listNames("queue"), armed.isHit) {
				return nil
			}
			return errors.Join(errors.New("no node has hit the failpoint"), err)
		})
		armed.disarm()
		h.waitUntilHealthy()
	}
	heal()
	h.checkPromises()
}

func TestFullMetastoreRefusesAndDrains(t *testing.T) {
	h := startHarness(t, options{
		tenantCount: 150, load: bench.Config{Rate: 400, RequestEvents: 1},
		environment: []string{"ZORVANE_MAX_SIZE_BYTES=1048576", "ZORVANE_HISTORY_RETENTION=2s", "ZORVANE_FLUSH_INTERVAL=100ms"},
	})
	restartCompactors := h.killNodes(h.listNames("compactor")...)
	h.startLoad()
	admin := client.New(client.Config{URLs: h.GetGatewayURLs(), Token: devclustertest.AdminToken, MaxAttempts: 1})
	createKey := func(ctx context.Context) error {
		key, err := admin.CreateKey(ctx, h.tenants[0].ID, tenant.ScopeQuery)
		if err != nil {
			return err
		}
		_, err = admin.RevokeKey(ctx, h.tenants[0].ID, key.ID)
		return err
	}
	h.waitUntil("the metastore is full", func(ctx context.Context) error {
		if err := createKey(ctx); !hasErrorCode(err, "metastore_full") {
			return errors.Join(errors.New("the key was not refused with metastore_full"), err)
		}
		return nil
	})
	h.sendUntilAcknowledged(h.prepareRequest(), "gateway-0")
	h.stopLoad()
	restartCompactors()
	h.waitUntil("the metastore accepts data", createKey)
	h.checkPromises()
}
