// Package tuning adapts the Go runtime and the kernel to a role. No setting affects correctness, and one that the system
// refuses is skipped. journal/ingest-speed.md has the gain of each.
package tuning

import (
	"cmp"
	"os"
	"runtime/debug"
	"time"
)

// defaultTimerSlack is the kernel's.
const defaultTimerSlack = 50 * time.Microsecond

// Settings are the adjustments for one process. A zero field keeps the default.
type Settings struct {
	// TimerSlack lets the kernel delay timers by this much. The runtime's monitor thread polls every 20 µs while a process is
	// active, and each poll is a context switch.
	TimerSlack time.Duration
	// BallastBytes are allocated and never touched, so that a small live heap is not collected many times per second. A higher
	// GOGC would do the same, but would also multiply the memory of a large heap.
	BallastBytes int
	// GCPercent replaces the default of GOGC. A heap of large buffers without pointers costs less to collect than to grow.
	GCPercent int
	// MinProcessors asks the caller to run [ScaleProcessors] with this minimum.
	MinProcessors int
}

var ballast []byte //nolint:unused // Its only purpose is to stay reachable.

// Apply changes the settings of this process. Call it once, at the start. A binary that is linked with cgo cannot change the
// timer slack of all its threads, and has that of its parent.
func (s Settings) Apply() {
	GrowDescriptorTable()
	if s.TimerSlack > 0 {
		setProcessTimerSlack(s.TimerSlack)
	}
	if s.GCPercent > 0 && os.Getenv("GOGC") == "" {
		debug.SetGCPercent(s.GCPercent)
	}
	ballast = make([]byte, s.BallastBytes)
}

// LimitHeap makes the collector keep the heap near 1.5 times budgetBytes, the memory that a role accounts for, unless
// GOMEMLIMIT is set. By default the heap grows to twice its live size, caches included.
func LimitHeap(budgetBytes int64) {
	const unaccountedBytes = 512 << 20
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(budgetBytes + budgetBytes/2 + unaccountedBytes)
	}
}

// ApplyToChildren sets what the processes that the calling thread starts inherit. The goroutine must be locked to its thread.
func (s Settings) ApplyToChildren() { setThreadTimerSlack(cmp.Or(s.TimerSlack, defaultTimerSlack)) }
