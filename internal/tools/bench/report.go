package bench

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/tenant"
)

// Distribution summarizes latencies in milliseconds. A failed operation counts with the time until its failure.
type Distribution struct {
	Count        int     `json:"count"`
	FailureCount int     `json:"failures"`
	P50          float64 `json:"p50_ms"`
	P99          float64 `json:"p99_ms"`
	Max          float64 `json:"max_ms"`
	// Histogram lets the distributions of several drivers be merged. Bucket b counts the latencies of up to
	// histogramBase^b ms that are not in bucket b-1.
	Histogram map[int]int `json:"histogram,omitempty"`
}

const histogramBase = 1.02

func newDistribution(samples []sample, start, end time.Duration) (d Distribution) {
	var latencies []float64
	for _, s := range samples {
		if s.scheduled >= start && s.scheduled < end {
			latencies = append(latencies, s.latency.Seconds()*1e3)
			if s.hasFailed {
				d.FailureCount++
			}
		}
	}
	if d.Count = len(latencies); d.Count > 0 {
		slices.Sort(latencies)
		d.P50, d.P99, d.Max = latencies[d.Count/2], latencies[d.Count*99/100], latencies[d.Count-1]
		d.Histogram = map[int]int{}
		for _, latency := range latencies {
			d.Histogram[int(math.Ceil(math.Log(max(latency, 1))/math.Log(histogramBase)))]++
		}
	}
	return d
}

func (d Distribution) String() string {
	return fmt.Sprintf("p50 %.1f ms, p99 %.1f ms, max %.1f ms (%d samples, %d failed)", d.P50, d.P99, d.Max, d.Count, d.FailureCount)
}

// Report describes the operations that were scheduled in one interval.
type Report struct {
	Seed               uint64  `json:"seed"`
	Seconds            float64 `json:"seconds"`
	AcknowledgedEvents int64   `json:"acknowledged_events"`
	// EventsPerSecond counts the acknowledgements that arrived within the interval.
	EventsPerSecond   float64 `json:"events_per_second"`
	ThrottledAttempts int     `json:"throttled_attempts"`
	FailedAttempts    int     `json:"failed_attempts"`
	// Ingest is from the scheduled time to the acknowledgement, and Freshness from there to visibility.
	Ingest              Distribution       `json:"ingest"`
	Freshness           Distribution       `json:"freshness"`
	Panels              Distribution       `json:"panels"`
	CPUSeconds          map[string]float64 `json:"cpu_seconds,omitempty"`
	CrossZoneBytes      map[string]float64 `json:"cross_zone_bytes,omitempty"`
	StoredBytesPerEvent float64            `json:"stored_bytes_per_event,omitempty"`
	Violations          []string           `json:"violations"`
	// SmallTenantIngest is Ingest for the half of the tenants that send least.
	SmallTenantIngest Distribution `json:"small_tenant_ingest,omitzero"`
	// Searches is that of --searches.
	Searches Distribution `json:"searches,omitzero"`
	// PanelGroups divides Panels by the length of the window, and again by the tenant's traffic.
	PanelGroups map[string]*PanelGroup `json:"panel_groups,omitempty"`
	// Time says where the time of the requests went.
	Time *TimeReport `json:"time,omitempty"`
	// Checks judges the periods of --disturbances.
	Checks []Check `json:"checks,omitempty"`
	// Peer is the report of another system under the same ingest load.
	Peer *Report `json:"peer,omitempty"`
	// Intervals are the consecutive parts of length --report-interval.
	Intervals []*Report `json:"intervals,omitempty"`
}

