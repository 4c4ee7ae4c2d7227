package e2e

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
	"github.com/zorvane/zorvane/test/knownbugs"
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

// The control deletes a tenant without a dashboard.
func TestKnownBugDeletedDashboardStaysOnMetastoreDisks(t *testing.T) {
	cluster, marker := startErasureCluster(t), rand.Text()
	owner := cluster.Admin.WithToken(cluster.CreateTenant("deleted", nil))
	if !knownbugs.IsControl() {
		require.NoError(t, owner.PutDashboard(t.Context(), api.Dashboard{ID: "overview", Title: marker}))
	}
	_, err := cluster.Admin.DeleteTenant(t.Context(), "deleted")
	require.NoError(t, err)
	var paths []string
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		paths = storedfiles.ListFilesWithText(cluster.Directory, marker)
		assert.False(collect, slices.ContainsFunc(paths, func(path string) bool { return !strings.Contains(path, "metastore-") }), "the backups have it: %v", paths)
	}, devclustertest.Timeout, 5*pollInterval)
	knownbugs.ReportResult(t, len(paths) > 0, "after the backups were pruned, these files have the dashboard: %v", paths)
}
