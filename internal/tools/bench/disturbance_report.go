package bench

import (
	"fmt"
	"io"
	"slices"
	"time"
)

const (
	// judgedInterval is the length of the parts of a period. Its gates apply to the worst one.
	judgedInterval = 10 * time.Second
	// The gates of the archive's queries, in milliseconds.
	maxIDSearchLatency, maxScanLatency = 5000, 60_000
	// maxIDSearchReads is a target, which a search without a token index misses.
	maxIDSearchReads = 1000
	// maxRowsPerNewRow is the gate of the rows that refreshes report. They omit background scans.
	maxRowsPerNewRow = 10
)

// splitPeriod returns the consecutive parts of p of length judgedInterval. It omits a last part of up to half of that.
func splitPeriod(p period) (parts []period) {
	for start := p.start; p.end.Sub(start) > judgedInterval/2; start = start.Add(judgedInterval) {
		parts = append(parts, period{start, start.Add(min(judgedInterval, p.end.Sub(start)))})
	}
	return parts
}

// judge returns the gates of every period for the quiet tenants, and those of the spike and the archive.
func (r *disturbanceRun) judge(quiet []*Tenant) (checks []Check) {
	addGate := func(name string, value, limit float64) {
		checks = append(checks, newMaxCheck(name, value, limit).markAsGate())
	}
	latenessSamples := listLatenessSamples(quiet)
	for _, p := range r.periods {
		var ingest, lateness, panels, freshness float64
		for _, part := range splitPeriod(p.whole) {
			ingest = max(ingest, r.Summarize(quiet, part.start, part.end).Ingest.P99)
			lateness = max(lateness, newDistribution(latenessSamples, getOffset(part.start), getOffset(part.end)).P99)
		}
		for _, part := range splitPeriod(p.period) {
			report := r.Summarize(quiet, part.start, part.end)
			if panels = max(panels, report.Panels.P99); !r.quorumLoss.Load().containsTime(part.start) {
				freshness = max(freshness, report.Freshness.P99)
			}
		}
		whole, queries := r.Summarize(quiet, p.whole.start, p.whole.end), r.Summarize(quiet, p.start, p.end)
		addGate(p.name+": ingest p99, ms", ingest, promisedIngest)
		checks = append(checks, newMaxCheck(p.name+": the driver's own lateness p99, ms", lateness, maxDriverLateness))
		addGate(p.name+": throttled attempts and failed requests", float64(whole.ThrottledAttempts+whole.Ingest.FailureCount), 0)
		addGate(p.name+": panel p99, ms", panels, maxPanelLatency)
		addGate(p.name+": failed panels", float64(queries.Panels.FailureCount), 0)
		if total := panelGroups(queries.PanelGroups).sumWindows(); p.name == calmName && total.NewRows > 0 {
			addGate(p.name+": rows scanned per new row", float64(total.RowsScanned)/total.NewRows, maxRowsPerNewRow)
		}
		if p.name != noQuorum {
			addGate(p.name+": freshness p99, ms", freshness, promisedFreshness.Seconds()*1e3)
		}
		if alerts := newDistribution(r.alerts.samples, getOffset(p.start), getOffset(p.end)); alerts.Count > 0 {
			addGate(p.name+": delay of alert rules p99, ms", alerts.P99, promisedFreshness.Seconds()*1e3)
		}
	}
	start, end := r.periods[0].start, time.Now()
	addGate("polls of alert rules in the state error", float64(newDistribution(r.alerts.samples, getOffset(start), getOffset(end)).FailureCount), 0)
	checks = append(checks, newMinCheck("spike: accepted at first try, %", r.spiker.computeFirstTryPercentage(), minSpikeFirstTryPercentage).markAsGate())
	addGate("spike: ingest p99, ms", r.Summarize([]*Tenant{r.spiker}, start, end).Ingest.P99, promisedIngest)
	if r.archive == nil {
		return checks
	}
	for index, s := range r.archive.scanSamples {
		checks = append(checks, Check{
			Name: "scan of " + archiveScans[index].name + ", ms", Value: s.latency.Seconds() * 1e3, Limit: maxScanLatency,
			Passed: !s.hasFailed && s.latency <= maxScanLatency*time.Millisecond, IsGate: true,
		})
	}
	searches := r.Summarize([]*Tenant{r.archive.tenant}, start, r.periods[1].end).Searches
	addGate(fmt.Sprintf("slowest of %d ID searches, calm and beside the three failures, ms", searches.Count), searches.Max, maxIDSearchLatency)
	addGate("failed ID searches", float64(searches.FailureCount), 0)
	if readCounts := r.archive.searchReadCounts; len(readCounts) > 0 {
		checks = append(checks, newMaxCheck("most object reads of an ID search", float64(slices.Max(readCounts)), maxIDSearchReads))
	}
	return checks
}

func printChecks(output io.Writer, checks []Check) {
	for _, check := range checks {
		verdict, kind := "MISS", "target"
		if check.Passed {
			verdict = "pass"
		}
		if check.IsGate {
			kind = "gate"
		}
		fmt.Fprintf(output, "%s %-6s  %s: %.2f (limit %.2f)\n", verdict, kind, check.Name, check.Value, check.Limit)
	}
}
