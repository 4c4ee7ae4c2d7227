package bench

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

// The gates and targets for quiet tenants, with times in milliseconds.
const (
	promisedIngest, maxPanelLatency = 300, 1000
	maxSlowdown, minAllowance       = 1.25, 10
	// A pair of blocks counts in the ratios unless, in either block, the 99th percentile of the driver's own lateness exceeds
	// maxDriverLateness. Every block counts for the gates.
	maxDriverLateness = 20
	// minJudgedSamples is the number of samples below which a p99 is too close to the maximum to compare.
	minJudgedSamples = 500
)

func computeSlowdownLimit(calmLatency float64) float64 {
	return max(calmLatency*maxSlowdown, calmLatency+minAllowance)
}

// Check is the verdict on one target, or on one gate, which must hold in every run.
type Check struct {
	Name   string  `json:"name"`
	Value  float64 `json:"value"`
	Limit  float64 `json:"limit"`
	Passed bool    `json:"passed"`
	IsGate bool    `json:"is_gate"`
}

func newMaxCheck(name string, value, limit float64) Check {
	return Check{Name: name, Value: value, Limit: limit, Passed: value <= limit}
}

func newMinCheck(name string, value, limit float64) Check {
	return Check{Name: name, Value: value, Limit: limit, Passed: value >= limit}
}

func (c Check) markAsGate() Check {
	c.IsGate = true
	return c
}

// GroupReport compares the calm blocks with the noisy ones for one group of tenants.
type GroupReport struct {
	Name string `json:"name"`
	// Calm and Noisy cover all blocks of their kind.
	Calm  *Report `json:"calm"`
	Noisy *Report `json:"noisy"`
	// IngestRatio and PanelRatio compare the p99 of each noisy block with that of the calm one before it. The control ratios
	// compare each calm block with the one before it, and so show what the measurement can resolve.
	IngestRatio        Ratio `json:"ingest_ratio"`
	IngestControlRatio Ratio `json:"ingest_control_ratio"`
	PanelRatio         Ratio `json:"panel_ratio"`
	PanelControlRatio  Ratio `json:"panel_control_ratio"`
}

// ScenarioReport is the result of a scenario.
type ScenarioReport struct {
	Scenario string  `json:"scenario"`
	Seed     uint64  `json:"seed"`
	PeakRate float64 `json:"peak_rate"`
	// Groups are "neighbors", which share most with the first noisy tenant, "largest", the quiet tenants with the most
	// traffic, "others" and "noisy". An overload from all tenants has "under half", "under share"
	// and "over share" instead, by what a tenant offers in relation to the fair share.
	Groups         []GroupReport `json:"groups"`
	DiscardedPairs int           `json:"discarded_pairs"`
	// SparePercentage is what the noisy tenants got of the capacity that the quiet ones left.
	SparePercentage float64 `json:"spare_percentage"`
	// CalmCores and NoisyCores are the CPU seconds per second, by role.
	CalmCores  map[string]float64 `json:"calm_cores,omitempty"`
	NoisyCores map[string]float64 `json:"noisy_cores,omitempty"`
	Checks     []Check            `json:"checks"`
	Timeline   []TimelinePoint    `json:"timeline"`
	Violations []string           `json:"violations"`
}

// ListMissedGates returns the gates that did not hold.
func (r *ScenarioReport) ListMissedGates() []Check {
	return slices.DeleteFunc(slices.Clone(r.Checks), func(check Check) bool { return check.Passed || !check.IsGate })
}

func (r *Report) countRefusals() int {
	return r.ThrottledAttempts + r.FailedAttempts + r.Panels.FailureCount
}

// summarizeBlocks reports on blocks of equal length together.
func (s *scenarioRun) summarizeBlocks(tenants []*Tenant, blocks []period) *Report {
	var reports []*Report
	for _, block := range blocks {
		reports = append(reports, s.Summarize(tenants, block.start, block.end))
	}
	merged := MergeReports(reports...)
	merged.EventsPerSecond /= float64(len(blocks))
	return merged
}

// listLatenessSamples returns, for each request of tenants, the time by which the driver was behind its schedule.
func listLatenessSamples(tenants []*Tenant) (samples []sample) {
	for _, t := range tenants {
		for _, r := range t.ListRequests() {
			samples = append(samples, sample{scheduled: r.scheduled, latency: r.lateness})
		}
	}
	return samples
}

