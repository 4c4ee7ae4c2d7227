package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQueueHeadroomFollowsLatencyAboveTheUsual(t *testing.T) {
	var meter congestionMeter
	var now time.Duration
	var isUrgent bool
	measureFor := func(duration, latency time.Duration, isBaseline bool) (headroom float64) {
		for end := now + duration; now < end; now += 50 * time.Millisecond {
			for index := range 20 {
				meter.startAppend(now)
				meter.finishAppend(now-latency*time.Duration(index+1)/19, now, isUrgent) // The 90th percentile is latency.
			}
			headroom = meter.measureHeadroom(now, isBaseline)
		}
		return headroom
	}
	require.Positive(t, measureFor(10*time.Second, 40*time.Millisecond, true), "a slow disk is no overload")
	require.Positive(t, measureFor(time.Minute, 5*time.Millisecond, true))
	require.Positive(t, measureFor(time.Minute, 26*time.Millisecond, false), "the wait for a group commit is no overload")
	isUrgent = true
	require.Negative(t, measureFor(time.Second, 26*time.Millisecond, false), "urgent appends hardly wait for one")
	isUrgent = false
	require.Negative(t, measureFor(10*time.Minute, 35*time.Millisecond, false), "a lasting spike does not raise the limit")
	require.Positive(t, measureFor(10*time.Second, 35*time.Millisecond, true), "a latency that pacing does not lower becomes the usual one")
	for range 100 {
		measureFor(150*time.Millisecond, 20*time.Millisecond, true)
		measureFor(50*time.Millisecond, 50*time.Millisecond, true)
	}
	require.Positive(t, measureFor(time.Second, 50*time.Millisecond, false), "a disk's own variation is no overload")
	meter.startAppend(now)
	require.Less(t, meter.measureHeadroom(now+time.Second, true), -10.0, "a stall ends no append")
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
