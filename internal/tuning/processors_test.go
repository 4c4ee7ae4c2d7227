package tuning

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// applyLoad reports probes of a process that asks for coreCount cores, and returns the processor count after duration.
func applyLoad(policy *processorPolicy, coreCount float64, delay, duration time.Duration) (count int) {
	for range duration / probeInterval {
		count = policy.observeProbe(probeInterval, time.Duration(min(coreCount, float64(policy.count))*float64(probeInterval)), delay, 1)
	}
	return count
}

func TestProcessorCountFollowsLoad(t *testing.T) {
	policy := newProcessorPolicy(16)
	require.Equal(t, 16, applyLoad(policy, 0.5, 0, minWindow-probeInterval))
	require.Equal(t, 1, applyLoad(policy, 0.5, 0, 5*time.Second))
	require.Equal(t, 1, applyLoad(policy, 2, 0, probeInterval), "after one busy probe")
	require.Equal(t, 16, applyLoad(policy, 2, 0, probeInterval), "after two busy probes")
	require.Equal(t, 4, applyLoad(policy, 2, 0, 5*time.Second))
	require.Equal(t, 16, applyLoad(policy, 20, 0, 5*time.Second))
}

func TestDelayRestoresProcessorsWithoutHighUtilization(t *testing.T) {
	policy := newProcessorPolicy(4)
	require.Equal(t, 1, applyLoad(policy, 0.3, 0, 5*time.Second))
	require.Equal(t, 4, applyLoad(policy, 0.3, busyDelay, 2*probeInterval))
	require.Equal(t, 4, applyLoad(policy, 0.3, busyDelay, time.Minute))
}

func TestBusyMachineRestoresProcessors(t *testing.T) {
	policy := newProcessorPolicy(4)
	require.Equal(t, 1, applyLoad(policy, 0.3, 0, 5*time.Second))
	for range time.Minute / probeInterval {
		policy.observeProbe(probeInterval, probeInterval/4, 0, minSpareFraction/2)
	}
	require.Equal(t, 4, policy.count)
}

func TestPeriodicBurstsRarelyMeetReducedProcessors(t *testing.T) {
	policy, reducedCount := newProcessorPolicy(8), 0
	for range 100 {
		if applyLoad(policy, 0.2, 0, 1400*time.Millisecond) < 8 {
			reducedCount++
		}
		applyLoad(policy, 4, 0, 100*time.Millisecond)
	}
	require.LessOrEqual(t, reducedCount, 12)
}
