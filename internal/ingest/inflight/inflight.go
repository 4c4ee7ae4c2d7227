// Package inflight tracks the ingest requests that a gateway holds, so that their claims do not expire before they are appended.
package inflight

import (
	"sync/atomic"
	"time"

	"github.com/zorvane/zorvane/internal/platform/rpc"
)

const (
	// MaxAge exceeds the time for a body to arrive, be admitted and be appended. A gateway that was paused drops its requests.
	MaxAge = 4 * time.Minute
	// slotCount exceeds the seconds of MaxAge.
	slotCount = 256
)

// GetOldestAge calls [Tracker.GetOldestAge] on a gateway.
var GetOldestAge = rpc.Procedure[struct{}, time.Duration]("gateway/GetOldestRequestAge")

// Tracker counts requests by the second of uptime in which they began. The zero value is ready, and safe for concurrent use.
type Tracker struct {
	requestCounts [slotCount]atomic.Int64
}

func (t *Tracker) getCount(uptime time.Duration) *atomic.Int64 {
	return &t.requestCounts[int(uptime/time.Second)%slotCount]
}

// AddRequest counts a request that began at the uptime startedAt.
func (t *Tracker) AddRequest(startedAt time.Duration) { t.getCount(startedAt).Add(1) }

// RemoveRequest undoes AddRequest.
func (t *Tracker) RemoveRequest(startedAt time.Duration) { t.getCount(startedAt).Add(-1) }

// GetOldestAge returns an upper bound on the age of every request at the uptime now.
func (t *Tracker) GetOldestAge(now time.Duration) time.Duration {
	for age := min(now, MaxAge).Truncate(time.Second); age >= 0; age -= time.Second {
		if t.getCount(now-age).Load() > 0 {
			return age + time.Second
		}
	}
	return 0
}
