package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/tenant"
)

// largeTenantRate, in events per second, divides the panels into two groups.
const largeTenantRate = 1000

type panelSample struct {
	sample
	window time.Duration
	table  tenant.Table
	stats  api.QueryStats
}

func (s *panelSample) isMissed() bool {
	return s.hasFailed || s.latency > maxPanelLatency*time.Millisecond
}

func (t *Tenant) addPanelSample(s panelSample) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.panels = append(t.panels, s)
}

// PanelGroup describes the panels of one window length, or of one size of tenant.
type PanelGroup struct {
	Latency Distribution `json:"latency"`
	// MissCount counts the panels that failed or took over maxPanelLatency.
	MissCount int `json:"misses"`
	// RowsScanned and ObjectReads are those of the panels that succeeded. NewRows estimates the events that arrived since their last refreshes.
	RowsScanned int64   `json:"rows_scanned"`
	ObjectReads int64   `json:"object_reads"`
	NewRows     float64 `json:"new_rows"`

	// window is 0 for a group of tenants.
	window  time.Duration
	samples []sample
}

type panelGroups map[string]*PanelGroup

// addSample adds a panel of a tenant that sent eventCounts to its tables during period.
func (g panelGroups) addSample(s panelSample, eventCounts map[tenant.Table]int64, period time.Duration) {
	sizeName, total := "small tenants", int64(0)
	for _, count := range eventCounts {
		total += count
	}
	if float64(total) >= largeTenantRate*period.Seconds() {
		sizeName = "large tenants"
	}
	for name, window := range map[string]time.Duration{sizeName: 0, fmt.Sprintf("%g h", s.window.Hours()): s.window} {
		if g[name] == nil {
			g[name] = &PanelGroup{window: window}
		}
		group := g[name]
		if group.samples = append(group.samples, s.sample); s.isMissed() {
			group.MissCount++
		}
		if !s.hasFailed {
			group.RowsScanned, group.ObjectReads = group.RowsScanned+s.stats.RowsScanned, group.ObjectReads+s.stats.ObjectReads
			group.NewRows += float64(eventCounts[s.table]) * refreshInterval.Seconds() / period.Seconds()
		}
	}
}

func (g panelGroups) finish(start, end time.Duration) panelGroups {
	for _, group := range g {
		group.Latency, group.samples = newDistribution(group.samples, start, end), nil
	}
	return g
}

// sumWindows returns the counts of all panels.
func (g panelGroups) sumWindows() (total PanelGroup) {
	for _, group := range g {
		if group.window > 0 {
			total.MissCount, total.NewRows = total.MissCount+group.MissCount, total.NewRows+group.NewRows
			total.RowsScanned, total.ObjectReads = total.RowsScanned+group.RowsScanned, total.ObjectReads+group.ObjectReads
			total.Latency.Count += group.Latency.Count
		}
	}
	return total
}

func (g *PanelGroup) formatCosts() string {
	panelCount := float64(max(g.Latency.Count, 1))
	return fmt.Sprintf("%4.1f%% missed, %5.1f rows per new row, %5.1f reads per refresh",
		100*float64(g.MissCount)/panelCount, float64(g.RowsScanned)/max(g.NewRows, 1), float64(g.ObjectReads)*float64(len(panels))/panelCount)
}

func printPanelGroups(output io.Writer, groups panelGroups) {
	names := slices.SortedFunc(maps.Keys(groups), func(a, b string) int {
		return cmp.Or(cmp.Compare(groups[a].window, groups[b].window), cmp.Compare(a, b))
	})
	for _, name := range names {
		fmt.Fprintf(output, "  %-13s p50 %5.0f ms, p99 %5.0f ms, %s\n", name, groups[name].Latency.P50, groups[name].Latency.P99, groups[name].formatCosts())
	}
}

// printIntervals writes a line for each interval, and then the panels of the last quarter of the intervals, when caches are warmest.
func (r *Report) printIntervals(output io.Writer) {
	elapsedSeconds, last := 0.0, panelGroups{}
	for index, interval := range r.Intervals {
		fmt.Fprintf(output, "%4.0f s  ingest p99 %4.0f ms | panels p50 %4.0f, p99 %5.0f ms | workers %5.2f cores",
			elapsedSeconds, interval.Ingest.P99, interval.Panels.P50, interval.Panels.P99, interval.CPUSeconds["query-worker"]/interval.Seconds)
		if total := panelGroups(interval.PanelGroups).sumWindows(); total.Latency.Count > 0 {
			fmt.Fprint(output, " | ", total.formatCosts())
		}
		fmt.Fprintln(output)
		if elapsedSeconds += interval.Seconds; 4*index >= 3*len(r.Intervals) {
			last.addGroups(interval.PanelGroups)
		}
	}
	if len(last) > 0 {
		fmt.Fprintln(output, "panels of the last quarter")
		printPanelGroups(output, last)
	}
}

func (g panelGroups) addGroups(added panelGroups) {
	for name, group := range added {
		sum := cmp.Or(g[name], &PanelGroup{window: group.window})
		sum.Latency, sum.MissCount = MergeDistributions(sum.Latency, group.Latency), sum.MissCount+group.MissCount
		sum.RowsScanned, sum.ObjectReads, sum.NewRows = sum.RowsScanned+group.RowsScanned, sum.ObjectReads+group.ObjectReads, sum.NewRows+group.NewRows
		g[name] = sum
	}
}
