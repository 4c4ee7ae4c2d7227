package upload

import (
	"context"
	"sync"
	"time"
)

// concurrency is the largest number of requests in flight.
const concurrency = 8

// A request that takes less than fastRequestDuration raises the concurrency, and one that takes over slowRequestDuration lowers it.
const (
	fastRequestDuration = 5 * time.Second
	slowRequestDuration = 15 * time.Second
)

// requestLimiter allows 1 to concurrency requests in flight, starting with 1. Requests that share a slow link would otherwise all time out.
type requestLimiter struct {
	// slots has an element for each request in flight, and reservedCount more.
	slots chan struct{}

	mutex         sync.Mutex
	reservedCount int
}

func newRequestLimiter() *requestLimiter {
	l := &requestLimiter{slots: make(chan struct{}, concurrency), reservedCount: concurrency - 1}
	for range l.reservedCount {
		l.slots <- struct{}{}
	}
	return l
}

func (l *requestLimiter) acquireSlot(ctx context.Context) error {
	select {
	case l.slots <- struct{}{}:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// releaseSlot ends a request that took duration. Only one that used the last free slot shows that the link has room for more.
func (l *requestLimiter) releaseSlot(duration time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case duration > slowRequestDuration && l.reservedCount < concurrency-1:
		l.reservedCount++
		return
	case duration < fastRequestDuration && l.reservedCount > 0 && len(l.slots) == concurrency:
		l.reservedCount--
		<-l.slots
	}
	<-l.slots
}
