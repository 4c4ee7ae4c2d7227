package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFirstLoadEndsWithTheFirstRefreshWithoutFailure(t *testing.T) {
	newPanelSample := func(scheduledSeconds, latencySeconds int, hasFailed bool) panelSample {
		return panelSample{sample: sample{scheduled: time.Duration(scheduledSeconds) * time.Second, latency: time.Duration(latencySeconds) * time.Second, hasFailed: hasFailed}}
	}
	samples := []panelSample{newPanelSample(0, 1, false), newPanelSample(10, 2, false), newPanelSample(0, 30, true), newPanelSample(10, 30, true)}
	end, isLoaded := findFirstLoad(samples)
	require.False(t, isLoaded)
	require.Equal(t, 40*time.Second, end)

	samples = append(samples, newPanelSample(30, 20, false), newPanelSample(30, 1, false), newPanelSample(20, 25, false), newPanelSample(20, 1, false))
	end, isLoaded = findFirstLoad(samples)
	require.True(t, isLoaded)
	require.Equal(t, 45*time.Second, end)
}
