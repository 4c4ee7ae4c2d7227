package bench

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRatioIsAGeometricMeanWithStudentsInterval(t *testing.T) {
	// The logarithms are 0, 1 and 2 times log(2), so their standard deviation is log(2).
	ratio := computeRatio([]float64{10, 40, 0, 120}, []float64{10, 20, 5, 30})
	require.Equal(t, 3, ratio.Count)
	require.InEpsilon(t, 2, ratio.Mean, 1e-9)
	require.InEpsilon(t, 2*math.Pow(2, 4.303/math.Sqrt(3)), ratio.High, 1e-9)
	require.InEpsilon(t, 4, ratio.Low*ratio.High, 1e-9)
	require.Zero(t, computeRatio(nil, nil))
}

func TestFairShareLeavesWhatSmallTenantsDoNotUse(t *testing.T) {
	require.InDelta(t, 4, computeFairShare([]float64{9, 1, 50, 2}, 11), 0)
	require.InDelta(t, 50, computeFairShare([]float64{9, 1, 50, 2}, 100), 0)
}

func TestScheduleAlternatesBlocks(t *testing.T) {
	s := newSchedule(time.Unix(0, 0), &ScenarioConfig{Pairs: 2, Warmup: time.Second, Recovery: time.Second}, time.Second)
	var phases []string
	for at := s.start; at.Before(s.end); at = at.Add(time.Second) {
		phases = append(phases, s.getPhase(at))
	}
	require.Equal(t, []string{"warmup", "calm", "noisy", "recovery", "calm", "noisy", "recovery"}, phases)
}

func TestFreshnessAboveFiveSecondsMissesOnlyATarget(t *testing.T) {
	for freshness, expectedMissCount := range map[float64]int{5000: 0, 5001: 1} {
		run, missCount := scenarioRun{Driver: &Driver{}}, 0
		for _, check := range run.checkQuietGroup(GroupReport{Calm: &Report{}, Noisy: &Report{Freshness: Distribution{P99: freshness}}}) {
			if !check.Passed {
				require.False(t, check.IsGate, check.Name)
				missCount++
			}
		}
		require.Equal(t, expectedMissCount, missCount, "freshness p99 of %v ms", freshness)
	}
}
