package coordinator_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
)

func TestAlertsDoNotWaitForOtherQueriesOfTheirTenant(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T) {
		const concurrency, queueLength, alertCount = 2, 24, 3
		storage := coordinatortest.NewStorage()
		var startedCount atomic.Int32
		finishAlerts := make(chan struct{})
		storage.AfterList = func(ctx context.Context) error {
			if startedCount.Add(1) <= concurrency {
				return coordinatortest.Freeze(ctx)
			}
			<-finishAlerts
			return nil
		}
		cluster := coordinatortest.NewCluster(storage, 3, defaultConfig)
		alertErrs := make(chan error, alertCount)
		for index := range concurrency + queueLength + alertCount {
			request := newRequest(sumSQL)
			request.Tenant.Limits.QueryConcurrency, request.NoCache, request.IsAlert = concurrency, true, index >= concurrency+queueLength
			go func() {
				if _, err := cluster.Query(t.Context(), request); request.IsAlert {
					alertErrs <- err
				}
			}()
			synctest.Wait()
		}
		require.EqualValues(t, concurrency+1, startedCount.Load(), "alerts have one slot of their own")
		close(finishAlerts)
		for range alertCount {
			require.NoError(t, <-alertErrs)
		}
		synctest.Wait()
		require.EqualValues(t, concurrency+alertCount, startedCount.Load(), "no other query takes that slot")
	})
}
