package tuning

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMemoryIsReleasedOnlyAfterABurst(t *testing.T) {
	const burstBytes = 64 << 20
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	debug.FreeOSMemory()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go ReleaseIdleMemory(ctx)
		measureHeapAfterInterval := func() uint64 {
			time.Sleep(idleMemoryInterval)
			synctest.Wait()
			samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}}
			metrics.Read(samples)
			return samples[0].Value.Uint64() + samples[1].Value.Uint64()
		}
		runtime.KeepAlive(make([]byte, burstBytes))
		require.Greater(t, measureHeapAfterInterval(), uint64(burstBytes))
		require.Less(t, measureHeapAfterInterval(), uint64(burstBytes/2))
	})
}
