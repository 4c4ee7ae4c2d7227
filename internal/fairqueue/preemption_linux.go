package fairqueue

import (
	"time"

	"golang.org/x/sys/unix"
)

// preemptibleTimeSlice is the longest that the kernel accepts. From Linux 6.12, a waking thread preempts one with a longer slice.
const preemptibleTimeSlice = 100 * time.Millisecond

// makeThreadPreemptible lets every thread that wakes go before the calling one, until that calls restore. The goroutine must be
// locked to its thread meanwhile.
//
// The thread keeps its weight. SCHED_IDLE gains no more (journal/query-isolation.md), cannot be undone without privilege, and
// lets a busy machine starve a thread for which the garbage collector has stopped all others.
func makeThreadPreemptible() (restore func()) {
	usual, err := unix.SchedGetAttr(0, 0)
	if err != nil || usual.Policy != unix.SCHED_NORMAL {
		return nil
	}
	lowered := *usual
	lowered.Policy, lowered.Runtime = unix.SCHED_BATCH, uint64(preemptibleTimeSlice)
	if unix.SchedSetAttr(0, &lowered, 0) != nil {
		return nil
	}
	return func() { _ = unix.SchedSetAttr(0, usual, 0) } // It needs no privilege that the first call did not.
}
