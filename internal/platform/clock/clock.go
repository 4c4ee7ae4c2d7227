// Package clock is the only source of wall-clock time, so that fault tests can skew it.
package clock

import (
	"time"

	"github.com/zorvane/zorvane/internal/platform/failpoint"
)

// Now returns the wall-clock time plus the duration in the failpoint clock/skew.
// Measure durations with time.Now and time.Since instead.
func Now() time.Time {
	if failpoint.Enabled {
		if skew, err := time.ParseDuration(failpoint.Get("clock/skew")); err == nil {
			return time.Now().Add(skew)
		}
	}
	return time.Now()
}

// GetMaxElapsedTime returns an upper bound on the time since start, which is from time.Now. The monotonic clock stops while
// the machine is suspended, and the wall clock can be set back.
func GetMaxElapsedTime(start time.Time) time.Duration {
	return max(time.Since(start), time.Since(start.Round(0)))
}
