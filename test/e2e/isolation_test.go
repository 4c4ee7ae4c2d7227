package e2e

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tools/bench"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

// The ratios between noisy and calm blocks need CPUs of their own, so only the gates and the failures of scans are judged.
func TestQuietTenantsKeepTheirPromisesBesideNoisyOnes(t *testing.T) {
	cluster := devclustertest.Start(t, devclustertest.Options{})
	target, err := bench.LoadTarget(cluster.Directory)
	require.NoError(t, err)
	config := bench.Config{Seed: 1, Tenants: 50, Duration: 4 * time.Second, RequestEvents: 100, Concurrency: 512, FreshnessProbes: 4, DriverCount: 1}
	for _, name := range []string{"in-quota", "many-noisy", "awkward"} {
		report, err := bench.RunScenario(t.Context(), config, bench.ScenarioConfig{
			Scenario: name, Pairs: 1, PeakRate: 60_000, SpikeInFlight: 64, Scans: 6, ScanEvents: 60_000, Ramp: time.Second, Warmup: time.Second,
			Awkward: []string{"tiny", "years", "huge-values", "trickle", "twice"},
		}, target, io.Discard)
		require.NoError(t, err)
		report.Print(t.Output())
		require.Empty(t, report.Violations)
		assert.Empty(t, report.ListMissedGates(), name)
		for _, check := range report.Checks {
			if strings.HasPrefix(check.Name, "scans that failed") {
				assert.True(t, check.Passed, "%s: %+v", name, check)
			}
		}
		assert.Positive(t, report.Groups[0].Noisy.Freshness.Count, "no freshness was measured")
	}
}

func TestShardGrowsAndShrinksAndUsageCountsDuplicates(t *testing.T) {
	// With these rates, the load below needs two overflow partitions.
	t.Setenv("ZORVANE_SHARED_RATE_MIB", "0.25")
	t.Setenv("ZORVANE_OVERFLOW_RATE_MIB", "1")
	cluster := devclustertest.Start(t, devclustertest.Options{})
	target, err := bench.LoadTarget(cluster.Directory)
	require.NoError(t, err)
	driver := bench.NewDriver(bench.Config{Seed: 1, Rate: 2500, RequestEvents: 100, Concurrency: 64, ResendFraction: 1, DriverCount: 1}, target)
	tenants, err := driver.CreateTenants(t.Context(), "t", 1, nil)
	require.NoError(t, err)
	owner := client.New(client.Config{URLs: target.GatewayURLs, Token: tenants[0].Key})

	waitForOverflow := func(isExpected func(count int) bool, whileWaiting func()) {
		require.Eventually(t, func() bool {
			whileWaiting()
			status, err := owner.GetUsage(t.Context())
			return err == nil && isExpected(len(status.Shard.Overflow))
		}, 2*time.Minute, 10*time.Millisecond)
	}
	waitForOverflow(func(count int) bool { return count >= 2 }, func() { driver.RunIngest(t.Context(), driver.NewIngestLoad(tenants), time.Now().Add(2*time.Second)) })
	waitForOverflow(func(count int) bool { return count == 0 }, func() { time.Sleep(time.Second) })

	require.NoError(t, driver.Verify(t.Context(), tenants))
	require.Empty(t, driver.ListViolations())
	status, err := owner.GetUsage(t.Context())
	require.NoError(t, err)
	require.GreaterOrEqual(t, status.Usage.DuplicateRequests, int64(len(tenants[0].ListRequests())))
	require.Zero(t, status.LagBytes)
}
