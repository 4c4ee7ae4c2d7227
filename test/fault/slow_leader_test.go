package fault

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/tools/bench"
)

// One of three queue nodes answers every append, but late. A gateway that still tried it first would hedge a third of the
// requests, and under load would spend its hedge credit and then its overload limit on them.
func TestSlowQueueLeaderIsAvoided(t *testing.T) {
	h := startHarness(t, options{tenantCount: 60, objectFaults: "none", load: bench.Config{Rate: 2000, RequestEvents: 10}})
	load := h.driver.NewIngestLoad(h.tenants)
	load.IsUniform, load.ResendFraction = true, 0
	sumMetric := func(metricName string) (total float64) {
		for _, name := range h.listNames("gateway") {
			total += h.readMetric(metricName, name)
		}
		return total
	}
	heal := h.setFailpoint("queue/before-reply", "sleep:200ms", "queue-0")
	start := time.Now()
	h.driver.RunIngest(t.Context(), load, start.Add(6*time.Second))
	heal()

	report, hedgeCount := h.driver.Summarize(h.tenants, start, time.Now()), sumMetric("zorvane_gateway_append_hedges_total")
	t.Logf("%v hedges for %d requests, with a p99 of %.0f ms", hedgeCount, report.Ingest.Count, report.Ingest.P99)
	require.Positive(t, hedgeCount, "queue-0 was never tried")
	require.Less(t, hedgeCount, 0.15*float64(report.Ingest.Count))
	require.Zero(t, report.ThrottledAttempts)
	h.checkPromises()
}
