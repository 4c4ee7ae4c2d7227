package client

import "time"

const (
	// The latency of the last answered append counts for delayMemoryFactor times as long, while it falls to 0. So a node that callers
	// avoid stays avoided after it has answered, and gets a small part of their appends until it is fast again.
	delayMemoryFactor = 10
	// maxRememberedDelay lets appends return to a node a few seconds after a pause of any length.
	maxRememberedDelay = 500 * time.Millisecond
)

// appendDelay estimates how long a node takes to answer an append. Unlike the time since its last reply, it rises with the
// backlog of a node that keeps replying.
type appendDelay struct {
	// No append before oldestID is unanswered.
	oldestID    uint64
	lastLatency time.Duration
	answeredAt  time.Time
}

func (d *appendDelay) recordReply(sentAt time.Time) {
	d.answeredAt = time.Now()
	d.lastLatency = min(d.answeredAt.Sub(sentAt), maxRememberedDelay)
}

// estimateAppendDelay returns the age of the oldest unanswered append, or what remains of the last latency if that is more.
func (c *connection) estimateAppendDelay() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	d := &c.appendDelay
	remembered := max(d.lastLatency-time.Since(d.answeredAt)/delayMemoryFactor, 0)
	for ; d.oldestID <= c.lastID; d.oldestID++ {
		if sentAt := c.calls[d.oldestID].appendSentAt; !sentAt.IsZero() {
			return max(time.Since(sentAt), remembered)
		}
	}
	return remembered
}

// estimateAppendDelay returns 0 without a connection.
func (e *endpoint) estimateAppendDelay() time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.connection == nil {
		return 0
	}
	return e.connection.estimateAppendDelay()
}
