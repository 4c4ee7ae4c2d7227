package bench

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMergedPercentilesMatchThoseOfAllSamples(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	samples := make([]sample, 5000)
	for index := range samples {
		samples[index].latency = time.Duration(float64(index+100) * random.ExpFloat64() * float64(time.Millisecond))
	}
	expected := newDistribution(samples, 0, 1)
	merged := MergeDistributions(newDistribution(samples[:4000], 0, 1), Distribution{}, newDistribution(samples[4000:], 0, 1))
	require.Equal(t, expected.Count, merged.Count)
	require.InEpsilon(t, expected.P50, merged.P50, histogramBase-1)
	require.InEpsilon(t, expected.P99, merged.P99, histogramBase-1)
}

func TestMergedReportHasTheWorstCheckOfEachName(t *testing.T) {
	merged := MergeReports(
		&Report{Checks: []Check{newMaxCheck("latency", 100, 300), newMinCheck("accepted", 99, 95), newMaxCheck("failures", 0, 0)}},
		&Report{Checks: []Check{newMaxCheck("latency", 200, 300), newMinCheck("accepted", 90, 95), newMaxCheck("failures", 2, 0), newMaxCheck("scan", 5, 60)}},
		&Report{Checks: []Check{newMaxCheck("latency", 50, 300), newMinCheck("accepted", 94, 95), newMaxCheck("failures", 1, 0)}},
	)
	expected := []Check{newMaxCheck("latency", 200, 300), newMinCheck("accepted", 90, 95), newMaxCheck("failures", 2, 0), newMaxCheck("scan", 5, 60)}
	require.Equal(t, expected, merged.Checks)
}
