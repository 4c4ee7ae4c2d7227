package cputime

import (
	"runtime"
	"time"
)

// maxUncorrectedTime is the longest measurement that is taken as wall time, which saves a system call.
const maxUncorrectedTime = 100 * time.Microsecond

// Stopwatch measures a computation of one goroutine. It omits the time in which the thread did not run, so that a stall of the
// machine is charged to no tenant.
type Stopwatch struct {
	startTime time.Time
	// threadTime is the thread's CPU time at the start, or 0 if the system does not report it.
	threadTime time.Duration
}

// StartStopwatch locks the calling goroutine to its thread, until it calls Stop.
func StartStopwatch() Stopwatch {
	runtime.LockOSThread()
	return Stopwatch{threadTime: ReadThreadTime(), startTime: time.Now()}
}

// Stop returns the time since the start.
func (s Stopwatch) Stop() time.Duration {
	defer runtime.UnlockOSThread()
	elapsed := time.Since(s.startTime)
	if s.threadTime == 0 || elapsed <= maxUncorrectedTime {
		return elapsed
	}
	return min(elapsed, ReadThreadTime()-s.threadTime)
}
