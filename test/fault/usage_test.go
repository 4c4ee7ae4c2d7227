package fault

import (
	"context"
	"fmt"
	"net/url"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/bench"
)

// checkUsage waits until the billed events of each table equal those in its files. REQUIRES: the load has stopped.
func (h *harness) checkUsage() {
	h.t.Helper()
	for _, owner := range h.listAllTenants() {
		h.waitUntil("the usage of "+owner.ID+" equals its files", func(ctx context.Context) error {
			rows, err := h.Admin.ListUsage(ctx, client.AdminUsagePath, url.Values{"tenant": {owner.ID}})
			if err != nil {
				return err
			}
			differences := map[string]int64{}
			for _, row := range rows {
				differences[row.Table] += row.Events
			}
			for _, table := range bench.Tables {
				list, err := h.Admin.ListFiles(ctx, owner.ID, table)
				if err != nil {
					return err
				}
				for _, file := range list.Files {
					differences[table.String()] -= file.Rows
				}
				if difference := differences[table.String()]; difference != 0 {
					return fmt.Errorf("the usage of table %s has %d events more than its files", table, difference)
				}
			}
			return nil
		})
	}
}

// billedClient sends requests of a known size beside the load, each of them twice, and runs queries.
type billedClient struct {
	*client.Client
	expected api.UsageRow
	// repeatedCount is the number of its queries during which a gateway has repeated a query. Such a one is billed for its first attempt.
	repeatedCount int64
}

func (h *harness) countRepeatedQueries() (count float64) {
	for _, name := range h.listNames("query-worker") {
		count += h.readMetric("zorvane_query_repeats_total", name)
	}
	return count
}

func (b *billedClient) sendAndQuery(h *harness) {
	h.t.Helper()
	body := fmt.Appendf(nil, `{"after":%d}`+"\n"+`{"message":"second"}`, b.expected.Events)
	for range 2 {
		_, err := b.Ingest(h.t.Context(), client.IngestRequest{Table: tenant.Logs, Body: body, IdempotencyKey: "same"})
		require.NoError(h.t, err)
	}
	previousRepeatCount := h.countRepeatedQueries()
	response, err := b.Query(h.t.Context(), api.QueryRequest{SQL: "SELECT count(*) FROM logs WHERE message = 'second'", ReadOptions: api.ReadOptions{WaitForIngest: true}})
	require.NoError(h.t, err)
	if len(h.listNames("query-worker")) > 1 && h.countRepeatedQueries() > previousRepeatCount {
		b.repeatedCount++
	}
	b.expected.Events, b.expected.IngestedBytes = b.expected.Events+2, b.expected.IngestedBytes+int64(len(body))
	b.expected.Queries, b.expected.ReadBytes = b.expected.Queries+1, b.expected.ReadBytes+response.Stats.BytesRead
	require.Equal(h.t, fmt.Sprint(b.expected.Events/2), string(response.Rows[0][0]))
}

func (b *billedClient) checkUsage(ctx context.Context) error {
	rows, err := b.ListUsage(ctx, client.TenantUsagePath, nil)
	var actual api.UsageRow
	for _, row := range rows {
		actual.Events, actual.IngestedBytes = actual.Events+row.Events, actual.IngestedBytes+row.IngestedBytes
		actual.Queries, actual.ReadBytes = actual.Queries+row.Queries, actual.ReadBytes+row.ReadBytes
	}
	if missingCount := b.expected.Queries - actual.Queries; b.repeatedCount > 0 && missingCount >= 0 && missingCount <= b.repeatedCount {
		// The first attempt may have been cancelled before it ran, and need not have read what the answering one has.
		actual.Queries, actual.ReadBytes = b.expected.Queries, b.expected.ReadBytes
	}
	if err == nil && actual != b.expected {
		return fmt.Errorf("usage is %+v: expected %+v", actual, b.expected)
	}
	return err
}

// A gateway repeats a query only on another worker, so with one worker, every sum is checked exactly.
func TestUsageIsExactThroughFailoversAndARestore(t *testing.T) {
	checkUsageThroughFailovers(t, "1")
}

func TestUsageOfSeveralQueryWorkersSurvivesFailoversAndARestore(t *testing.T) {
	checkUsageThroughFailovers(t, "3")
}

func checkUsageThroughFailovers(t *testing.T, workerCount string) {
	h := startHarness(t, options{tenantCount: 3, arguments: []string{"--query-workers", workerCount}})
	billed := &billedClient{Client: h.Admin.WithToken(h.CreateTenant("billed", nil))}
	catalogs, backupName := h.listNames("catalog"), h.runMetastoreAdmin("backup")
	h.startLoad()

	// A controller is paused after it has uploaded the sums, until its successor has counted the same commits and queries.
	controller := h.findLeader("catalog")
	allowUpdates := h.setFailpoint("controller/after-usage-upload", "error", catalogs...)
	billed.sendAndQuery(h)
	paused := h.armFailpoint("controller/after-usage-upload", "stop", controller)
	paused.waitForHit()
	allowUpdates()
	h.waitForMetric(leaderMetrics["catalog"], 1, catalogs[1-slices.Index(catalogs, controller)])
	h.waitUntil("the successor has stored the usage", billed.checkUsage)
	paused.disarm()

	// Swaps are applied, and the controller does not learn that.
	heal := h.setFailpoint("controller/after-swap", "error", catalogs...)
	billed.sendAndQuery(h)
	h.waitUntil("the usage is stored", billed.checkUsage)
	heal()

	// Compaction empties the writers' entries while no usage can be stored. Then the metastore is restored.
	allowUpdates = h.setFailpoint("controller/after-usage-upload", "error", catalogs...)
	billed.sendAndQuery(h)
	h.stopLoad()
	require.NoError(t, h.Admin.Compact(t.Context()))
	restartMembers := h.killNodes(h.listNames("metastore")...)
	h.restoreMetastore(backupName)
	restartMembers()
	h.killNodes(catalogs...)()
	allowUpdates()
	h.checkPromises()
	h.waitUntil("the usage is stored", billed.checkUsage)
}
