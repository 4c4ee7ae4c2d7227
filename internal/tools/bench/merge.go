package bench

import (
	"maps"
	"math"
	"slices"
)

// MergeDistributions returns the distribution of all samples of parts. Its percentiles are up to 2% too high.
func MergeDistributions(parts ...Distribution) Distribution {
	merged := Distribution{Histogram: map[int]int{}}
	for _, part := range parts {
		merged.Count += part.Count
		merged.FailureCount += part.FailureCount
		merged.Max = max(merged.Max, part.Max)
		for bucket, count := range part.Histogram {
			merged.Histogram[bucket] += count
		}
	}
	rank := 0
	for _, bucket := range slices.Sorted(maps.Keys(merged.Histogram)) {
		upperBound := min(math.Pow(histogramBase, float64(bucket)), merged.Max)
		if rank <= merged.Count/2 {
			merged.P50 = upperBound
		}
		if rank <= merged.Count*99/100 {
			merged.P99 = upperBound
		}
		rank += merged.Histogram[bucket]
	}
	return merged
}

// MergeReports combines the reports of drivers that ran at the same time. Each check has its worst value. It leaves out CPU.
func MergeReports(reports ...*Report) *Report {
	merged := &Report{PanelGroups: panelGroups{}}
	for _, r := range reports {
		merged.AcknowledgedEvents += r.AcknowledgedEvents
		merged.EventsPerSecond += r.EventsPerSecond
		merged.ThrottledAttempts += r.ThrottledAttempts
		merged.FailedAttempts += r.FailedAttempts
		merged.Ingest = MergeDistributions(merged.Ingest, r.Ingest)
		merged.SmallTenantIngest = MergeDistributions(merged.SmallTenantIngest, r.SmallTenantIngest)
		merged.Freshness = MergeDistributions(merged.Freshness, r.Freshness)
		merged.Panels = MergeDistributions(merged.Panels, r.Panels)
		merged.Searches = MergeDistributions(merged.Searches, r.Searches)
		merged.StoredBytesPerEvent = max(merged.StoredBytesPerEvent, r.StoredBytesPerEvent)
		merged.Violations = append(merged.Violations, r.Violations...)
		merged.Seconds = r.Seconds
		panelGroups(merged.PanelGroups).addGroups(r.PanelGroups)
		merged.Checks = mergeChecks(merged.Checks, r.Checks)
		for index, interval := range r.Intervals {
			if index == len(merged.Intervals) {
				merged.Intervals = append(merged.Intervals, &Report{})
			}
			merged.Intervals[index] = MergeReports(merged.Intervals[index], interval)
		}
	}
	return merged
}

// mergeChecks keeps, for each name, a check that has failed before one that has passed, and then the one that is worse.
func mergeChecks(merged, added []Check) []Check {
	getSeverity := func(c Check) float64 {
		if c.Passed {
			return -math.Abs(c.Value - c.Limit)
		}
		return 1 + math.Abs(c.Value-c.Limit)
	}
	for _, check := range added {
		index := slices.IndexFunc(merged, func(c Check) bool { return c.Name == check.Name })
		if index < 0 {
			merged = append(merged, check)
		} else if getSeverity(check) > getSeverity(merged[index]) {
			merged[index] = check
		}
	}
	return merged
}
