package worker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlySlowPageFaultsUseUpHeadroom(t *testing.T) {
	measureSecond := func(faultCount int64, systemTime time.Duration) float64 {
		meter, start := faultMeter{maxProcessors: 1}, time.Now()
		require.InDelta(t, 1, meter.computeHeadroom(start, 1000, time.Second), 1e-6)
		return meter.computeHeadroom(start.Add(time.Second), 1000+faultCount, time.Second+systemTime)
	}
	require.InDelta(t, 0.9, measureSecond(200_000, 100*time.Millisecond), 1e-6, "fast faults")
	require.InDelta(t, 0.98, measureSecond(1000, 4*time.Second), 1e-6, "other system calls")
	require.InDelta(t, -0.2, measureSecond(200_000, 4*time.Second), 1e-6)
}
