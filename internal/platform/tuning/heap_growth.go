package tuning

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	defaultGCPercent, minGCPercent = 100, 25
	// gcPercentStep limits the changes of the percentage, each of which stops the world.
	gcPercentStep = 5
)

// ExcludeFromHeapGrowth makes the collector run as often as if the heap lacked getBufferBytes of large buffers without pointers, until
// ctx ends or unless GOGC is set. They cost nothing to mark, but would allow as much garbage again, which takes new pages from the
// kernel (journal/incident-queries.md).
func ExcludeFromHeapGrowth(ctx context.Context, getBufferBytes func() int64) {
	adjustGCPercent(ctx, time.Second, getBufferBytes)
}

// AddToHeapGrowth lets the heap grow by getExtraBytes more between collections, until ctx ends or unless GOGC is set. It is for
// memory that takes much longer to mark than its size suggests, and that can grow within a second (journal/refusals.md).
func AddToHeapGrowth(ctx context.Context, getExtraBytes func() int64) {
	adjustGCPercent(ctx, 250*time.Millisecond, func() int64 { return -getExtraBytes() })
}

func adjustGCPercent(ctx context.Context, interval time.Duration, getBufferBytes func() int64) {
	if os.Getenv("GOGC") != "" {
		return
	}
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for current := defaultGCPercent; ; {
		select {
		case <-ctx.Done():
			if current != defaultGCPercent {
				debug.SetGCPercent(defaultGCPercent)
			}
			return
		case <-ticker.C:
		}
		metrics.Read(samples)
		if percent := computeGCPercent(int64(samples[0].Value.Uint64()), getBufferBytes()); percent != current {
			debug.SetGCPercent(percent)
			current = percent
		}
	}
}

// computeGCPercent returns the percentage at which the heap grows by liveBytes less bufferBytes, which may be negative. liveBytes is
// that of the last collection, so it may be the smaller.
func computeGCPercent(liveBytes, bufferBytes int64) int {
	excludedPercent := int(bufferBytes * defaultGCPercent / max(liveBytes, 1))
	return max(defaultGCPercent-excludedPercent/gcPercentStep*gcPercentStep, minGCPercent)
}
