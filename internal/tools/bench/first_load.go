package bench

import (
	"maps"
	"slices"
	"time"
)

// maxFirstLoadSeconds is the gate of the time until every dashboard has loaded.
const maxFirstLoadSeconds = 900

// findFirstLoad returns the end of the first refresh in which every panel of a dashboard was answered. If there is none, it
// returns the end of the last panel, and false.
func findFirstLoad(samples []panelSample) (end time.Duration, isLoaded bool) {
	refreshes := map[time.Duration][]panelSample{}
	for _, s := range samples {
		refreshes[s.scheduled] = append(refreshes[s.scheduled], s)
	}
	for _, scheduled := range slices.Sorted(maps.Keys(refreshes)) {
		end, isLoaded = scheduled, true
		for _, s := range refreshes[scheduled] {
			end, isLoaded = max(end, s.scheduled+s.latency), isLoaded && !s.hasFailed
		}
		if isLoaded {
			break
		}
	}
	return end, isLoaded
}

// judgeFirstLoad returns the gates of the dashboards' first load, which began at start. Panels that fail later count until the first fault.
func (j *mainJob) judgeFirstLoad(start time.Time) []Check {
	slowest, failureCount := newMaxCheck("first load of the last dashboard, s", 0, maxFirstLoadSeconds), 0
	for _, board := range j.listDashboards(j.tenants, j.config.Dashboards) {
		end, isLoaded := findFirstLoad(board.tenant.listPanelSamples(period{start, time.Now()}))
		slowest.Value = max(slowest.Value, (end - getOffset(start)).Seconds())
		slowest.Passed = slowest.Passed && isLoaded && slowest.Value <= slowest.Limit
		for _, s := range board.tenant.listPanelSamples(period{processStart.Add(end), j.disturbances.periods[0].end}) {
			if s.hasFailed {
				failureCount++
			}
		}
	}
	return []Check{slowest.markAsGate(), newMaxCheck("failed panels between a first load and the first fault", float64(failureCount), 0).markAsGate()}
}
