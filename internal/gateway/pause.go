package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/platform/retry"
)

const (
	heartbeatInterval = time.Second
	// maxPause is far below any deduplication window, and far above a scheduling delay.
	maxPause = 10 * time.Second
	// resumeDelay is how long after a pause new connections are closed. It covers those that waited in the kernel's accept queue.
	resumeDelay = time.Second
)

// pauseDetector finds requests that waited through a long pause of the process. Their clients have retried elsewhere by then,
// and a copy that is appended after the deduplication window would be stored twice.
//
// Invariant: isStale is true for every request that began before a pause ended, from the moment that the process resumes.
// It does not depend on the heartbeat goroutine running first.
type pauseDetector struct {
	// heartbeatAt and resumeAt are uptimes, as returned by clock.GetUptime.
	heartbeatAt atomic.Int64
	resumeAt    atomic.Int64
	// heartbeatTime is the wall-clock time of the last heartbeat. Only it shows that the machine was suspended since.
	heartbeatTime atomic.Pointer[time.Time]
	// closeConnections closes the clients' connections, whose buffers may hold requests from before a pause.
	closeConnections func()
}

// isStale reports whether a request that began at uptime startedAt may have waited through a pause.
func (d *pauseDetector) isStale(now, startedAt time.Duration) bool {
	if heartbeatTime := d.heartbeatTime.Load(); heartbeatTime != nil && clock.Now().Sub(*heartbeatTime) > maxPause {
		return true
	}
	return now-time.Duration(d.heartbeatAt.Load()) > maxPause || startedAt < time.Duration(d.resumeAt.Load())
}

// recordHeartbeat notes that the process runs, and returns the length of the pause that just ended, or 0. wallClockGap is
// the wall-clock time since the last heartbeat, because the monotonic clock stops while a machine is suspended.
func (d *pauseDetector) recordHeartbeat(now, wallClockGap time.Duration) time.Duration {
	defer d.heartbeatAt.Store(int64(now))
	gap := max(now-time.Duration(d.heartbeatAt.Load()), wallClockGap)
	if gap <= maxPause {
		return 0
	}
	d.resumeAt.Store(int64(now + resumeDelay))
	d.closeConnections()
	return gap
}

// runHeartbeats calls recordHeartbeat until ctx ends, and onPause after each pause.
func (d *pauseDetector) runHeartbeats(ctx context.Context, onPause func(time.Duration)) {
	d.heartbeatTime.Store(new(clock.Now().Round(0)))
	retry.RepeatUntilDone(ctx, heartbeatInterval, func() {
		current := clock.Now().Round(0)
		if gap := d.recordHeartbeat(clock.GetUptime(), current.Sub(*d.heartbeatTime.Load())); gap > 0 {
			onPause(gap)
		}
		d.heartbeatTime.Store(&current)
	})
}
