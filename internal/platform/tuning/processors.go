package tuning

import (
	"context"
	"math"
	"runtime"
	"time"

	"github.com/zorvane/zorvane/internal/platform/cputime"
)

const (
	// A probe costs context switches unless other work has woken the process. So probes are slowProbeInterval apart while
	// it uses less than idleCoreCount.
	probeInterval, slowProbeInterval = 20 * time.Millisecond, 100 * time.Millisecond
	idleCoreCount                    = 0.1
	// A probe is saturated if the processors were in use for saturatedUtilization of the time since the previous one, or if it
	// waited saturatedDelay for one. The delay covers blocked threads, and a machine that runs them less than they need.
	saturatedUtilization = 0.85
	saturatedDelay       = 8 * time.Millisecond
	// saturatedProbeCount consecutive saturated probes restore all processors. A single one is usually a collection.
	saturatedProbeCount = 2
	// targetUtilization is the highest mean utilization of a window at which its processor count is kept.
	targetUtilization = 0.6
	// The window doubles whenever a reduction ends in saturation within stablePeriod, so periodic bursts keep their processors.
	minWindow, maxWindow = 500 * time.Millisecond, 16 * time.Second
	stablePeriod         = 2 * time.Second
)

// processorProbe describes the time since the previous probe.
type processorProbe struct {
	interval, cpuTime time.Duration
	// delay is the time for which the probe was due and did not run.
	delay time.Duration
}

// processorPolicy chooses a processor count from a sequence of probes.
type processorPolicy struct {
	count, minCount, maxCount int
	saturatedCount            int
	// The current window has lasted elapsed, in which the process used cpuTime.
	window, elapsed, cpuTime time.Duration
	sinceReduction           time.Duration
}

func newProcessorPolicy(minCount, maxCount int) *processorPolicy {
	return &processorPolicy{count: maxCount, minCount: minCount, maxCount: maxCount, window: minWindow}
}

// observeProbe returns the processor count after probe.
func (p *processorPolicy) observeProbe(probe processorProbe) int {
	p.elapsed, p.cpuTime, p.sinceReduction = p.elapsed+probe.interval, p.cpuTime+probe.cpuTime, p.sinceReduction+probe.interval
	if probe.delay >= saturatedDelay || float64(probe.cpuTime) >= saturatedUtilization*float64(p.count)*float64(probe.interval) {
		p.saturatedCount++
	} else {
		p.saturatedCount = 0
	}
	switch {
	case p.saturatedCount >= saturatedProbeCount:
		if p.count < p.maxCount {
			if p.count, p.window = p.maxCount, min(2*p.window, maxWindow); p.sinceReduction >= stablePeriod {
				p.window = minWindow
			}
		}
	case p.elapsed >= p.window:
		if p.count == p.maxCount {
			p.sinceReduction = 0
		}
		requiredCount := int(math.Ceil(float64(p.cpuTime) / float64(p.elapsed) / targetUtilization))
		p.count = min(max(requiredCount, p.minCount), p.maxCount)
	default:
		return p.count
	}
	p.elapsed, p.cpuTime = 0, 0
	return p.count
}

// ScaleProcessors keeps GOMAXPROCS at what the load needs, but at least minCount, until ctx ends. All processors return about
// 50 ms after the load has risen beyond that, or 140 ms if there was none.
// Call it after everything that is sized by GOMAXPROCS has been created.
//
// While a processor is idle, the runtime wakes a thread for every goroutine that becomes runnable. Most of these threads find
// no work, and the others run it with cold caches (journal/processors.md).
func ScaleProcessors(ctx context.Context, minCount int) {
	policy := newProcessorPolicy(minCount, runtime.GOMAXPROCS(0))
	lastTime, lastCPUTime := time.Now(), cputime.ReadProcessTime()
	if lastCPUTime == 0 || policy.maxCount <= minCount {
		return
	}
	defer runtime.GOMAXPROCS(policy.maxCount)
	for interval := probeInterval; ctx.Err() == nil; {
		time.Sleep(interval)
		runtime.Gosched() // The goroutine of a timer runs before those that wait.
		now, cpuTime, previousCount := time.Now(), cputime.ReadProcessTime(), policy.count
		probe := processorProbe{interval: now.Sub(lastTime), cpuTime: cpuTime - lastCPUTime, delay: now.Sub(lastTime) - interval}
		if count := policy.observeProbe(probe); count != previousCount {
			runtime.GOMAXPROCS(count)
			now, cpuTime = time.Now(), cputime.ReadProcessTime()
		}
		lastTime, lastCPUTime, interval = now, cpuTime, probeInterval
		if policy.saturatedCount == 0 && float64(probe.cpuTime) < idleCoreCount*float64(probe.interval) {
			interval = slowProbeInterval
		}
	}
}
