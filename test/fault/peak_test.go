package fault

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/zorvane/zorvane/internal/tools/bench"
)

const (
	// peakFaultDuration exceeds the freshness target, so the cluster must work around the failed node to meet it.
	peakFaultDuration = 35 * time.Second
	peakCalmDuration  = 20 * time.Second
	// peakWarmupDuration lasts until compaction runs, which takes a fifth of the CPU.
	peakWarmupDuration = 65 * time.Second
	peakBodyCount      = 2000
	// minSentFraction leaves room for the variance of Poisson arrivals.
	minSentFraction = 0.95
)

// TestOneNodeFailsAtPeak is a benchmark: it needs a machine that runs nothing else, so it runs one cluster at a time.
func TestOneNodeFailsAtPeak(t *testing.T) {
	if *peakRateFlag < 0 {
		t.Skip("-fault.peak is not set")
	}
	for _, role := range roles {
		kinds := []string{"down", "pause"}
		if role == "gateway" {
			kinds = append(kinds, "isolate") // Its clients still reach it.
		}
		for _, kind := range kinds {
			t.Run(role+" "+kind, func(t *testing.T) {
				h := startHarness(t, options{
					isBenchmark: true, objectStoreCount: 3, tenantCount: 1000, queryTimeout: "30s",
					// Replaced objects would fill a small disk within the default grace period.
					environment: []string{"ZORVANE_GARBAGE_GRACE_PERIOD=1s"},
					load:        bench.Config{Rate: *peakRateFlag, RequestEvents: 250, FreshnessProbes: 2, Failover: true},
				})
				h.startPooledLoad()
				time.Sleep(peakWarmupDuration)
				start := time.Now()
				time.Sleep(peakCalmDuration)
				e := h.runEpisode(peakFaultDuration, fault{kind: findFaultKind(kind), role: role})
				time.Sleep(peakCalmDuration / 2) // The last requests and queries of the episode finish.
				h.waitForProbes(e.recovered)
				h.stopLoad()
				for _, period := range []episode{{description: "no fault", start: start, healed: e.start, recovered: e.start}, e} {
					report := h.driver.Summarize(h.tenants, period.start, period.recovered)
					description, isMet := describeTimes(period, report, report.Panels)
					t.Logf("%s; %.0f events/s, %d throttled attempts", description, report.EventsPerSecond, report.ThrottledAttempts)
					assert.True(t, isMet, "a time target is missed")
					// A driver that is behind its schedule has not sent the period's last requests, so they have no latency.
					scheduledEvents := *peakRateFlag * period.recovered.Sub(period.start).Seconds()
					assert.Greater(t, float64(report.AcknowledgedEvents), minSentFraction*scheduledEvents, "the driver fell behind its schedule")
				}
				h.logIngestTimeline(start, e.recovered)
				assert.NoError(t, h.driver.Verify(t.Context(), h.tenants))
				h.assertNoViolations("query results", h.driver.ListViolations())
			})
		}
	}
}

// logIngestTimeline distinguishes a miss that the fault caused from one that compaction or the fair queueing of large tenants did.
func (h *harness) logIngestTimeline(start, end time.Time) {
	const step, largeCount = 5 * time.Second, 10
	for name, tenants := range map[string][]*bench.Tenant{"largest": h.tenants[:largeCount], "other": h.tenants[largeCount:]} {
		var latencies []int
		for from := start; from.Before(end); from = from.Add(step) {
			latencies = append(latencies, int(h.driver.Summarize(tenants, from, from.Add(step)).Ingest.P99))
		}
		h.t.Logf("p99 of the %s tenants for each %v, in ms: %v", name, step, latencies)
	}
}

// startPooledLoad runs dashboards and an ingest load that takes little CPU to generate.
func (h *harness) startPooledLoad() {
	load := h.driver.NewIngestLoad(h.tenants)
	load.Pool = h.driver.NewBodyPool(load.BodyFormat, peakBodyCount, time.Minute)
	if *peakRateFlag == 0 {
		load.Concurrency, load.GetRate = 256, func(time.Duration) float64 { return 0 }
	}
	h.startClients(
		func(ctx context.Context) { h.driver.RunIngest(ctx, load, farFuture) },
		func(ctx context.Context) { h.driver.RunDashboards(ctx, h.tenants, 20, farFuture) },
	)
}
