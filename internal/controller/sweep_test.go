package controller

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/controller/health"
	"github.com/zorvane/zorvane/internal/metadata/catalog"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

type countedEntries struct {
	*catalog.Replica
	entryCount int
}

func (e countedEntries) GetCounts() catalogclient.Counts {
	return catalogclient.Counts{Entries: [packmeta.TierCount]int{e.entryCount}}
}

func TestSlowSweepStretchesItsPauseOnlyInALargeCluster(t *testing.T) {
	const interval, duration = 2 * time.Second, 10 * time.Second
	for entryCount, expected := range map[int]time.Duration{100: interval, 3_000_000: idleRatio * duration} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var starts []time.Time
			current := &term{health: health.NewRegistry(nil, nil), Controller: &Controller{Dependencies: Dependencies{Entries: countedEntries{entryCount: entryCount}}}}
			current.repeatSweep(ctx, "test", interval, idleRatio, func(context.Context) error {
				if starts = append(starts, time.Now()); len(starts) == 3 {
					cancel()
				}
				time.Sleep(duration)
				return nil
			})
			require.Equal(t, expected, starts[2].Sub(starts[1])-duration)
		})
	}
}
