package fault

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
)

var uncached = api.ReadOptions{NoCache: true, NoReadCache: true}

// listImpairedNodes returns the sorted names of the nodes that the status reports as unable to use the object store.
func (h *harness) listImpairedNodes(ctx context.Context) (names []string, err error) {
	status, err := h.readStatus(ctx)
	for _, n := range status.Nodes {
		if strings.Contains(n.Reason, "it gets no work") {
			names = append(names, n.Name)
		}
	}
	slices.Sort(names)
	return names, err
}

// The packets of one node of each role that uses the object stores are dropped on the way to them. Every other link works.
func TestNodesWithoutTheObjectStoreGiveUpTheirWork(t *testing.T) {
	h := startHarness(t, options{tenantCount: 9, objectStoreCount: 3, objectFaults: "none", queryTimeout: "60s", environment: []string{"ZORVANE_GARBAGE_GRACE_PERIOD=0s"}})
	h.startLoad()
	h.waitUntilCommitted()
	controller := h.findLeader("catalog")
	impaired := []string{controller, "compactor-0", "query-worker-0", "writer-0"}
	heal := h.partitionNetwork(impaired, h.listNames("object-store"), outboundPackets)

	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	var group sync.WaitGroup
	for _, owner := range h.tenants {
		group.Go(func() {
			c := client.New(client.Config{URLs: h.GetGatewayURLs()[:1], Token: owner.Key, MaxAttempts: 1})
			_, err := c.Query(ctx, api.QueryRequest{SQL: "SELECT sum(user_id) FROM logs", ReadOptions: uncached})
			assert.NoError(t, err, owner.ID)
		})
	}
	group.Wait()
	h.waitUntil("the status names the nodes, and another catalog is the controller", func(ctx context.Context) error {
		if names, err := h.listImpairedNodes(ctx); !slices.Equal(names, impaired) || h.findLeader("catalog") == controller {
			return errors.Join(fmt.Errorf("the impaired nodes are %v", names), err)
		}
		return nil
	})
	h.waitUntilCommitted()
	heal()
	h.stopLoad()
	h.waitUntilHealthy()
	assert.NoError(t, h.driver.Verify(t.Context(), h.listAllTenants()))
	h.assertNoViolations("query results", h.driver.ListViolations())
}

func TestOutageOfTheObjectStoreImpairsNoNode(t *testing.T) {
	h := startHarness(t, options{objectFaults: "none"})
	h.startLoad()
	h.waitUntilCommitted()
	resume := h.pauseNodes("object-store-0")
	time.Sleep(8 * time.Second)
	resume()
	h.waitUntilCommitted()
	for _, n := range h.ListNodes("") {
		assert.NotContains(t, h.readLog(n.Name), "gives up its work", n.Name)
	}
}

// Four tenants scan their files in a loop, far above the store's 550 reads a second. The store refuses every tenant's reads alike, so
// the others' queries are only as fast as the share of refusals is low.
func TestScanDoesNotKeepTheStoreThrottling(t *testing.T) {
	h := startHarness(t, options{tenantCount: 5, objectFaults: "throttled", queryTimeout: "60s", environment: []string{"ZORVANE_FLUSH_INTERVAL=50ms", "ZORVANE_COMPACTION_INTERVAL=1h"}})
	clients := h.connectTenants()
	for round := range 100 {
		h.sendRound(clients[1:], round, 1)
		time.Sleep(80 * time.Millisecond)
	}
	h.sendRound(clients[:1], 0, 1)
	h.waitUntilCommitted()
	query := api.QueryRequest{SQL: "SELECT sum(round) FROM logs", ReadOptions: uncached}
	var scans []func(context.Context)
	for _, scanner := range slices.Repeat(clients[1:], 2) {
		scans = append(scans, func(ctx context.Context) {
			for ctx.Err() == nil {
				_, _ = scanner.Query(ctx, query)
			}
		})
	}
	h.startClients(scans...)
	workers := h.listNames("query-worker")
	countReads := func(result string) (count float64) {
		for _, name := range workers {
			count += h.readMetric(fmt.Sprintf(`zorvane_object_store_requests_total{operation="get",result=%q}`, result), name)
		}
		return count
	}
	h.waitForMetric(`zorvane_object_store_requests_total{operation="get",result="throttled"}`, 50, workers...)
	// Each tenant may first send a burst of 128 reads from each worker, whatever its limit. Those are refused with and without the limit.
	burstReadCount := float64(128 * len(clients[1:]) * len(workers))
	h.waitForMetric(`zorvane_object_store_requests_total{operation="get",result="ok"}`, countReads("ok")+burstReadCount, workers...)
	servedCount, throttledCount := -countReads("ok"), -countReads("throttled")
	var latencies []time.Duration
	for deadline := time.Now().Add(8 * time.Second); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		start := time.Now()
		_, err := clients[0].Query(t.Context(), query)
		require.NoError(t, err)
		latencies = append(latencies, time.Since(start))
	}
	servedCount, throttledCount = servedCount+countReads("ok"), throttledCount+countReads("throttled")
	t.Logf("%v reads served and %v throttled; the slowest of the other tenant's %d queries took %v", servedCount, throttledCount, len(latencies), slices.Max(latencies))
	require.Less(t, throttledCount, servedCount/3)
}
