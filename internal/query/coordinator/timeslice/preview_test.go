package timeslice_test

import (
	"encoding/json"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/query/coordinator/timeslice"
	"github.com/zorvane/zorvane/internal/query/queryclient"
)

// A query joins the fill of another during its first step, just after a commit that the step's listing lacks.
func TestPartialResultsHaveEveryCommitBeforeTheirQuery(t *testing.T) {
	t.Run("many steps", func(t *testing.T) { checkPartialResultsOfALateQuery(t, 100) })
	t.Run("two steps", func(t *testing.T) { checkPartialResultsOfALateQuery(t, 1200) })
}

func checkPartialResultsOfALateQuery(t *testing.T, firstStepRowCount int64) {
	timeslice.SetFirstStepRowCount(t, firstStepRowCount)
	runWithTable(t, 1, defaultConfig, func(x *testTable) {
		const sql, lateCount = "SELECT count(*) FILTER (WHERE sequence >= 2000) FROM logs", 5
		x.commitHistory(10*time.Hour, 100, 20)
		delayPackReads(x, 2*time.Second)
		newUncachedRequest := func() *queryclient.Request {
			request := newRequest(sql, 12*time.Hour)
			request.NoReadCache = true
			return request
		}
		var group sync.WaitGroup
		for range 2 {
			group.Go(func() {
				_, err := x.cluster.Query(x.t.Context(), newUncachedRequest())
				assert.NoError(x.t, err)
			})
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(500 * time.Millisecond)
		x.storage.SetHook(nil) // It would delay the upload too.
		x.commitEvents(lateCount, 0, time.Second)
		delayPackReads(x, 2*time.Second)

		var mutex sync.Mutex
		var counts []int
		request := newUncachedRequest()
		request.AcceptsPartials, request.OnProgress = true, func(_ api.QueryStatus, partial *queryclient.PartialResult) {
			if mutex.Lock(); partial != nil {
				var rows [][]int
				assert.NoError(x.t, json.Unmarshal(partial.Result.Rows, &rows))
				counts = append(counts, rows[0][0])
			}
			mutex.Unlock()
		}
		_, err := x.cluster.Query(x.t.Context(), request)
		require.NoError(x.t, err)
		group.Wait()
		mutex.Lock()
		defer mutex.Unlock()
		require.NotEmpty(x.t, counts)
		for _, count := range counts {
			require.Equal(x.t, lateCount, count, "the partial results count %v", counts)
		}
	})
}
