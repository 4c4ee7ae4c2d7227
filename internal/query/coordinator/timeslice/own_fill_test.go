package timeslice_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

func TestSmallQueryDoesNotWaitForTheFillOfItsTenant(t *testing.T) {
	runWithTable(t, 1, defaultConfig, func(x *testTable) {
		const fillReadDuration, smallReadDuration, smallFileCount = 800 * time.Millisecond, 20 * time.Millisecond, 10
		for range 600 {
			x.commitEvents(1, time.Hour, 2*time.Hour)
		}
		isRecent := map[string]bool{}
		for range smallFileCount {
			isRecent[x.commitEvents(1, 0, time.Second).Object] = true
		}
		x.delayListings()
		x.storage.SetHook(func(ctx context.Context, _ objstoretest.Operation, name string) error {
			duration := fillReadDuration
			if isRecent[name] {
				duration = smallReadDuration
			}
			retry.Sleep(ctx, duration)
			return ctx.Err()
		})
		isFilled := make(chan struct{})
		go func() {
			defer close(isFilled)
			x.runTogether(newOpenDashboard())
		}()
		time.Sleep(fillReadDuration / 4)

		request, start := newRequest(sumSQL, time.Minute), time.Now()
		request.NoCache, request.NoReadCache = true, true
		response, err := x.cluster.Query(x.t.Context(), request)
		require.NoError(x.t, err)
		require.EqualValues(x.t, smallFileCount, response.Stats.ObjectReads)
		require.Less(x.t, time.Since(start), fillReadDuration, "it waits only for the reads in flight, in simulated time")
		<-isFilled
	})
}
