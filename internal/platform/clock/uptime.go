package clock

import "time"

var processStart = time.Now()

// GetUptime returns the monotonic time since the process started.
func GetUptime() time.Duration { return time.Since(processStart) }

// ConvertUptime returns the time at which GetUptime returns uptime.
func ConvertUptime(uptime time.Duration) time.Time { return processStart.Add(uptime) }
