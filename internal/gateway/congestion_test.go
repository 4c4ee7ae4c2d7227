package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQueueHeadroomFollowsLatencyAboveTheUsual(t *testing.T) {
	var meter congestionMeter
	var now time.Duration
	measureFor := func(duration, latency time.Duration, isBaseline bool) (headroom float64) {
		for end := now + duration; now < end; now += 50 * time.Millisecond {
			meter.recordAppend(10<<10, latency)
			meter.recordAppend(10<<20, time.Second)
			headroom = meter.measureHeadroom(now, isBaseline)
		}
		return headroom
	}
	require.Positive(t, measureFor(10*time.Second, 40*time.Millisecond, true), "a slow disk is no overload")
	require.Positive(t, measureFor(time.Minute, 5*time.Millisecond, true))
	require.Positive(t, measureFor(time.Minute, 17*time.Millisecond, false), "the wait for a group commit is no overload")
	require.Negative(t, measureFor(time.Hour, 30*time.Millisecond, false), "a lasting spike does not raise the limit")
	require.Positive(t, measureFor(10*time.Second, 30*time.Millisecond, true), "a latency that pacing does not lower becomes the usual one")
}

func TestRefusalsBeyondTheRateAreDelayed(t *testing.T) {
	state, now := &tenantState{refusalLimiter: newRefusalLimiter()}, time.Now()
	for range refusalsPerSecond {
		require.Zero(t, state.reserveRefusal(now))
	}
	for range 10 * refusalsPerSecond {
		delay := state.reserveRefusal(now)
		require.Positive(t, delay)
		require.LessOrEqual(t, delay, maxRefusalDelay)
	}
	require.Zero(t, state.reserveRefusal(now.Add(time.Second)))
}
