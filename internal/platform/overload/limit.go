package overload

import (
	"math"
	"time"
)

const (
	// minRoundTime is the shortest period over which latencies are averaged. A round also lasts at least their mean.
	minRoundTime = 100 * time.Millisecond
	// The baseline is the lowest mean of any round in the last one to two baselinePeriod.
	baselinePeriod = 5 * time.Second
	// A decrease aims at drainFactor of the limit at which nothing would queue, and keeps at least minDecreaseFactor.
	drainFactor, minDecreaseFactor = 0.9, 0.5
	increaseFactor                 = 1.125
)

// adaptiveLimit is the cost that may be in flight. It follows one signal, the queueing delay: the mean latency of a round less the
// baseline. So it needs no knowledge of which resource is the bottleneck, of CPU quotas, or of the latency of an idle cluster.
//
// Invariant: a decrease removes the whole queue, so the following rounds measure the baseline again, and it does not drift upward
// during a long overload.
type adaptiveLimit struct {
	value float64
	delay time.Duration

	roundStart, latencySum time.Duration
	sampleCount            int
	// isReached is set if the limit delayed a request in this round.
	isReached bool
	// isDraining is set in the round after a decrease, whose latencies are of work that the earlier limit admitted.
	isDraining bool

	periodStart                    time.Duration
	periodMinimum, previousMinimum time.Duration
}

func newAdaptiveLimit(config *Config) adaptiveLimit {
	return adaptiveLimit{value: config.MinLimit, periodMinimum: math.MaxInt64, previousMinimum: math.MaxInt64}
}

func (l *adaptiveLimit) observeLatency(config *Config, now, latency time.Duration) {
	l.latencySum, l.sampleCount = l.latencySum+latency, l.sampleCount+1
	mean := l.latencySum / time.Duration(l.sampleCount)
	if now-l.roundStart < max(minRoundTime, mean) {
		return
	}
	if now-l.periodStart >= baselinePeriod {
		l.periodStart, l.previousMinimum, l.periodMinimum = now, l.periodMinimum, mean
	}
	l.periodMinimum = min(l.periodMinimum, mean)
	baseline := min(l.periodMinimum, l.previousMinimum)
	switch l.delay = mean - baseline; {
	case l.isDraining:
		l.isDraining = false
	case l.delay > config.TargetDelay:
		l.value, l.isDraining = max(l.value*max(drainFactor*float64(baseline)/float64(mean), minDecreaseFactor), config.MinLimit), true
	case l.isReached:
		l.value = min(l.value*increaseFactor, config.MaxLimit)
	}
	l.roundStart, l.latencySum, l.sampleCount, l.isReached = now, 0, 0, false
}
