package coordinator_test

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
	"github.com/zorvane/zorvane/internal/tenant"
)

// delayOlderFiles makes the reads of each file take two seconds longer than those of the next.
func delayOlderFiles(storage *coordinatortest.Storage, files []catalogclient.File) {
	storage.SetHook(func(_ context.Context, _ objstoretest.Operation, name string) error {
		index := slices.IndexFunc(files, func(file catalogclient.File) bool { return file.Object == name })
		time.Sleep(time.Duration(len(files)-1-index) * 2 * time.Second)
		return nil
	})
}

func TestPartialResultsIncludeTheirCoveredRange(t *testing.T) {
	const fileCount = 6
	storage, files := createStorage(t, slices.Repeat([]int{mediumFile}, fileCount)...)
	runInSimulatedTime(t, func(t *testing.T) {
		delayOlderFiles(storage, files)
		var mutex sync.Mutex
		var statuses []api.QueryStatus
		var partials []*queryclient.PartialResult
		request := newRequest("SELECT sequence // 6000 AS file, count(*) FROM logs GROUP BY 1 ORDER BY 1 DESC")
		request.NoCache, request.AcceptsPartials = true, true
		request.OnProgress = func(status api.QueryStatus, partial *queryclient.PartialResult) {
			mutex.Lock()
			defer mutex.Unlock()
			if statuses = append(statuses, status); partial != nil {
				partials = append(partials, partial)
			}
		}
		response := runQuery(t, coordinatortest.NewCluster(storage, 4, defaultConfig), request)
		require.Equal(t, fileCount, response.Result.RowCount)

		mutex.Lock()
		defer mutex.Unlock()
		require.True(t, slices.IsSortedFunc(statuses, func(a, b api.QueryStatus) int { return int(a.Progress.RowsDone - b.Progress.RowsDone) }))
		last := statuses[len(statuses)-1]
		require.Equal(t, response.ID, last.ID)
		require.EqualValues(t, fileCount*mediumFile, last.Progress.RowsTotal)
		require.Positive(t, last.Progress.FilesDone)
		require.NotEmpty(t, partials)
		for _, partial := range partials {
			var rows [][2]int
			require.NoError(t, json.Unmarshal(partial.Result.Rows, &rows))
			for index, file := range files {
				if partial.Covered != nil && file.MaxTime >= partial.Covered.Min {
					require.Contains(t, rows, [2]int{index, mediumFile})
				}
			}
		}
		require.NotNil(t, partials[len(partials)-1].Covered)
	})
}

func TestStatusExplainsWaits(t *testing.T) {
	storage, files := createStorage(t, mediumFile, mediumFile)
	runInSimulatedTime(t, func(t *testing.T) {
		delayOlderFiles(storage, files)
		cluster := coordinatortest.NewCluster(storage, 3, defaultConfig)
		request := newRequest("SELECT max(length(padding)) FROM logs")
		request.NoCache, request.NoReadCache = true, true
		request.Tenant.Limits.QueryConcurrency, request.Tenant.Limits.QueryReadBytesPerSecond = 1, 50_000
		responses := make(chan *queryclient.Response, 2)
		for range 2 {
			go func() {
				response, _ := cluster.Query(t.Context(), request)
				responses <- response
			}()
			synctest.Wait()
			time.Sleep(time.Millisecond)
		}
		running := cluster.ListQueries(t.Context(), owner.Ref()).Queries
		require.Equal(t, []string{api.QueryQueued, api.QueryRunning}, []string{running[0].State, running[1].State})
		require.Empty(t, cluster.ListQueries(t.Context(), tenant.Ref{ID: owner.ID, Incarnation: 2}).Queries)

		first, second := <-responses, <-responses
		require.Zero(t, first.Times.QueuedMS)
		require.Greater(t, first.Times.ThrottledMS, 2000.0)
		require.Greater(t, second.Times.QueuedMS, first.Times.ThrottledMS-1)
		finished := cluster.ListQueries(t.Context(), owner.Ref()).Queries
		require.Len(t, finished, 2)
		require.Equal(t, []any{second.ID, api.QuerySucceeded, second.Times}, []any{finished[0].ID, finished[0].State, finished[0].QueryTimes})
		require.LessOrEqual(t, finished[0].QueuedMS+finished[0].ThrottledMS, finished[0].ElapsedMS)
	})
}

func TestHistoryKeepsFailuresBesideManyQuickQueries(t *testing.T) {
	storage, _ := createStorage(t, largeFile)
	cluster := coordinatortest.NewCluster(storage, 1, defaultConfig)
	require.Positive(t, runQuery(t, cluster, newRequest(sumSQL)).Times.CPUMS)
	_, err := cluster.Query(t.Context(), newRequest("SELECT FROM"))
	require.Error(t, err)
	for number := range 120 {
		runQuery(t, cluster, newRequest(fmt.Sprint("SELECT ", number)))
	}
	history := cluster.ListQueries(t.Context(), owner.Ref()).Queries
	require.Less(t, len(history), 60)
	require.Equal(t, "SELECT 119", history[0].SQL)
	index := slices.IndexFunc(history, func(status api.QueryStatus) bool { return status.State == api.QueryFailed })
	require.Equal(t, "invalid_sql", history[index].Error.Code)
}
