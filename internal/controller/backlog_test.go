package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/queue"
)

func TestBacklogAgeIsALowerBoundThatFollowsAGrowingBacklog(t *testing.T) {
	const seconds = 1000 // One record is appended per second.
	for name, test := range map[string]struct {
		getTrimmed     func(second uint64) uint64
		minAge, maxAge float64
	}{
		"idle":    {func(second uint64) uint64 { return second }, 0, 0},
		"busy":    {func(second uint64) uint64 { return second - min(second, 3) }, 2, 3},
		"growing": {func(second uint64) uint64 { return second / 2 }, 100, seconds / 2},
		"stuck":   {func(uint64) uint64 { return 0 }, seconds - 1, seconds},
	} {
		var samples endSamples
		for second := uint64(1); second <= seconds; second++ {
			samples = samples.add(queue.Status{Trimmed: queue.Position{Offset: test.getTrimmed(second)}, End: queue.Position{Offset: second}}, time.Unix(int64(second), 0))
			require.LessOrEqual(t, len(samples), maxEndSampleCount)
		}
		age := 0.0
		if len(samples) > 0 {
			age = time.Unix(seconds, 0).Sub(samples[0].time).Seconds()
		}
		require.True(t, test.minAge <= age && age <= test.maxAge, "%s: the age is %v", name, age)
	}
}
