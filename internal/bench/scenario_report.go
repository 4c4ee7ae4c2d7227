package bench

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

// The targets for quiet tenants, with times in milliseconds.
const (
	maxSlowdown, minAllowance = 1.25, 10
	maxFreshness              = 5000
	maxFaultIngest            = 300
)

// Check is the verdict on one target.
type Check struct {
	Name   string  `json:"name"`
	Value  float64 `json:"value"`
	Limit  float64 `json:"limit"`
	Passed bool    `json:"passed"`
}

func newMaxCheck(name string, value, limit float64) Check {
	return Check{Name: name, Value: value, Limit: limit, Passed: value <= limit}
}

func newMinCheck(name string, value, limit float64) Check {
	return Check{Name: name, Value: value, Limit: limit, Passed: value >= limit}
}

// GroupReport compares the phases for one group of tenants.
type GroupReport struct {
	Name  string  `json:"name"`
	Calm  *Report `json:"calm"`
	Noisy *Report `json:"noisy"`
}

// ScenarioReport is the result of a scenario.
type ScenarioReport struct {
	Scenario string  `json:"scenario"`
	Seed     uint64  `json:"seed"`
	PeakRate float64 `json:"peak_rate"`
	// Groups are "neighbors", which share most with the first noisy tenant, "largest", the quiet tenants with the most
	// traffic, "others" and "noisy".
	Groups []GroupReport `json:"groups"`
	// CalmCores and NoisyCores are the CPU seconds per second, by role.
	CalmCores  map[string]float64 `json:"calm_cores,omitempty"`
	NoisyCores map[string]float64 `json:"noisy_cores,omitempty"`
	Checks     []Check            `json:"checks"`
	Timeline   []TimelinePoint    `json:"timeline"`
	Violations []string           `json:"violations"`
}

func (r *Report) countRefusals() int {
	return r.ThrottledAttempts + r.FailedAttempts + r.Panels.FailureCount
}

func (s *scenarioRun) buildReport(ctx context.Context, observed *observations) *ScenarioReport {
	s.completeTimeline(observed.points)
	report := &ScenarioReport{Scenario: s.Scenario, Seed: s.config.Seed, PeakRate: s.PeakRate, Timeline: observed.points}
	summarize := func(name string, tenants []*Tenant) GroupReport {
		return GroupReport{Name: name, Calm: s.Summarize(tenants, s.calmStart, s.noisyStart), Noisy: s.Summarize(tenants, s.noisyStart, s.noisyEnd)}
	}
	report.Groups = []GroupReport{summarize("neighbors", s.neighbors), summarize("largest", s.population[:largestCount]), summarize("others", s.population[largestCount:])}
	for _, group := range report.Groups {
		report.Checks = append(report.Checks, s.checkQuietGroup(group)...)
	}
	report.Groups = append(report.Groups, summarize("noisy", s.noisy))
	for _, a := range s.actors {
		report.Checks = append(report.Checks, a.check(ctx, observed.points)...)
	}
	if first, last := observed.cpu[0], observed.cpu[2]; len(last) > 1 {
		report.CalmCores, report.NoisyCores = subtractCPU(observed.cpu[1], first), subtractCPU(last, observed.cpu[1])
		for role := range report.CalmCores {
			report.CalmCores[role] /= s.config.Duration.Seconds()
			report.NoisyCores[role] /= s.config.Duration.Seconds()
		}
		restartCount := 0
		for index := range last {
			if last[index].StartTime-first[index].StartTime >= 1 {
				restartCount++
			}
		}
		report.Checks = append(report.Checks, newMaxCheck("processes that restarted", float64(restartCount), 0))
	}
	return report
}

// minJudgedSamples is the number of samples below which a p99 is too close to the maximum to compare.
const minJudgedSamples = 500

func (s *scenarioRun) checkQuietGroup(group GroupReport) []Check {
	checks := []Check{newMaxCheck(group.Name+": 429s and failures", float64(group.Noisy.countRefusals()), 0)}
	compare := func(name string, calm, noisy Distribution) {
		if min(calm.Count, noisy.Count) >= minJudgedSamples || group.Name == "neighbors" {
			checks = append(checks, newMaxCheck(group.Name+": "+name+" p99, ms", noisy.P99, max(calm.P99*maxSlowdown, calm.P99+minAllowance)))
		}
	}
	freshnessLimit := float64(maxFreshness)
	if s.hasFault() {
		freshnessLimit = promisedFreshness.Seconds() * 1e3
		checks = append(checks, newMaxCheck(group.Name+": ingest p99, ms", group.Noisy.Ingest.P99, maxFaultIngest))
	} else {
		compare("ingest", group.Calm.Ingest, group.Noisy.Ingest)
		compare("panel", group.Calm.Panels, group.Noisy.Panels)
	}
	if !s.config.AllowStale {
		checks = append(checks, newMaxCheck(group.Name+": freshness p99, ms", group.Noisy.Freshness.P99, freshnessLimit))
	}
	return checks
}

// Print writes the report as text, without the timeline.
func (r *ScenarioReport) Print(output io.Writer) {
	fmt.Fprintf(output, "scenario %s, seed %d, peak %.0f events/s\n", r.Scenario, r.Seed, r.PeakRate)
	fmt.Fprintf(output, "%-16s %9s %9s  %-23s %-23s %s\n", "tenants, phase", "events/s", "refusals", "ingest p50/p99 ms (n)", "query p50/p99 ms (n)", "freshness p50/p99 ms (n)")
	format := func(d Distribution) string { return fmt.Sprintf("%.1f/%.1f (%d)", d.P50, d.P99, d.Count) }
	printRow := func(name string, phase *Report) {
		fmt.Fprintf(output, "%-16s %9.0f %9d  %-23s %-23s %s\n", name, phase.EventsPerSecond, phase.countRefusals(), format(phase.Ingest), format(phase.Panels), format(phase.Freshness))
	}
	for _, group := range r.Groups {
		printRow(group.Name+", calm", group.Calm)
		printRow(group.Name+", noisy", group.Noisy)
	}
	var cores []string
	for _, role := range slices.Sorted(maps.Keys(r.CalmCores)) {
		cores = append(cores, fmt.Sprintf("%s %.2f/%.2f", role, r.CalmCores[role], r.NoisyCores[role]))
	}
	if len(cores) > 0 {
		fmt.Fprintf(output, "cores, calm/noisy: %s\n", strings.Join(cores, ", "))
	}
	for _, check := range r.Checks {
		verdict := "MISS"
		if check.Passed {
			verdict = "pass"
		}
		fmt.Fprintf(output, "%s  %s: %.1f (limit %.1f)\n", verdict, check.Name, check.Value, check.Limit)
	}
	printViolations(output, r.Violations)
}
