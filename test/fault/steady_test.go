package fault

import (
	"context"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/tools/bench"
)

// A day lasts 4 s here. docs/scale.md has the long form.
func TestSteadyStateLeavesNothingBehind(t *testing.T) {
	const retention, duration = 28 * time.Second, 34 * time.Second
	h := startHarness(t, options{
		objectStoreCount: 2,
		environment: []string{
			// A round of compaction spans several flushes, as by default. With one, it would copy each segment and merge none.
			"ZORVANE_FLUSH_INTERVAL=200ms",
			"ZORVANE_COMPACTION_INTERVAL=500ms", "ZORVANE_MINUTE_TIER_INTERVAL=2s", "ZORVANE_HOUR_TIER_INTERVAL=4s", "ZORVANE_RETENTION_GRACE_PERIOD=0s",
			"ZORVANE_BACKUP_INTERVAL=2s", "ZORVANE_BACKUP_COUNT=2", "ZORVANE_SCRUB_INTERVAL=2m", "ZORVANE_DEDUPLICATION_WINDOW=8s",
		},
		load: bench.Config{Retention: retention, Dashboards: 2},
	})
	start := time.Now()
	h.driver.RunMainJob(t.Context(), h.tenants, start.Add(duration))
	const claimsMetric = `zorvane_queue_backlog_bytes{class="claims"}`
	claimBytes := h.readMetric(claimsMetric, "queue-0")
	require.NoError(t, h.driver.Verify(t.Context(), h.tenants))
	h.assertNoViolations("query results", h.driver.ListViolations())
	report := h.driver.Summarize(h.tenants, start, start.Add(duration))
	require.Zero(t, report.Ingest.FailureCount+report.Panels.FailureCount)
	for _, tier := range []string{"minute", "hour", "final"} {
		h.waitForMetric(fmt.Sprintf(`zorvane_compactor_rows_total{method="encoded",tier=%q}`, tier), 1, h.listNames("compactor")...)
	}

	// Whatever a day leaves behind would grow without limit, so everything must go once the last day expires.
	for _, owner := range h.tenants {
		_, err := h.Admin.PutTenant(t.Context(), owner.ID, map[string]any{"retention": "1s", "query_timeout": "1s"})
		require.NoError(t, err)
	}
	for tier := range packmeta.Tier(packmeta.TierCount) {
		if tier != packmeta.TierUsage && tier != packmeta.TierKey { // These belong to the tenants, and do not expire with their events.
			h.waitUntilMetricIsBelow(formatEntriesMetric(tier), 1, "catalog-0")
		}
	}
	tenants, err := h.Admin.ListTenants(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, len(tenants), h.readMetric(formatEntriesMetric(packmeta.TierKey), "catalog-0"))
	h.waitUntilMetricIsBelow(claimsMetric, claimBytes*0.9, "queue-0")
	h.waitUntil("only the packs of usage and keys are left", func(context.Context) error {
		usageCount := int(h.readMetric(formatEntriesMetric(packmeta.TierUsage), "catalog-0"))
		require.LessOrEqual(t, usageCount, 2, "usage has one pack for each hour, and the test spans at most two")
		expectedCount := len(tenants) + usageCount
		if entryCount := int(h.readMetric("zorvane_catalog_entries", "catalog-0")); entryCount != expectedCount {
			return fmt.Errorf("the catalog has %d entries: expected %d", entryCount, expectedCount)
		}
		for _, store := range h.ListNodes("object-store") {
			if packs := listPacks(t, store.DataDir); len(packs) != expectedCount {
				return fmt.Errorf("%s has %d packs: expected %d", store.Name, len(packs), expectedCount)
			}
		}
		return nil
	})
}

func formatEntriesMetric(tier packmeta.Tier) string {
	return fmt.Sprintf(`zorvane_catalog_entries{tier=%q}`, tier)
}

func (h *harness) waitUntilMetricIsBelow(metricName string, limit float64, name string) {
	h.t.Helper()
	h.waitUntil(fmt.Sprintf("%s is below %v", metricName, limit), func(ctx context.Context) error {
		metrics, err := h.readMetrics(ctx, name)
		if value, exists := metrics[metricName]; err == nil && (value >= limit || !exists) {
			return fmt.Errorf("its value on %s is %v, and exists is %v", name, value, exists)
		}
		return err
	})
}

func listPacks(t *testing.T, dataDirectory string) (paths []string) {
	require.NoError(t, filepath.WalkDir(dataDirectory, func(path string, _ fs.DirEntry, _ error) error {
		if strings.Contains(path, "/"+packmeta.PackObjectPrefix) {
			paths = append(paths, path)
		}
		return nil
	}))
	return paths
}
