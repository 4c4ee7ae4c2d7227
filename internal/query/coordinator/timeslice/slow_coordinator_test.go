package timeslice_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/retry"
)

func TestFallbackOfASlowCoordinatorKeepsTheCheckpointCurrent(t *testing.T) {
	runWithTable(t, 1, defaultConfig, func(x *testTable) {
		const eventCount, delay = 5, 150 * time.Millisecond
		x.prepareCheckpoint()
		firstName := x.cluster.ListWorkers(owner.Ref())[0]
		x.cluster.SetFault(firstName, func(ctx context.Context) error {
			retry.Sleep(ctx, delay)
			return ctx.Err()
		})
		for refresh := range 60 {
			x.commitEvents(eventCount, 0, time.Second)
			start := time.Now()
			_, err := x.cluster.Query(x.t.Context(), newAlignedRequest(sumSQL, 2*time.Hour, time.Hour))
			require.NoError(x.t, err)
			if refresh >= 30 {
				require.Zero(x.t, time.Since(start), "refresh %d avoids the slow worker, in simulated time", refresh)
			}
			time.Sleep(5 * time.Second)
		}
		time.Sleep(time.Minute)
		x.cluster.SetFault(firstName, nil)
		x.replaceWorkers()
		x.commitEvents(eventCount, 0, time.Second)
		require.LessOrEqual(x.t, x.countScannedRows(newAlignedRequest(sumSQL, 2*time.Hour, time.Hour)), eventCount)
		require.LessOrEqual(x.t, len(x.listCheckpoints()), 2)
	})
}
