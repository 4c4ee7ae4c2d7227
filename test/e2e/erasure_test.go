package e2e

import (
	"crypto/rand"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
	"github.com/zorvane/zorvane/test/storedfiles"
)

func startErasureCluster(t *testing.T, environment ...string) *devclustertest.Cluster {
	return devclustertest.Start(t, devclustertest.Options{
		Arguments: []string{"--object-faults", "none"},
		Environment: append([]string{
			"ZORVANE_GARBAGE_GRACE_PERIOD=1s", "ZORVANE_SWEEP_INTERVAL=200ms", "ZORVANE_BACKUP_INTERVAL=2s", "ZORVANE_BACKUP_COUNT=1", "ZORVANE_ERASURE_DELAY=1s",
			"ZORVANE_BULK_PATH=on", "ZORVANE_MAX_DATA_BYTES=16777216", "ZORVANE_MAX_CLAIMS_BYTES=16777216", "ZORVANE_HISTORY_RETENTION=4s",
		}, environment...),
	})
}

func TestDeletedTenantsEventsLeaveEveryDiskBesideALongQueryTimeout(t *testing.T) {
	cluster, marker := startErasureCluster(t), rand.Text()
	other := cluster.Admin.WithToken(cluster.CreateTenant("other", map[string]any{"query_timeout": "100h"}))
	ingestMarkedEvent(t, other, "other")
	for _, path := range []string{"inline", "bulk"} {
		sender := cluster.Admin.WithToken(cluster.CreateTenant(path, map[string]any{"ingest_path": path}))
		_, err := sender.Ingest(t.Context(), client.IngestRequest{Table: tenant.Logs, Body: fmt.Appendf(nil, `{"message": %q}`, marker)})
		require.NoError(t, err)
	}
	require.NoError(t, cluster.Admin.Compact(t.Context()))
	require.NotEmpty(t, storedfiles.ListFilesWithText(cluster.Directory, marker))

	for _, id := range []string{"inline", "bulk"} {
		_, err := cluster.Admin.DeleteTenant(t.Context(), id)
		require.NoError(t, err)
	}
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		assert.Empty(collect, storedfiles.ListFilesWithText(cluster.Directory, marker))
	}, devclustertest.Timeout, 5*pollInterval)
	waitForLogCount(t, other, api.ReadOptions{NoCache: true, NoReadCache: true}, "1")
}

// listKeyObjects returns the contents of the stored objects that have the size of a key.
func listKeyObjects(t *testing.T, cluster *devclustertest.Cluster) (keys []string) {
	require.NoError(t, filepath.WalkDir(cluster.GetNode("object-store-0").DataDir, func(path string, _ fs.DirEntry, _ error) error {
		if contents, _ := os.ReadFile(path); len(contents) == packmeta.DocumentKeyBytes && strings.Contains(path, packmeta.PackObjectPrefix) {
			keys = append(keys, string(contents))
		}
		return nil
	}))
	return keys
}

func TestDeletedTenantsDocumentsAndTheirKeyLeaveEveryDisk(t *testing.T) {
	t.Parallel()
	cluster, marker := startErasureCluster(t), rand.Text()
	owner := cluster.Admin.WithToken(cluster.CreateTenant("deleted", nil))
	require.NoError(t, owner.PutDashboard(t.Context(), api.Dashboard{ID: "overview", Title: marker}))
	require.Empty(t, storedfiles.ListFilesWithText(cluster.Directory, marker))
	keys := listKeyObjects(t, cluster)
	require.Len(t, keys, 1)
	other := cluster.Admin.WithToken(cluster.CreateTenant("other", nil))
	require.NoError(t, other.PutDashboard(t.Context(), api.Dashboard{ID: "overview", Title: "kept"}))

	_, err := cluster.Admin.DeleteTenant(t.Context(), "deleted")
	require.NoError(t, err)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		assert.Empty(collect, storedfiles.ListFilesWithText(cluster.Directory, keys[0]))
	}, devclustertest.Timeout, 5*pollInterval)

	// Restarted gateways have no key. The catalogs serve it from memory while the bucket does not answer.
	cluster.SignalNode("object-store-0", syscall.SIGSTOP)
	defer cluster.SignalNode("object-store-0", syscall.SIGCONT)
	for _, gateway := range cluster.ListNodes("gateway") {
		cluster.SignalNode(gateway.Name, syscall.SIGKILL)
	}
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		dashboard, err := other.GetDashboard(t.Context(), "overview")
		require.NoError(collect, err)
		assert.Equal(collect, "kept", dashboard.Title)
	}, devclustertest.Timeout, pollInterval)
	require.NoError(t, other.PutDashboard(t.Context(), api.Dashboard{ID: "overview", Title: "changed"}))
}
