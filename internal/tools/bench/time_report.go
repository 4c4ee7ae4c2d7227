package bench

import (
	"fmt"
	"io"
	"slices"
	"time"
)

var ingestStages = [...]string{"body", "admission", "decode", "quota", "append"}

// TimeReport says where the time of a run with disturbances went.
type TimeReport struct {
	// IngestStages is the mean milliseconds of a request in each stage of a gateway.
	IngestStages map[string]float64 `json:"ingest_stages_ms"`
	// CalmPanel is the mean milliseconds of a panel in the calm period: its latency, and the parts that its stats name.
	CalmPanel struct{ Latency, Queued, Throttled, CPU float64 } `json:"calm_panel_ms"`
	// FirstLoad and NewWorkers are the seconds from which half, 90% and all of the dashboards missed no further panel of that period.
	FirstLoad  [3]float64 `json:"first_load_seconds"`
	NewWorkers [3]float64 `json:"new_workers_seconds"`
}

func (j *mainJob) buildTimeReport(start time.Time, requestCount int) *TimeReport {
	calm, newWorkers := j.disturbances.periods[0].period, j.disturbances.periods[2].period
	report := &TimeReport{
		IngestStages: map[string]float64{}, FirstLoad: j.measureRecovery(period{start, calm.end}), NewWorkers: j.measureRecovery(newWorkers),
	}
	requestCount += len(j.disturbances.spiker.ListRequests())
	for index, stage := range ingestStages {
		report.IngestStages[stage] = 1e3 / float64(requestCount) * j.cpu.sumIncreases(func(after, before []CPUReading) map[string]float64 {
			return subtractCounters(after, before, func(reading CPUReading) float64 { return reading.StageSeconds[index] })
		})["gateway"]
	}
	var samples []panelSample
	for _, t := range j.tenants {
		samples = append(samples, t.listPanelSamples(calm)...)
	}
	for _, s := range samples {
		mean, count := &report.CalmPanel, float64(len(samples))
		mean.Latency, mean.Queued = mean.Latency+s.latency.Seconds()*1e3/count, mean.Queued+s.stats.QueuedMS/count
		mean.Throttled, mean.CPU = mean.Throttled+s.stats.ThrottledMS/count, mean.CPU+s.stats.CPUMS/count
	}
	return report
}

func (t *Tenant) listPanelSamples(p period) []panelSample {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(t.panels), func(s panelSample) bool { return !p.containsTime(processStart.Add(s.scheduled)) })
}

// measureRecovery returns the median, the 90th percentile and the maximum over the dashboards of the seconds from the start of p to
// the end of their last missed panel.
func (j *mainJob) measureRecovery(p period) (percentiles [3]float64) {
	var seconds []float64
	for _, board := range j.listDashboards(j.tenants, j.config.Dashboards) {
		last := 0.0
		for _, s := range board.tenant.listPanelSamples(p) {
			if s.isMissed() {
				last = max(last, (s.scheduled + s.latency - getOffset(p.start)).Seconds())
			}
		}
		seconds = append(seconds, last)
	}
	if slices.Sort(seconds); len(seconds) > 0 {
		percentiles = [3]float64{seconds[len(seconds)/2], seconds[len(seconds)*9/10], seconds[len(seconds)-1]}
	}
	return percentiles
}

func (r *TimeReport) print(output io.Writer) {
	fmt.Fprint(output, "time        ingest, mean ms:")
	for _, stage := range ingestStages {
		fmt.Fprintf(output, " %s %.2f", stage, r.IngestStages[stage])
	}
	panel := r.CalmPanel
	fmt.Fprintf(output, "\ntime        calm panel, mean ms: %.1f; queued %.1f, throttled %.1f, CPU %.1f\n", panel.Latency, panel.Queued, panel.Throttled, panel.CPU)
	fmt.Fprintf(output, "time        s until half, 90%% and all dashboards are normal: first load %.0f, new workers %.0f\n", r.FirstLoad, r.NewWorkers)
}
