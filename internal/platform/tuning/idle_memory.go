package tuning

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/zorvane/zorvane/internal/platform/retry"
)

const (
	idleMemoryInterval = 20 * time.Second
	// Memory is idle if the process would take idleMemoryIntervalCount intervals to allocate as much.
	idleMemoryIntervalCount = 8
	// minIdleMemoryBytes is worth a collection.
	minIdleMemoryBytes = 16 << 20
)

// ReleaseIdleMemory returns the heap's garbage and free pages to the system when a burst of allocations is over, until ctx ends.
// The runtime keeps as much as the live heap and the ballast, however little the process allocates (journal/many-tenants.md).
func ReleaseIdleMemory(ctx context.Context) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
	}
	for previousTotal := int64(0); retry.Sleep(ctx, idleMemoryInterval); {
		metrics.Read(samples)
		getBytes := func(index int) int64 { return int64(samples[index].Value.Uint64()) }
		if isMemoryIdle(getBytes(2)+getBytes(3)-getBytes(1), getBytes(0)-previousTotal) {
			runtime.GC() // A buffer in a sync.Pool is freed by the second collection.
			debug.FreeOSMemory()
		}
		previousTotal = getBytes(0)
	}
}

// isMemoryIdle reports whether spareBytes should be released by a process that allocated allocatedBytes in the last interval.
func isMemoryIdle(spareBytes, allocatedBytes int64) bool {
	return spareBytes >= max(minIdleMemoryBytes, idleMemoryIntervalCount*allocatedBytes)
}
