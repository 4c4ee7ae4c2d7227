// Package e2e tests the product as its users run it: the real binary, with one process per node.
package e2e

import (
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/tools/bench"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
	"github.com/zorvane/zorvane/test/storedfiles"
)

func TestMain(m *testing.M) { devclustertest.Main(m) }

func TestReferenceWorkloadIsStoredOnceThroughCrashesAndRestart(t *testing.T) {
	const tenantCount, duration = 4000, 20 * time.Second
	cluster := devclustertest.Start(t, devclustertest.Options{})
	target, err := bench.LoadTarget(cluster.Directory)
	require.NoError(t, err)
	driver := bench.NewDriver(bench.Config{
		Seed: 1, Rate: 40_000, RequestEvents: 250, Concurrency: 512, ResendFraction: 0.2, Dashboards: 5, FreshnessProbes: 1, DriverCount: 1,
	}, target)
	tenants, err := driver.CreateTenants(t.Context(), "t", tenantCount, nil)
	require.NoError(t, err)

	start := time.Now()
	var load sync.WaitGroup
	defer load.Wait()
	load.Go(func() { driver.RunMainJob(t.Context(), tenants, start.Add(duration)) })
	for _, name := range []string{"writer-1", "queue-0", "gateway-1"} {
		time.Sleep(duration / 5)
		cluster.SignalNode(name, syscall.SIGKILL)
	}
	time.Sleep(duration / 5)
	nodes := cluster.ListNodes("")
	cluster.Stop(syscall.SIGKILL)
	cluster.Restart()
	load.Wait()
	for _, n := range nodes {
		require.Equal(t, n.URL, cluster.GetNode(n.Name).URL)
		require.NotEqual(t, n.PID, cluster.GetNode(n.Name).PID)
	}

	report := driver.Summarize(tenants, start, start.Add(duration))
	require.Positive(t, report.FailedAttempts, "the faults must have caused retries")
	require.Zero(t, report.Ingest.FailureCount, "every request must be acknowledged after its retries")
	require.NoError(t, driver.Verify(t.Context(), tenants))
	require.Empty(t, driver.ListViolations())

	t.Run("DuckDB finds the same events", func(t *testing.T) {
		storedfiles.SkipWithoutDuckDB(t)
		assert.Empty(t, storedfiles.ListViolations(t, cluster, tenants))
		require.NoError(t, cluster.Admin.Compact(t.Context()))
		assert.Empty(t, storedfiles.ListViolations(t, cluster, tenants))
	})
}
