package maintenance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestScrubConcurrencyGrowsWithStoredBytes(t *testing.T) {
	for totalBytes, expected := range map[int64]int{0: 1, 1e12: 1, 500e12: 21, 1e16: maxScrubConcurrency} {
		require.Equal(t, expected, computeScrubConcurrency(totalBytes, 168*time.Hour), totalBytes)
	}
}

func TestSlowScrubRoundIsReported(t *testing.T) {
	require.Empty(t, listScrubRateProblems(10*time.Minute, 168*time.Hour))
	problems := listScrubRateProblems(30*time.Minute, 168*time.Hour)
	require.Len(t, problems, 1)
	require.Contains(t, problems[0].Message, "500 hours")
}
