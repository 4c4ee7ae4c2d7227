package coordinator_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

func TestQueryOutlastsTheRestartsOfAllItsWorkers(t *testing.T) {
	storage, _ := createStorage(t, tinyFile)
	runInSimulatedTime(t, func(t *testing.T) {
		const readDuration, restartInterval, roundCount = 20 * time.Second, 5 * time.Second, 3
		storage.SetHook(func(ctx context.Context, _ objstoretest.Operation, _ string) error {
			retry.Sleep(ctx, readDuration)
			return ctx.Err()
		})
		cluster := coordinatortest.NewCluster(storage, 3, defaultConfig)
		names := cluster.ListWorkers(owner.Ref())
		var lastStopTime time.Time
		restarted := make(chan struct{})
		go func() {
			defer close(restarted)
			for index := range roundCount * len(names) {
				time.Sleep(restartInterval)
				cluster.StopQueries(names[index%len(names)])
				lastStopTime = time.Now()
			}
			storage.SetHook(nil)
		}()
		request := newRequest(sumSQL)
		request.NoCache = true
		response := runQuery(t, cluster, request)
		endTime := time.Now()
		<-restarted
		requireEachEventOnce(t, response, tinyFile)
		require.False(t, endTime.Before(lastStopTime), "the query must span every restart")
	})
}
