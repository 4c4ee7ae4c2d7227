package tuning

import (
	"context"
	"runtime"
	"time"

	"github.com/zorvane/zorvane/internal/cputime"
)

const (
	probeInterval = 20 * time.Millisecond
	// A probe costs three context switches, so they are slowProbeInterval apart while the process uses less than idleUtilization
	// of a core, and while a busy machine rules out a reduction.
	slowProbeInterval = 100 * time.Millisecond
	idleUtilization   = 0.05
	// A probe is busy if the processors were in use for busyUtilization of the time since the previous one, or if it waited
	// busyDelay for one. The delay covers a machine that gives the process less than it asks for.
	busyUtilization = 0.9
	busyDelay       = 8 * time.Millisecond
	// busyProbeCount consecutive busy probes restore all processors.
	busyProbeCount = 2
	// targetUtilization is the highest mean utilization that a reduction may lead to.
	targetUtilization = 0.6
	// Processors are given up only while minSpareFraction of the machine is idle, as measured in each spareInterval. On a busier
	// machine, a thread that waits for the kernel stalls a process that has few, and a tenant's spike then delays the others.
	minSpareFraction = 0.7
	spareInterval    = 250 * time.Millisecond
	// The mean is taken over a window, which doubles whenever a reduction did not last for stablePeriod.
	minWindow, maxWindow = time.Second, 16 * time.Second
	stablePeriod         = 2 * time.Second
)

// processorPolicy chooses a processor count from a sequence of probes.
type processorPolicy struct {
	count, maxCount int
	busyCount       int
	// The current window has lasted elapsed, in which the process used cpuTime.
	window, elapsed, cpuTime time.Duration
	sinceReduction           time.Duration
}

func newProcessorPolicy(maxCount int) *processorPolicy {
	return &processorPolicy{count: maxCount, maxCount: maxCount, window: minWindow}
}

// observeProbe returns the processor count after a probe that waited for delay, and that follows the previous one by interval,
// in which the process used cpuTime. spareFraction of the machine was idle at its last measurement.
func (p *processorPolicy) observeProbe(interval, cpuTime, delay time.Duration, spareFraction float64) int {
	p.elapsed, p.cpuTime, p.sinceReduction = p.elapsed+interval, p.cpuTime+cpuTime, p.sinceReduction+interval
	if delay >= busyDelay || spareFraction < minSpareFraction || float64(cpuTime) >= busyUtilization*float64(p.count)*float64(interval) {
		p.busyCount++
	} else {
		p.busyCount = 0
	}
	switch {
	case p.busyCount >= busyProbeCount && p.count < p.maxCount:
		p.count, p.window = p.maxCount, min(2*p.window, maxWindow)
		if p.sinceReduction >= stablePeriod {
			p.window = minWindow
		}
	case p.busyCount >= busyProbeCount: // The window starts again.
	case p.elapsed >= p.window:
		if required := int(float64(p.cpuTime)/float64(p.elapsed)/targetUtilization) + 1; required < p.count {
			p.count, p.sinceReduction = required, 0
		}
	default:
		return p.count
	}
	p.elapsed, p.cpuTime = 0, 0
	return p.count
}

// ScaleProcessors lowers GOMAXPROCS to what the load needs, and restores it about 50 ms after the load rises (up to 140 ms
// if there was none), until ctx ends. Call it after everything that is sized by GOMAXPROCS has been created.
//
// Whenever a goroutine becomes runnable, the runtime wakes a thread for an idle processor, which usually finds no work. In a
// process that works in short bursts, that is a quarter of the CPU.
func ScaleProcessors(ctx context.Context) {
	policy := newProcessorPolicy(runtime.GOMAXPROCS(0))
	lastTime, lastCPUTime := time.Now(), readProcessTime()
	if lastCPUTime == 0 || policy.maxCount == 1 {
		return
	}
	defer runtime.GOMAXPROCS(policy.maxCount)
	var meter cputime.Meter
	spareFraction, measuredAt := 0.0, time.Time{}
	for interval := probeInterval; ctx.Err() == nil; {
		if lastTime.Sub(measuredAt) >= spareInterval {
			spareFraction, _ = meter.MeasureSpare()
			measuredAt = lastTime
		}
		time.Sleep(interval)
		runtime.Gosched() // A timer's goroutine goes ahead of those that wait.
		now, cpuTime, previousCount := time.Now(), readProcessTime(), policy.count
		elapsed, used := now.Sub(lastTime), cpuTime-lastCPUTime
		count := policy.observeProbe(elapsed, used, elapsed-interval, spareFraction)
		if interval = probeInterval; float64(used) < idleUtilization*float64(elapsed) || count == policy.maxCount && spareFraction < minSpareFraction {
			interval = slowProbeInterval
		}
		if count != previousCount {
			runtime.GOMAXPROCS(count)
			now, cpuTime = time.Now(), readProcessTime()
		}
		lastTime, lastCPUTime = now, cpuTime
	}
}
