// Package clock is the only source of wall-clock time, so that fault tests can skew it.
package clock

import (
	"time"

	"github.com/zorvane/zorvane/internal/failpoint"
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
