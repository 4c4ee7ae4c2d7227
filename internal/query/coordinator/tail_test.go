package coordinator_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

func TestEqualTailsScanEachSetOfFilesOnce(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T) {
		storage := coordinatortest.NewStorage()
		first, second := storage.Commit(t, logs, generateEvents(0, 5)), storage.Commit(t, logs, generateEvents(5, 7))
		storage.Commit(t, logs, generateEvents(12, 11))
		storage.SetHook(func(context.Context, objstoretest.Operation, string) error {
			time.Sleep(30 * time.Millisecond)
			return nil
		})
		cluster := coordinatortest.NewCluster(storage, 1, defaultConfig)
		var polls sync.WaitGroup
		var scannedFileCount atomic.Int64
		for _, tail := range []struct {
			limit            string
			afterSnapshot    int64
			expectedRowCount int
		}{{"100", first.Revision, 18}, {"100", second.Revision, 11}, {"3", second.Revision, 3}} {
			for index := range 500 {
				polls.Go(func() {
					time.Sleep(time.Duration(index%2) * time.Second)
					request := newRequest("SELECT * FROM logs ORDER BY _time LIMIT " + tail.limit)
					request.IsTail, request.NoCache, request.AfterSnapshot = true, true, tail.afterSnapshot
					if response, err := cluster.Query(t.Context(), request); assert.NoError(t, err) {
						assert.Equal(t, tail.expectedRowCount, response.Result.RowCount)
						scannedFileCount.Add(response.Stats.FilesScanned)
					}
				})
			}
		}
		polls.Wait()
		require.EqualValues(t, 2+1+1, scannedFileCount.Load())
	})
}
