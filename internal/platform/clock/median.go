package clock

import (
	"slices"
	"time"
)

// SelectMedian returns the median of readings, or the time between their two medians that is nearest to preferred. REQUIRES: len(readings) > 0.
func SelectMedian(preferred time.Time, readings []time.Time) time.Time {
	sorted := slices.SortedFunc(slices.Values(readings), time.Time.Compare)
	if lower := sorted[(len(sorted)-1)/2]; preferred.Before(lower) {
		return lower
	} else if upper := sorted[len(sorted)/2]; preferred.After(upper) {
		return upper
	}
	return preferred
}
