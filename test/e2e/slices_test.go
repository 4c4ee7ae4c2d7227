package e2e

import (
	"fmt"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

func TestDashboardSurvivesItsWorkersAndFollowsRetention(t *testing.T) {
	t.Parallel()
	// With more query workers, consecutive refreshes can reach different ones, and each of those starts from the checkpoint.
	arguments := []string{"--object-faults", "none", "--query-workers", "1"}
	cluster := devclustertest.Start(t, devclustertest.Options{Arguments: arguments, Environment: []string{"ZORVANE_SWEEP_INTERVAL=250ms"}})
	c := cluster.Admin.WithToken(cluster.CreateTenant("acme", nil))
	// ingestEvents stores count events, one a minute, of which the newest has the given age.
	ingestEvents := func(count int, age time.Duration) {
		var body []byte
		for index := range count {
			eventTime := time.Now().Add(-age - time.Duration(index)*time.Minute)
			body = fmt.Appendf(body, "{\"_time\": %q, \"service\": \"s%d\", \"duration\": %d}\n", eventTime.Format(time.RFC3339Nano), index%3, index)
		}
		_, err := c.Ingest(t.Context(), client.IngestRequest{Table: tenant.Logs, Body: body})
		require.NoError(t, err)
	}
	// refreshPanel waits until the panel counts eventCount events, and returns the rows that the first answer scanned.
	refreshPanel := func(eventCount int) (scannedCount int64) {
		request := api.QueryRequest{SQL: "SELECT count(*), count(DISTINCT service), approx_quantile(duration, 0.9) FROM logs WHERE _time > now() - INTERVAL 1 DAY"}
		scannedCount = -1
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			request.ReadOptions = api.ReadOptions{WaitForIngest: true}
			cached, err := c.Query(t.Context(), request)
			require.NoError(collect, err)
			if scannedCount < 0 {
				scannedCount = cached.Stats.RowsScanned
			}
			request.NoCache = true
			scanned, err := c.Query(t.Context(), request)
			require.NoError(collect, err)
			if cached.Stats.Snapshot == scanned.Stats.Snapshot {
				assert.Equal(t, scanned.Rows, cached.Rows)
			}
			require.Equal(collect, fmt.Sprint(eventCount), string(cached.Rows[0][0]))
		}, devclustertest.Timeout, pollInterval)
		t.Logf("the refresh with %d events scanned %d rows", eventCount, scannedCount)
		return scannedCount
	}
	waitForCheckpoints := func(areExpected bool) {
		require.Eventually(t, func() bool {
			paths, _ := filepath.Glob(filepath.Join(cluster.Directory, "object-store-*", "objects", "*", "checkpoints", "acme", "*", "*"))
			return len(paths) > 0 == areExpected
		}, devclustertest.Timeout, pollInterval)
	}

	ingestEvents(600, 0)
	require.EqualValues(t, 600, refreshPanel(600))
	ingestEvents(5, 3*time.Hour)
	require.NoError(t, cluster.Admin.Compact(t.Context()))
	require.EqualValues(t, 5, refreshPanel(605), "late events, which are already compacted")

	waitForCheckpoints(true)
	ingestEvents(7, 0)
	for _, node := range append(cluster.ListNodes("query-worker"), cluster.ListNodes("catalog")[0]) {
		cluster.SignalNode(node.Name, syscall.SIGKILL)
	}
	// The spans of the checkpoint can have two snapshots, and a new file is scanned for each.
	require.LessOrEqual(t, refreshPanel(612), int64(2*(5+7)), "the new worker resumes from the checkpoint")

	ingestEvents(3, 0)
	require.LessOrEqual(t, refreshPanel(615), int64(2*(3+7)))
	ingestEvents(1, 0)
	for _, node := range cluster.ListNodes("catalog") {
		cluster.SignalNode(node.Name, syscall.SIGKILL)
	}
	require.LessOrEqual(t, refreshPanel(616), int64(2*(1+3)), "new catalogs rebuild the table's history")

	for _, step := range []struct {
		retention  string
		eventCount int
	}{{"1s", 0}, {"1d", 616}} {
		output, err := runAdminCommand(t, cluster, "tenant", "update", "acme", "retention="+step.retention, "--yes")
		require.NoError(t, err, output)
		refreshPanel(step.eventCount)
	}

	_, err := cluster.Admin.DeleteTenant(t.Context(), "acme")
	require.NoError(t, err)
	waitForCheckpoints(false)
}
