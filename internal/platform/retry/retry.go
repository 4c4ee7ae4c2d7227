// Package retry paces repeated attempts.
package retry

import (
	"context"
	"math/rand/v2"
	"time"
)

const (
	initialDelay = 20 * time.Millisecond
	maxDelay     = time.Second
)

// Backoff is an exponential delay with jitter, so that nodes do not retry in step. The zero value is ready.
type Backoff struct {
	delay time.Duration
}

// Wait sleeps for the next delay. It returns false if ctx ended first.
func (b *Backoff) Wait(ctx context.Context) bool {
	b.delay = min(max(2*b.delay, initialDelay), maxDelay)
	return Sleep(ctx, b.delay/2+rand.N(b.delay/2))
}

// Sleep waits for duration. It returns false if ctx ended first.
func Sleep(ctx context.Context, duration time.Duration) bool {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
