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

// MergeReports combines the reports of drivers that ran at the same time. It leaves out CPU and intervals.
func MergeReports(reports ...*Report) *Report {
	merged := &Report{}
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
	}
	return merged
}
