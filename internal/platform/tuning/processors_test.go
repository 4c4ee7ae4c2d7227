package tuning

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const minProcessorCount = 2

// applyLoad gives policy the probes of duration, in which the process would use coreCount cores, and returns the last count.
func applyLoad(policy *processorPolicy, duration time.Duration, coreCount float64, delay time.Duration) int {
	for range duration / probeInterval {
		cpuTime := time.Duration(min(coreCount, float64(policy.count)) * float64(probeInterval))
		policy.observeProbe(processorProbe{interval: probeInterval, cpuTime: cpuTime, delay: delay})
	}
	return policy.count
}

func TestProcessorCountFollowsTheLoad(t *testing.T) {
	policy := newProcessorPolicy(minProcessorCount, 16)
	require.Equal(t, minProcessorCount, applyLoad(policy, time.Second, 0, 0))
	require.Equal(t, 3, applyLoad(policy, time.Second, 1.5, 0))
	require.Equal(t, 9, applyLoad(policy, 3*time.Second, 5, 0))
	require.Equal(t, 16, applyLoad(policy, 3*time.Second, 12, 0))
	require.Equal(t, minProcessorCount, applyLoad(policy, 3*time.Second, 0.5, 0))
}

func TestSaturationRestoresAllProcessors(t *testing.T) {
	for name, load := range map[string]struct {
		coreCount float64
		delay     time.Duration
	}{"busy processors": {coreCount: 2}, "delayed probes": {coreCount: 0.2, delay: saturatedDelay}} {
		t.Run(name, func(t *testing.T) {
			policy := newProcessorPolicy(minProcessorCount, 16)
			applyLoad(policy, time.Second, 0.2, 0)
			require.Equal(t, minProcessorCount, applyLoad(policy, probeInterval, load.coreCount, load.delay))
			require.Equal(t, 16, applyLoad(policy, probeInterval, load.coreCount, load.delay))
		})
	}
}

func TestDelayedProbesPreventAReduction(t *testing.T) {
	require.Equal(t, 16, applyLoad(newProcessorPolicy(minProcessorCount, 16), time.Minute, 0.2, saturatedDelay))
}

func TestPeriodicBurstsRarelyFindFewProcessors(t *testing.T) {
	policy, reducedCount := newProcessorPolicy(minProcessorCount, 16), 0
	for range 100 {
		if applyLoad(policy, time.Second, 0.2, 0) < 16 {
			reducedCount++
		}
		applyLoad(policy, 60*time.Millisecond, 8, 0)
	}
	require.LessOrEqual(t, reducedCount, 12)
}

func TestScaleProcessorsChangesGOMAXPROCS(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports the CPU time")
	}
	const maxCount = 6
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(maxCount))
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	var isStopped atomic.Bool
	defer group.Wait()
	defer cancel()
	defer isStopped.Store(true)
	group.Go(func() { ScaleProcessors(ctx, minProcessorCount) })
	waitForCount := func(expected int) {
		require.Eventually(t, func() bool { return runtime.GOMAXPROCS(0) == expected }, time.Minute, 5*time.Millisecond)
	}
	waitForCount(minProcessorCount)
	for range maxCount {
		group.Go(func() {
			for !isStopped.Load() { //nolint:revive // The loop is the load.
			}
		})
	}
	waitForCount(maxCount)
}
