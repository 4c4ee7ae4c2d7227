package coordinator_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
)

func TestLookupProbesLargeFilesAndDefersTheOthers(t *testing.T) {
	storage, _ := createStorage(t, largeFile)
	storage.Compact(t, logs)
	cluster := coordinatortest.NewCluster(storage, 3, defaultConfig)
	requireLookup := func(traceNumber int, expectedWork string) {
		t.Helper()
		sql := fmt.Sprintf("SELECT * FROM logs WHERE trace_id = '%032x'", traceNumber)
		require.Equal(t, 3, runQuery(t, cluster, newRequest(sql)).Result.RowCount)
		request := newRequest("EXPLAIN " + sql)
		request.NoCache, request.NoReadCache = true, true
		require.Contains(t, string(runQuery(t, cluster, request).Result.Rows), expectedWork)
	}
	// The reads are the footer, a stripe of the filter, and the row group.
	requireLookup(1000, " 1 tasks, 3 object reads")

	// Like an intermediate merge, this file has no token filter, so the probe reads its footer and leaves it to a second task.
	storage.Commit(t, logs, generateEvents(largeFile, largeFile))
	requireLookup(10_000, " 2 tasks")
	requireLookup(largeFile/3, " 2 tasks")
}
