package e2e

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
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

// runAdminCommand returns the standard output and standard error of a client command.
func runAdminCommand(t *testing.T, cluster *devclustertest.Cluster, arguments ...string) (string, error) {
	command := exec.CommandContext(t.Context(), devclustertest.GetBinary(t), arguments...)
	command.Env = []string{"ZORVANE_URL=" + cluster.GetGatewayURLs()[0], "ZORVANE_ADMIN_TOKEN=" + devclustertest.AdminToken}
	output, err := command.CombinedOutput()
	return string(output), err
}

func waitUntilHealthy(t *testing.T, cluster *devclustertest.Cluster) {
	t.Helper()
	output, err := runAdminCommand(t, cluster, "status", "--wait", devclustertest.Timeout.String())
	require.NoError(t, err, output)
}

func waitForStatusFailure(t *testing.T, cluster *devclustertest.Cluster, pattern string) {
	t.Helper()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		output, err := runAdminCommand(t, cluster, "status")
		require.Error(collect, err)
		require.Regexp(collect, pattern, output)
	}, devclustertest.Timeout, pollInterval)
}

// wipeNodes restarts nodes with empty disks.
func wipeNodes(t *testing.T, cluster *devclustertest.Cluster, names ...string) {
	for _, name := range names {
		cluster.SignalNode(name, syscall.SIGSTOP)
	}
	for _, name := range names {
		old := cluster.GetNode(name)
		require.NoError(t, os.Rename(old.DataDir, filepath.Join(t.TempDir(), name)))
		cluster.SignalNode(name, syscall.SIGKILL)
		require.Eventually(t, func() bool { return cluster.GetNode(name).PID != old.PID }, devclustertest.Timeout, 10*time.Millisecond)
	}
}

func isNodeReady(cluster *devclustertest.Cluster, name string) bool {
	response, err := http.Get(cluster.GetNode(name).InternalURL + "/readyz")
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

func TestObjectStoresWipedInTurnLoseNothing(t *testing.T) {
	t.Parallel()
	startHour := time.Now().Truncate(time.Hour)
	cluster := devclustertest.Start(t, devclustertest.Options{
		Arguments: []string{"--object-stores", "3"}, Environment: []string{"ZORVANE_FLUSH_INTERVAL=100ms", "ZORVANE_COMPACTION_INTERVAL=1h"},
	})
	const packCount = 12
	c := cluster.Admin.WithToken(cluster.CreateTenant("acme", nil))
	for index := range packCount {
		_, err := c.Ingest(t.Context(), client.IngestRequest{Table: tenant.Logs, Body: fmt.Appendf(nil, `{"index": %d}`, index)})
		require.NoError(t, err)
		waitForLogCount(t, c, api.ReadOptions{}, fmt.Sprint(index+1))
	}
	names := []string{"object-store-0", "object-store-1", "object-store-2"}
	// Either signal is enough by itself.
	for _, name := range names {
		wipeNodes(t, cluster, name)
		require.Eventually(t, func() bool { return isNodeReady(cluster, name) }, devclustertest.Timeout, 10*time.Millisecond)
	}
	for _, name := range names {
		wipeNodes(t, cluster, name)
		waitUntilHealthy(t, cluster)
	}
	for _, name := range names { // The disk is emptied under the running process.
		require.NoError(t, os.Rename(cluster.GetNode(name).DataDir, filepath.Join(t.TempDir(), name)))
		waitUntilHealthy(t, cluster)
	}
	output, err := runAdminCommand(t, cluster, "verify", "--dev-dir", cluster.Directory)
	require.NoError(t, err, output)
	waitForLogCount(t, c, api.ReadOptions{NoCache: true, NoReadCache: true}, fmt.Sprint(packCount))

	wipeNodes(t, cluster, names...)
	// One more pack has the tenant's document key. The controller writes the current hour's usage again, but not that of an ended hour.
	lostCountPattern := fmt.Sprint(packCount + 1)
	if time.Since(startHour)+devclustertest.Timeout >= time.Hour {
		lostCountPattern = fmt.Sprintf("(%d|%d)", packCount+1, packCount+2)
	}
	waitForStatusFailure(t, cluster, lostCountPattern+" objects are lost")
	require.False(t, isNodeReady(cluster, names[0]) && isNodeReady(cluster, names[1]))
}

func TestStatusNamesAFrozenStoreAndTheAgeOfTheBacklog(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devclustertest.Options{Environment: []string{"ZORVANE_SWEEP_INTERVAL=1s"}})
	c := cluster.Admin.WithToken(cluster.CreateTenant("acme", nil))
	waitUntilHealthy(t, cluster)
	cluster.SignalNode("object-store-0", syscall.SIGSTOP)
	_, err := c.Ingest(t.Context(), client.IngestRequest{Table: tenant.Logs, Body: []byte(`{"message": "waits"}`)})
	require.NoError(t, err)
	output, err := runAdminCommand(t, cluster, "status")
	require.Error(t, err)
	require.Contains(t, output, "object store object-store-0 does not answer")
	waitForStatusFailure(t, cluster, `partition \d+ has a backlog of 1 records .* at least 3\d s old`)

	cluster.SignalNode("object-store-0", syscall.SIGCONT)
	waitUntilHealthy(t, cluster)
	waitForLogCount(t, c, api.ReadOptions{}, "1")
}
