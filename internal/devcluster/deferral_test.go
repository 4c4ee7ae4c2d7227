package devcluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBatchRolesAreDeferredOnlyOnABusyMachineThatIsNotSaturated(t *testing.T) {
	const processorCount = 16
	var policy deferralPolicy
	for index, step := range []struct {
		spareFraction float64
		probeCount    int
		isDeferred    bool
	}{
		{0.5, deferralProbeCount, false},
		{0.2, deferralProbeCount, true},
		{0, deferralProbeCount - 1, true}, {0.12, deferralProbeCount, true}, {0, deferralProbeCount - 1, true},
		{0, 1, false},
		{0.12, deferralProbeCount, false},
		{0.2, deferralProbeCount, true},
		{0.5, deferralProbeCount, false},
	} {
		for range step.probeCount {
			policy.observeSpare(step.spareFraction, processorCount)
		}
		require.Equal(t, step.isDeferred, policy.isDeferred, "step %d", index)
	}
}

func TestProcessLagsUntilItRests(t *testing.T) {
	var detector lagDetector
	for index := range 30 {
		require.False(t, detector.observeProbe(index%3 > 0))
	}
	for range 100 {
		detector.observeProbe(true)
	}
	require.True(t, detector.observeProbe(false), "a single wait for input is no rest")
	detector.observeProbe(false)
	require.False(t, detector.observeProbe(false))
}