// Summarize reports on the operations of tenants between start and end.
func (d *Driver) Summarize(tenants []*Tenant, start, end time.Time) *Report {
	report := &Report{Seed: d.config.Seed, Seconds: end.Sub(start).Seconds()}
	from, to := getOffset(start), getOffset(end)
	var requests, panelSamples, probes, searches []sample
	groups := panelGroups{}
	for _, t := range tenants {
		t.mutex.Lock()
		newEventCounts := map[tenant.Table]int64{}
		for index := range t.requests {
			r := &t.requests[index]
			isAcknowledged := r.Outcome == Acknowledged
			if isAcknowledged && r.finished >= from && r.finished < to {
				report.EventsPerSecond += float64(r.GetEventCount()) / (to - from).Seconds()
			}
			if r.scheduled < from || r.scheduled >= to {
				continue
			}
			if isAcknowledged {
				report.AcknowledgedEvents += r.GetEventCount()
				newEventCounts[r.Table] += r.GetEventCount()
			}
			report.ThrottledAttempts += int(r.throttleCount)
			report.FailedAttempts += int(r.failureCount)
			requests = append(requests, sample{scheduled: r.scheduled, latency: r.finished - r.scheduled, hasFailed: !isAcknowledged})
		}
		for _, s := range t.panels {
			if s.scheduled >= from && s.scheduled < to {
				panelSamples = append(panelSamples, s.sample)
				groups.addSample(s, newEventCounts, to-from)
			}
		}
		probes, searches = append(probes, t.probes...), append(searches, t.searches...)
		t.mutex.Unlock()
	}
	report.Ingest, report.Panels, report.Freshness = newDistribution(requests, from, to), newDistribution(panelSamples, from, to), newDistribution(probes, from, to)
	report.Searches = newDistribution(searches, from, to)
	if d.config.Windows == mixedWindows {
		report.PanelGroups = groups.finish(from, to)
	}
	return report
}

// Print writes the report as text.
func (r *Report) Print(output io.Writer) {
	r.printIntervals(output)
	fmt.Fprintf(output, "throughput  %.0f events/s (%d acknowledged; %d attempts throttled, %d failed)\n",
		r.EventsPerSecond, r.AcknowledgedEvents, r.ThrottledAttempts, r.FailedAttempts)
	fmt.Fprintf(output, "ingest      %v\n", r.Ingest)
	if r.SmallTenantIngest.Count > 0 {
		fmt.Fprintf(output, "  small     %v\n", r.SmallTenantIngest)
	}
	fmt.Fprintf(output, "freshness   %v\npanels      %v\n", r.Freshness, r.Panels)
	printPanelGroups(output, r.PanelGroups)
	if r.Searches.Count > 0 {
		fmt.Fprintf(output, "searches    %v\n", r.Searches)
	}
	if r.StoredBytesPerEvent > 0 {
		fmt.Fprintf(output, "storage     %.1f bytes/event\n", r.StoredBytesPerEvent)
	}
	if len(r.CPUSeconds) > 0 {
		for _, role := range slices.Sorted(maps.Keys(r.CPUSeconds)) {
			perMillion := r.CPUSeconds[role] * 1e6 / float64(r.AcknowledgedEvents)
			fmt.Fprintf(output, "  %-13s %6.3f\n", role, perMillion)
		}
		fmt.Fprintf(output, "CPU         %.3f s per million events\n", r.computeCPUPerMillion())
	}
	r.printCrossZoneBytes(output)
	if r.Peer != nil {
		r.printPeer(output)
	}
	if r.Time != nil {
		r.Time.print(output)
	}
	printChecks(output, r.Checks)
	printViolations(output, r.Violations)
}

func (r *Report) printCrossZoneBytes(output io.Writer) {
	total := 0.0
	for _, role := range slices.Sorted(maps.Keys(r.CrossZoneBytes)) {
		bytesPerEvent := r.CrossZoneBytes[role] / float64(r.AcknowledgedEvents)
		fmt.Fprintf(output, "  %-13s %6.1f\n", role, bytesPerEvent)
		total += bytesPerEvent
	}
	if total > 0 {
		fmt.Fprintf(output, "cross-zone  %.1f bytes/event\n", total)
	}
}

func printViolations(output io.Writer, violations []string) {
	for _, violation := range violations {
		fmt.Fprintf(output, "VIOLATION   %s\n", violation)
	}
	if len(violations) == 0 {
		fmt.Fprintln(output, "check       every acknowledged event is stored exactly once")
	}
}