// listValidPairs returns the indexes of the pairs in which the driver kept its schedule.
func (s *scenarioRun) listValidPairs() (indexes []int) {
	samples := listLatenessSamples(s.population)
	isOnTime := func(block period) bool {
		return newDistribution(samples, getOffset(block.start), getOffset(block.end)).P99 <= maxDriverLateness
	}
	for index := range s.Pairs {
		if isOnTime(s.calmBlocks[index]) && isOnTime(s.noisyBlocks[index]) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (s *scenarioRun) compareBlocks(name string, tenants []*Tenant, pairIndexes []int) GroupReport {
	listLatencies := func(blocks []period) (ingest, panels []float64) {
		for _, index := range pairIndexes {
			report := s.Summarize(tenants, blocks[index].start, blocks[index].end)
			ingest, panels = append(ingest, report.Ingest.P99), append(panels, report.Panels.P99)
		}
		return ingest, panels
	}
	calmIngest, calmPanels := listLatencies(s.calmBlocks)
	noisyIngest, noisyPanels := listLatencies(s.noisyBlocks)
	secondIndex := min(len(pairIndexes), 1)
	return GroupReport{
		Name: name, Calm: s.summarizeBlocks(tenants, s.calmBlocks), Noisy: s.summarizeBlocks(tenants, s.noisyBlocks),
		IngestRatio: computeRatio(noisyIngest, calmIngest), IngestControlRatio: computeRatio(calmIngest[secondIndex:], calmIngest),
		PanelRatio: computeRatio(noisyPanels, calmPanels), PanelControlRatio: computeRatio(calmPanels[secondIndex:], calmPanels),
	}
}

func (s *scenarioRun) buildReport(ctx context.Context, observed *observations) *ScenarioReport {
	s.completeTimeline(observed.points)
	pairIndexes := s.listValidPairs()
	report := &ScenarioReport{Scenario: s.Scenario, Seed: s.config.Seed, PeakRate: s.PeakRate, Timeline: observed.points, DiscardedPairs: s.Pairs - len(pairIndexes)}
	addGroup := func(name string, tenants []*Tenant) GroupReport {
		report.Groups = append(report.Groups, s.compareBlocks(name, tenants, pairIndexes))
		return report.Groups[len(report.Groups)-1]
	}
	addQuietGroup := func(name string, tenants []*Tenant) {
		if len(tenants) > 0 {
			report.Checks = append(report.Checks, s.checkQuietGroup(addGroup(name, tenants))...)
		}
	}
	switch {
	case len(s.noisy) > 0:
		count := min(largestCount, len(s.population))
		addQuietGroup("neighbors", s.neighbors)
		addQuietGroup("largest", s.population[:count])
		addQuietGroup("others", s.population[count:])
		addGroup("noisy", s.noisy)
		noisyRate := s.summarizeBlocks(s.noisy, s.listSettledBlocks()).EventsPerSecond * float64(s.config.DriverCount)
		report.SparePercentage = 100 * noisyRate / max(s.PeakRate-s.CalmRate, 1)
	case s.populationFactor > 0:
		underHalf, _ := s.splitByFairShare(0.5)
		addGroup("under half", underHalf)
		under, over := s.splitByFairShare(1)
		small := addGroup("under share", under).Noisy
		addGroup("over share", over)
		goodputGate, goodputTarget := float64(minGoodputPercentage), float64(targetGoodputPercentage)
		if s.Scenario == "overload-4x" {
			goodputGate, goodputTarget = minFourfoldGoodputPercentage, minGoodputPercentage
		}
		report.Checks = []Check{
			s.checkGoodput(goodputGate).markAsGate(), newMaxCheck("under share: ingest p99, ms", small.Ingest.P99, promisedIngest).markAsGate(),
			s.checkGoodput(goodputTarget), s.checkRecovery(),
		}
	default:
		calm := addGroup("all", s.population).Calm
		report.Checks = []Check{newMaxCheck("ingest p99 of the calm blocks, ms", calm.Ingest.P99, promisedIngest).markAsGate(), s.checkRecovery()}
	}
	for _, a := range s.actors {
		report.Checks = append(report.Checks, a.check(ctx)...)
	}
	s.reportCPU(report, observed.cpu)
	return report
}

func (s *scenarioRun) reportCPU(report *ScenarioReport, readings []pairCPU) {
	if len(readings) == 0 {
		return
	}
	report.CalmCores, report.NoisyCores = map[string]float64{}, map[string]float64{}
	for _, pair := range readings {
		for index, cores := range []map[string]float64{report.CalmCores, report.NoisyCores} {
			for role, seconds := range subtractCPU(pair[index+1], pair[index]) {
				cores[role] += seconds / s.config.Duration.Seconds() / float64(len(readings))
			}
		}
	}
	first, last, restartCount := readings[0][0], readings[len(readings)-1][2], 0
	for index := range last {
		if last[index].StartTime-first[index].StartTime >= 1 {
			restartCount++
		}
	}
	if len(s.target.Nodes) > 0 {
		report.Checks = append(report.Checks, newMaxCheck("processes that restarted", float64(restartCount), 0).markAsGate())
	}
}

func (s *scenarioRun) checkQuietGroup(group GroupReport) (checks []Check) {
	addGate := func(name string, value, limit float64) {
		checks = append(checks, newMaxCheck(group.Name+": "+name, value, limit).markAsGate())
	}
	addGate("429s and failures", float64(group.Noisy.countRefusals()), 0)
	addGate("ingest p99, ms", group.Noisy.Ingest.P99, promisedIngest)
	if !s.config.AllowStale {
		addGate("freshness p99, ms", group.Noisy.Freshness.P99, promisedFreshness.Seconds()*1e3)
	}
	if s.hasFault() {
		return checks
	}
	addGate("panel p99, ms", group.Noisy.Panels.P99, maxPanelLatency)
	addTarget := func(name string, ratio Ratio, calm Distribution) {
		if calm.Count >= minJudgedSamples && ratio.Count > 0 {
			checks = append(checks, newMaxCheck(group.Name+": "+name+" p99 over calm", ratio.Mean, computeSlowdownLimit(calm.P99)/calm.P99))
		}
	}
	addTarget("ingest", group.IngestRatio, group.Calm.Ingest)
	addTarget("panel", group.PanelRatio, group.Calm.Panels)
	if !s.config.AllowStale {
		checks = append(checks, newMaxCheck(group.Name+": freshness p99 without a backlog, ms", group.Noisy.Freshness.P99, maxUsualFreshness))
	}
	return checks
}

// Print writes the report as text, without the timeline.
func (r *ScenarioReport) Print(output io.Writer) {
	fmt.Fprintf(output, "scenario %s, seed %d, peak %.0f events/s\n", r.Scenario, r.Seed, r.PeakRate)
	if len(r.Groups) > 0 {
		r.printGroups(output)
	}
	var cores []string
	for _, role := range slices.Sorted(maps.Keys(r.CalmCores)) {
		cores = append(cores, fmt.Sprintf("%s %.2f/%.2f", role, r.CalmCores[role], r.NoisyCores[role]))
	}
	if len(cores) > 0 {
		fmt.Fprintf(output, "cores, calm/noisy: %s\n", strings.Join(cores, ", "))
	}
	printChecks(output, r.Checks)
	printViolations(output, r.Violations)
}

func (r *ScenarioReport) printGroups(output io.Writer) {
	fmt.Fprintf(output, "%-18s %9s %9s  %-23s %-23s %s\n", "tenants, blocks", "events/s", "refusals", "ingest p50/p99 ms (n)", "query p50/p99 ms (n)", "freshness p50/p99 ms (n)")
	format := func(d Distribution) string { return fmt.Sprintf("%.1f/%.1f (%d)", d.P50, d.P99, d.Count) }
	printRow := func(name string, phase *Report) {
		fmt.Fprintf(output, "%-18s %9.0f %9d  %-23s %-23s %s\n", name, phase.EventsPerSecond, phase.countRefusals(), format(phase.Ingest), format(phase.Panels), format(phase.Freshness))
	}
	for _, group := range r.Groups {
		printRow(group.Name+", calm", group.Calm)
		printRow(group.Name+", noisy", group.Noisy)
	}
	for _, group := range r.Groups {
		if group.IngestRatio.Count > 0 {
			fmt.Fprintf(output, "%s: p99 ratio (95%% interval) of ingest %v, of panels %v; calm over calm %v, %v\n",
				group.Name, group.IngestRatio, group.PanelRatio, group.IngestControlRatio, group.PanelControlRatio)
		}
	}
	if r.DiscardedPairs > 0 {
		fmt.Fprintf(output, "the ratios omit %d pairs in which the driver was over %d ms late\n", r.DiscardedPairs, maxDriverLateness)
	}
	if r.SparePercentage > 0 {
		fmt.Fprintf(output, "the noisy tenants got %.0f%% of the spare capacity\n", r.SparePercentage)
	}
}
