package metering

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/metadata/usage"
)

func TestLateCostsDoNotChangeAFinalHour(t *testing.T) {
	for delay, expectedOffset := range map[time.Duration]usage.Hour{10 * time.Second: 0, 85 * time.Second: 1} {
		s, key := newSimulation(t, 0), getTestKey("a")
		s.costs.AddCost(key, usage.Counts{Queries: 1})
		costs, err := s.costs.CollectCosts(t.Context(), &packmeta.UsageCursor{})
		require.NoError(t, err)
		collected := usage.Totals{}
		require.NoError(t, collected.AddEncoded(costs.Series))
		hour := collected[key][0].Hour

		s.time.Now.WallTime = usage.GetHourStart(hour + 1).Add(delay)
		require.NoError(t, s.recorder.UpdateUsage(t.Context()))
		require.Equal(t, []usage.Row{{Hour: hour + expectedOffset, Counts: usage.Counts{Queries: 1}}}, s.readUsage()[key], "collected after %v", delay)
	}
}

// The clock's reading dates from before an outage of the metastore, and the commit from after it.
func TestCommitAfterAnOutageDoesNotChangeAFinalHour(t *testing.T) {
	s := newSimulation(t, 0)
	laterTime := s.time.Now.WallTime.Add(time.Hour)
	s.recorder.ReadWallTime = func() time.Time { return laterTime }
	s.commitPack(3, "a")
	require.NoError(t, s.recorder.UpdateUsage(t.Context()))
	expected := []usage.Row{{Hour: usage.GetHour(laterTime), Counts: usage.Counts{Events: 3, IngestedBytes: 300, StoredBytes: 30}}}
	require.Equal(t, expected, s.readUsage()[getTestKey("a")])
}
