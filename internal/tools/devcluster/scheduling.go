package devcluster

import "time"

// schedulingClass sets the kernel's priority for a role's threads when the roles together saturate the machine.
// The measurements are in journal/isolation.md.
type schedulingClass struct {
	// niceIncrement is not negative, so no class needs a privilege.
	niceIncrement int32
	// timeSlice is 0 for the kernel's default. A thread that wakes preempts those with a longer slice.
	timeSlice time.Duration
	// isBatch threads preempt nothing when they wake.
	isBatch bool
}

var (
	// relayClass is for roles that a request passes through with little computation.
	relayClass = schedulingClass{timeSlice: 200 * time.Microsecond}
	// computeClass is for roles that compute while a client waits, and that a noisy tenant can saturate.
	computeClass = schedulingClass{timeSlice: time.Millisecond}
	// pipelineClass is for work that is due within seconds, and backgroundClass for work that is due within minutes.
	// At a lower priority than this, saturated gateways accept more than the writers commit.
	pipelineClass   = schedulingClass{niceIncrement: 1, isBatch: true}
	backgroundClass = schedulingClass{niceIncrement: 12, isBatch: true}
)
