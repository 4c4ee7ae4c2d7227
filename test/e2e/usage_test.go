package e2e

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

func sumUsage(ctx context.Context, t *testing.T, caller *client.Client, path string) (sum api.UsageRow) {
	rows, err := caller.ListUsage(ctx, path, url.Values{"tenant": {"acme"}})
	require.NoError(t, err)
	for _, row := range rows {
		sum.Events, sum.IngestedBytes, sum.Queries = sum.Events+row.Events, sum.IngestedBytes+row.IngestedBytes, sum.Queries+row.Queries
		sum.StoredBytes, sum.CPUSeconds = row.StoredBytes, sum.CPUSeconds+row.CPUSeconds
	}
	return sum
}

func hasRepeatedQuery(t *testing.T, cluster *devclustertest.Cluster, worker devcluster.Node) bool {
	endpoints, err := devcluster.LoadEndpoints(cluster.Directory)
	require.NoError(t, err)
	credentials, err := rpc.NewCredentials(endpoints.Secret)
	require.NoError(t, err)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, worker.InternalURL+"/metrics", http.NoBody)
	require.NoError(t, err)
	response, err := rpc.NewClient(credentials).Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Contains(t, string(metrics), "\nzorvane_query_repeats_total ")
	return !strings.Contains(string(metrics), "\nzorvane_query_repeats_total 0\n")
}

// A gateway repeats a query only on another worker, so with one worker, the query is checked exactly.
func TestTenantIsBilledSuspendedAndDeleted(t *testing.T) {
	t.Parallel()
	checkTenantLifecycle(t, "1")
}

func TestTenantIsBilledOnceBySeveralQueryWorkers(t *testing.T) {
	t.Parallel()
	checkTenantLifecycle(t, "3")
}

func checkTenantLifecycle(t *testing.T, workerCount string) {
	// With this sweep interval, only a forced compaction and a stopping query worker update the usage.
	cluster := devclustertest.Start(t, devclustertest.Options{Arguments: []string{"--query-workers", workerCount}, Environment: []string{"ZORVANE_SWEEP_INTERVAL=1h"}})
	ctx, urls := t.Context(), cluster.GetGatewayURLs()[:1]
	admin := client.New(client.Config{URLs: urls, Token: devclustertest.AdminToken})
	key := cluster.CreateTenant("acme", map[string]any{"event_id_field": "id"})
	own, once := admin.WithToken(key), client.New(client.Config{URLs: urls, Token: key, MaxAttempts: 1})
	runCommand := func(arguments ...string) string {
		command := exec.CommandContext(ctx, devclustertest.GetBinary(t), arguments...)
		command.Env = []string{"ZORVANE_URL=" + urls[0], "ZORVANE_KEY=" + key, "ZORVANE_ADMIN_TOKEN=" + devclustertest.AdminToken}
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	for _, body := range []string{`{"id":1}{"id":2}`, `{"id":2}{"id":3}`} {
		_, err := own.Ingest(ctx, client.IngestRequest{Body: []byte(body)})
		require.NoError(t, err)
	}

	runCommand("tenant", "suspend", "acme")
	_, err := admin.PutTenant(ctx, "acme", map[string]any{"weight": 2})
	require.NoError(t, err)
	_, err = once.Ingest(ctx, client.IngestRequest{Body: []byte(`{"id":4}`)})
	require.ErrorContains(t, err, "HTTP 429, tenant_suspended")
	_, err = once.Query(ctx, api.QueryRequest{SQL: "SELECT 1"})
	require.ErrorContains(t, err, "HTTP 403, tenant_suspended")
	require.NoError(t, admin.Compact(ctx))
	files, err := admin.ListFiles(ctx, "acme", tenant.Logs)
	require.NoError(t, err)
	expected := api.UsageRow{Events: 3, IngestedBytes: 24} // Half of one request is a duplicate.
	for _, file := range files.Files {
		expected.StoredBytes += file.Size
	}
	require.Equal(t, expected, sumUsage(ctx, t, own, client.TenantUsagePath))
	require.Regexp(t, `\nacme,\d+,logs,[-\d]+T00:00:00Z,\d`, runCommand("usage", "--start", "1d", "--step", "month", "-o", "csv"))

	spansKey, err := admin.CreateKeyWithOptions(ctx, "acme", api.CreateKeyRequest{
		Scopes: []tenant.Scope{tenant.ScopeRead}, KeyOptions: tenant.KeyOptions{Tables: tenant.TableSet{tenant.Spans}},
	})
	require.NoError(t, err)
	require.Zero(t, sumUsage(ctx, t, admin.WithToken(spansKey.Secret), client.TenantUsagePath))

	runCommand("tenant", "resume", "acme")
	response, err := own.Query(ctx, api.QueryRequest{SQL: "SELECT sum(id) FROM logs"})
	require.NoError(t, err)
	require.Equal(t, "6", string(response.Rows[0][0]))
	_, err = once.Query(ctx, api.QueryRequest{SQL: "SELECT FROM"})
	require.Equal(t, http.StatusBadRequest, client.GetStatus(err))
	workers := cluster.ListNodes("query-worker")
	isRepeated := len(workers) > 1 && slices.ContainsFunc(workers, func(worker devcluster.Node) bool { return hasRepeatedQuery(t, cluster, worker) })
	for _, worker := range workers {
		cluster.SignalNode(worker.Name, syscall.SIGTERM)
	}
	for _, worker := range workers {
		require.Eventually(t, func() bool { return cluster.GetNode(worker.Name).PID != worker.PID }, devclustertest.Timeout, pollInterval)
	}
	if isRepeated { // Only the first attempt is billed, which may have been cancelled before it ran.
		require.LessOrEqual(t, sumUsage(ctx, t, own, client.TenantUsagePath).Queries, int64(1))
	} else {
		require.Eventually(t, func() bool { return sumUsage(ctx, t, own, client.TenantUsagePath).Queries == 1 }, devclustertest.Timeout, pollInterval)
		require.InDelta(t, response.Stats.CPUMS/1000, sumUsage(ctx, t, own, client.TenantUsagePath).CPUSeconds, 2e-6)
	}

	_, err = admin.DeleteTenant(ctx, "acme")
	require.NoError(t, err)
	successor := admin.WithToken(cluster.CreateTenant("acme", nil))
	require.Zero(t, sumUsage(ctx, t, successor, client.TenantUsagePath))
	require.Equal(t, expected.Events, sumUsage(ctx, t, admin, client.AdminUsagePath).Events)
	require.Regexp(t, `^TENANT .*\n(acme +logs .*\n)+$`, runCommand("tenant", "usage"), "the queries of readiness checks belong to no tenant")
	_, err = successor.ListUsage(ctx, client.TenantUsagePath, url.Values{"tenant": {"other"}})
	require.Equal(t, http.StatusForbidden, client.GetStatus(err))
}
