package coordinator_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/query/worker"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestQueryOnFullWorkerIsServedUnlessOlderOnesOfItsTenantHoldTheMemory(t *testing.T) {
	storage, _ := createStorage(t, largeFile, largeFile, largeFile)
	config := defaultConfig
	config.MemoryBytes = 64 << 20
	other := tenant.Tenant{ID: "other", Incarnation: 99, Limits: tenant.DefaultLimits()}
	for name, test := range map[string]struct {
		holder      tenant.Tenant
		startOffset time.Duration
		isServed    bool
	}{
		"other tenant":  {other, -time.Hour, true},
		"younger query": {owner, time.Hour, true},
		"older query":   {owner, -time.Hour, false},
	} {
		t.Run(name, func(t *testing.T) {
			runInSimulatedTime(t, func(t *testing.T) {
				cluster := coordinatortest.NewCluster(storage, 1, config)
				holder := cluster.GetWorker("worker-0").OpenQuery(test.holder, worker.NewQueryID(time.Now().Add(test.startOffset)))
				require.NoError(t, holder.Budget().Reserve(holder.GetMemoryLimit()))
				holderCtx, finish := holder.WatchPreemption(t.Context())
				go func() {
					<-holderCtx.Done()
					time.Sleep(100 * time.Millisecond) // The first attempt fails before the memory is free.
					finish(new(error))
					holder.Close()
				}()
				request := newRequest("SELECT count(DISTINCT padding) FROM logs")
				request.NoCache = true
				_, err := cluster.Query(t.Context(), request)
				if test.isServed {
					require.NoError(t, err)
					waitUntilMemoryIsReleased(t, cluster)
				} else {
					requireErrorCode(t, err, apierror.Throttled, worker.CodeMemoryExhausted)
					require.NoError(t, holderCtx.Err())
					finish(new(error))
				}
			})
		})
	}
}

func TestPreemptedQueryReleasesItsMemoryWhileItWaitsAndStartsAgain(t *testing.T) {
	storage, _ := createStorage(t, largeFile, largeFile, largeFile)
	runInSimulatedTime(t, func(t *testing.T) {
		config := defaultConfig
		config.MemoryBytes = 1 << 30
		cluster := coordinatortest.NewCluster(storage, 1, config)
		storage.SetHook(objstoretest.Freeze)
		responses := make(chan *queryclient.Response, 1)
		go func() {
			request := newRequest(sumSQL)
			request.NoCache = true
			response, err := cluster.Query(t.Context(), request)
			assert.NoError(t, err)
			responses <- response
		}()
		synctest.Wait()
		w := cluster.GetWorker("worker-0")
		heldBytes := w.GetQueryMemory()
		older := w.OpenQuery(owner, worker.NewQueryID(time.Now().Add(-time.Hour)))
		require.NoError(t, older.Budget().Reserve(older.GetMemoryLimit()-heldBytes+1))
		synctest.Wait()
		require.Less(t, w.GetQueryMemory(), older.GetMemoryLimit())

		storage.SetHook(nil)
		older.Close()
		requireEachEventOnce(t, <-responses, 3*largeFile)
	})
}
