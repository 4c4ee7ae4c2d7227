package e2e

import (
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/bench"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
	"github.com/zorvane/zorvane/internal/tools/workload"
	"github.com/zorvane/zorvane/test/storedfiles"
)

const pollInterval = 200 * time.Millisecond

func TestAnswersAreEqualBeforeAndAfterCompaction(t *testing.T) {
	storedfiles.SkipWithoutDuckDB(t)
	cluster := devclustertest.Start(t, devclustertest.Options{Arguments: []string{"--object-faults", "none"}})
	target, err := bench.LoadTarget(cluster.Directory)
	require.NoError(t, err)
	for suite, shape := range map[string]workload.Shape{"reference": workload.Reference, "incident": workload.Kubernetes, "operators": workload.WideSparse} {
		config := bench.QueryConfig{Queries: suite, QueryEvents: 60_000, QueryUncompacted: true, QueryDuckDBDirectory: t.TempDir()}
		report, err := bench.RunQueries(t.Context(), bench.Config{Seed: 1, Shape: shape}, config, target, io.Discard)
		require.NoError(t, err)
		require.Empty(t, report.Violations)
	}
}

// ingestMarkedEvent stores an event in a field whose name is unique to the tenant, and waits until it is visible.
func ingestMarkedEvent(t *testing.T, c *client.Client, tenantID string) {
	_, err := c.Ingest(t.Context(), client.IngestRequest{Table: tenant.Logs, Body: fmt.Appendf(nil, `{"marker_of_%s": 1}`, tenantID)})
	require.NoError(t, err)
	waitForLogCount(t, c, api.ReadOptions{}, "1")
}

func waitForLogCount(t *testing.T, c *client.Client, options api.ReadOptions, expected string) (response api.QueryResponse) {
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		var err error
		response, err = c.Query(t.Context(), api.QueryRequest{SQL: "SELECT count(*) FROM logs", ReadOptions: options})
		require.NoError(collect, err)
		require.Equal(collect, expected, string(response.Rows[0][0]))
	}, devclustertest.Timeout, pollInterval)
	return response
}

// countMarkedObjects counts the files on the object store's disk that contain the tenant's marker.
func countMarkedObjects(cluster *devclustertest.Cluster, tenantID string) (count int) {
	_ = filepath.WalkDir(cluster.GetNode("object-store-0").DataDir, func(path string, _ fs.DirEntry, _ error) error {
		// A directory, or an object that was deleted during the walk, has no contents.
		if contents, _ := os.ReadFile(path); strings.Contains(string(contents), "marker_of_"+tenantID) {
			count++
		}
		return nil
	})
	return count
}

func TestRetentionAndTenantDeletionRemoveEventsAndObjects(t *testing.T) {
	cluster := devclustertest.Start(t, devclustertest.Options{
		Arguments:   []string{"--object-faults", "none"},
		Environment: []string{"ZORVANE_GARBAGE_GRACE_PERIOD=1s", "ZORVANE_SWEEP_INTERVAL=500ms", "ZORVANE_BACKUP_INTERVAL=1s", "ZORVANE_BACKUP_COUNT=1", "ZORVANE_RETENTION_GRACE_PERIOD=2s"},
	})
	clients := map[string]*client.Client{}
	for _, id := range []string{"kept", "deleted", "expired"} {
		clients[id] = cluster.Admin.WithToken(cluster.CreateTenant(id, map[string]any{"query_timeout": "5s"}))
		ingestMarkedEvent(t, clients[id], id)
		require.Positive(t, countMarkedObjects(cluster, id))
		if id != "kept" {
			// The first two tenants share a pack, which must be rewritten. The third has its own.
			require.NoError(t, cluster.Admin.Compact(t.Context()))
		}
	}

	_, deletionErr := cluster.Admin.DeleteTenant(t.Context(), "deleted")
	require.NoError(t, deletionErr)
	_, err := cluster.Admin.PutTenant(t.Context(), "expired", map[string]any{"query_timeout": "5s", "retention": "1s"})
	require.NoError(t, err)
	waitForLogCount(t, clients["expired"], api.ReadOptions{}, "0")
	require.Eventually(t, func() bool {
		return countMarkedObjects(cluster, "deleted")+countMarkedObjects(cluster, "expired") == 0
	}, devclustertest.Timeout, pollInterval)

	_, err = clients["deleted"].Query(t.Context(), api.QueryRequest{SQL: "SELECT count(*) FROM logs"})
	require.Equal(t, http.StatusUnauthorized, client.GetStatus(err))
	waitForLogCount(t, cluster.Admin.WithToken(cluster.CreateTenant("deleted", nil)), api.ReadOptions{}, "0")
	waitForLogCount(t, clients["kept"], api.ReadOptions{NoCache: true, NoReadCache: true}, "1")
}

func TestCatalogsRestartedWithoutQuorumAnswerStaleQueries(t *testing.T) {
	cluster := devclustertest.Start(t, devclustertest.Options{})
	key := cluster.CreateTenant("acme", nil)
	c := client.New(client.Config{URLs: cluster.GetGatewayURLs(), Token: key, MaxAttempts: 1})
	ingestMarkedEvent(t, cluster.Admin.WithToken(key), "acme")
	signalNodes := func(signal syscall.Signal, names ...string) {
		for _, name := range names {
			cluster.SignalNode(name, signal)
		}
	}
	signalNodes(syscall.SIGSTOP, "metastore-0", "metastore-1")
	signalNodes(syscall.SIGKILL, "catalog-0", "catalog-1")

	require.True(t, waitForLogCount(t, c, api.ReadOptions{AllowStale: true}, "1").Stats.Stale)
	_, err := c.Query(t.Context(), api.QueryRequest{SQL: "SELECT count(*) FROM logs"})
	require.Equal(t, http.StatusServiceUnavailable, client.GetStatus(err))

	signalNodes(syscall.SIGCONT, "metastore-0", "metastore-1")
	require.False(t, waitForLogCount(t, c, api.ReadOptions{}, "1").Stats.Stale)
}

func TestMistypedRetentionNeedsConfirmationAndCanBeUndone(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devclustertest.Options{Environment: []string{"ZORVANE_SWEEP_INTERVAL=500ms"}})
	c := cluster.Admin.WithToken(cluster.CreateTenant("acme", nil))
	ingestMarkedEvent(t, c, "acme")
	output, err := runAdminCommand(t, cluster, "tenant", "update", "acme", "retention=1s")
	require.Error(t, err, output)
	require.Contains(t, output, "lowers the retention from 720h to 1s")
	unchanged, err := cluster.Admin.GetTenant(t.Context(), "acme")
	require.NoError(t, err)
	require.Equal(t, tenant.DefaultRetention, unchanged.Limits.Retention)

	output, err = runAdminCommand(t, cluster, "tenant", "update", "acme", "retention=1s", "--yes")
	require.NoError(t, err, output)
	waitForLogCount(t, c, api.ReadOptions{}, "0")
	output, err = runAdminCommand(t, cluster, "status", "--wait", "1m")
	require.NoError(t, err, output)
	require.Contains(t, output, "warning: a lowered retention has removed 1 events of tenant acme")
	log, err := os.ReadFile(filepath.Join(cluster.Directory, "logs", "gateway-0.log"))
	require.NoError(t, err)
	require.Contains(t, string(log), "retention was lowered")

	output, err = runAdminCommand(t, cluster, "tenant", "update", "acme", "retention=1d")
	require.NoError(t, err, output)
	waitForLogCount(t, c, api.ReadOptions{}, "1")
}
