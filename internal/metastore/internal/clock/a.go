// Package clock stands in for the shared package until that exists.
package clock

import "time"

// Now returns the time.
func Now() time.Time { return time.Now() }
