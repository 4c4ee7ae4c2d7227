package coordinator_test

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestLookupsThatWaitForTheStoreHoldNoGoroutineForEachFile(t *testing.T) {
	const fileCount, lookupCount = 640, 8
	storage, _ := createStorage(t, largeFile)
	storage.Compact(t, logs)
	probed := storage.GetFiles(logs)[0]
	for range fileCount - 1 {
		storage.AddFile(logs, probed)
	}
	quiet := tenant.Tenant{ID: "quiet", Incarnation: 1, Limits: tenant.DefaultLimits()}
	storage.Commit(t, packmeta.Stream{Tenant: quiet.Ref(), Table: tenant.Logs}, generateEvents(0, tinyFile))
	runInSimulatedTime(t, func(t *testing.T) {
		resumed := make(chan struct{})
		storage.SetHook(func(_ context.Context, _ objstoretest.Operation, name string) error {
			if name == probed.Object {
				<-resumed
			}
			return nil
		})
		cluster, initialCount := coordinatortest.NewCluster(storage, 1, defaultConfig), runtime.NumGoroutine()
		var lookups sync.WaitGroup
		defer lookups.Wait()
		defer close(resumed)
		for index := range lookupCount {
			lookups.Go(func() {
				response, err := cluster.Query(t.Context(), newRequest(fmt.Sprintf("SELECT count(*) FROM logs WHERE trace_id = '%032x'", largeFile+index)))
				if assert.NoError(t, err) {
					assert.EqualValues(t, fileCount, response.Stats.FilesScanned)
				}
			})
		}
		synctest.Wait()
		require.Less(t, runtime.NumGoroutine()-initialCount, fileCount*lookupCount/4)

		request := newRequest(sumSQL)
		request.Tenant = quiet
		requireEachEventOnce(t, runQuery(t, cluster, request), tinyFile)
	})
}
