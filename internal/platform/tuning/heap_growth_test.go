package tuning

import (
	"context"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGCPercentExcludesBuffers(t *testing.T) {
	require.Equal(t, 100, computeGCPercent(0, 0))
	require.Equal(t, 100, computeGCPercent(1000, 49))
	require.Equal(t, 40, computeGCPercent(1000, 600))
	require.Equal(t, 25, computeGCPercent(1000, 2000))
	require.Equal(t, 300, computeGCPercent(1000, -2000))
}

func TestGCPercentFollowsBuffersUnlessGOGCIsSet(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	runtime.GC()
	for variable, expected := range map[string]int{"": 25, "100": 100} {
		t.Setenv("GOGC", variable)
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var bufferBytes atomic.Int64
			go ExcludeFromHeapGrowth(ctx, bufferBytes.Load)
			readPercentWith := func(byteCount int64) int {
				bufferBytes.Store(byteCount)
				time.Sleep(time.Second)
				synctest.Wait()
				percent := debug.SetGCPercent(100)
				debug.SetGCPercent(percent)
				return percent
			}
			require.Equal(t, expected, readPercentWith(1<<40))
			require.Equal(t, 100, readPercentWith(0))
		})
	}
}
