package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

// startSkewedCluster returns a cluster, and a function that skews the wall clocks of its metastore members and catalogs.
func startSkewedCluster(t *testing.T) (cluster *devclustertest.Cluster, setSkew func(skew string)) {
	t.Parallel()
	directory := t.TempDir()
	cluster = devclustertest.Start(t, devclustertest.Options{Environment: []string{
		"ZORVANE_FAILPOINT_DIRECTORY=" + directory, "ZORVANE_SWEEP_INTERVAL=200ms", "ZORVANE_FLUSH_INTERVAL=200ms",
		"ZORVANE_COMPACTION_INTERVAL=1s", "ZORVANE_MINUTE_TIER_INTERVAL=4s", "ZORVANE_HOUR_TIER_INTERVAL=20s",
	}})
	return cluster, func(skew string) {
		time.Sleep(time.Second) // The controller dates the commits so far.
		for _, n := range slices.Concat(cluster.ListNodes("metastore"), cluster.ListNodes("catalog")) {
			require.NoError(t, os.WriteFile(filepath.Join(directory, n.Name), []byte("clock/skew="+skew), 0o600))
		}
		time.Sleep(time.Second) // The nodes read their files.
	}
}

// storeEvent returns once the tenant of c has expectedCount events.
func storeEvent(t *testing.T, c *client.Client, expectedCount int) {
	_, err := c.Ingest(t.Context(), client.IngestRequest{Table: tenant.Logs, Body: fmt.Appendf(nil, `{"number": %d}`, expectedCount)})
	require.NoError(t, err)
	waitForLogCount(t, c, api.ReadOptions{}, fmt.Sprint(expectedCount))
}

func TestClockJumpsNeitherHastenNorStopExpiryAndMerges(t *testing.T) {
	const retention = 20 * time.Second
	cluster, setSkew := startSkewedCluster(t)
	var group sync.WaitGroup
	defer group.Wait()
	for index, skew := range []string{"0s", "-24h", "0s", "8760h", "0s"} {
		setSkew(skew)
		id, sendTime := fmt.Sprint("tenant-", index), time.Now()
		storeEvent(t, cluster.Admin.WithToken(cluster.CreateTenant(id, map[string]any{"retention": retention.String()})), 1)
		group.Go(func() {
			assert.Eventually(t, func() bool {
				list, err := cluster.Admin.ListFiles(t.Context(), id, tenant.Logs)
				return err == nil && len(list.Files) == 0
			}, devclustertest.Timeout, 100*time.Millisecond, "the event of %s has not expired", id)
			assert.GreaterOrEqual(t, time.Since(sendTime), retention, id)
		})
	}

	// No merge of the writers' files has all of these, and the final tier has at most two windows of them.
	merged := cluster.Admin.WithToken(cluster.CreateTenant("merged", nil))
	start := time.Now()
	for count := 1; count <= 5; count++ {
		storeEvent(t, merged, count)
		time.Sleep(time.Second)
	}
	maxFileCount := 2 + int(time.Since(start)/(20*time.Second))
	require.Eventually(t, func() bool {
		list, err := cluster.Admin.ListFiles(t.Context(), "merged", tenant.Logs)
		return err == nil && len(list.Files) <= maxFileCount
	}, devclustertest.Timeout, 100*time.Millisecond)
}

// To the controller, a jump ahead is downtime.
func TestCreditOfDowntimeExpiresOnlyEarlierEvents(t *testing.T) {
	cluster, setSkew := startSkewedCluster(t)
	earlier := cluster.Admin.WithToken(cluster.CreateTenant("earlier", map[string]any{"retention": "12h"}))
	later := cluster.Admin.WithToken(cluster.CreateTenant("later", map[string]any{"retention": "12h"}))
	storeEvent(t, earlier, 1)
	require.NoError(t, cluster.Admin.Compact(t.Context()))
	waitForReport := func(expected bool) {
		require.Eventually(t, func() bool {
			status, err := cluster.Admin.GetClusterStatus(t.Context())
			return err == nil && expected == slices.ContainsFunc(status.Problems, func(problem api.Problem) bool {
				return problem.Code == "retention_behind" && strings.HasPrefix(problem.Message, "1 events") && strings.Contains(problem.Message, "credit-downtime 24h")
			})
		}, devclustertest.Timeout, 100*time.Millisecond)
	}
	setSkew("24h")
	waitForReport(true)
	storeEvent(t, later, 1)
	waitForLogCount(t, earlier, api.ReadOptions{}, "1")

	output, err := exec.Command(devclustertest.GetBinary(t), "metastore-admin", "credit-downtime", "--dev-dir", cluster.Directory, "1000h").CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "up to 24h0m")
	waitForLogCount(t, earlier, api.ReadOptions{}, "0")
	waitForReport(false)
	waitForLogCount(t, later, api.ReadOptions{}, "1")
}
