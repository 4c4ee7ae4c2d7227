package coordinator_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
	"github.com/zorvane/zorvane/internal/tenant"
)

// addIntermediateFile adds a large file as an intermediate merge would: later than its events, and without token filters.
func addIntermediateFile(t *testing.T, storage *coordinatortest.Storage, firstSequence int) {
	storage.AddFile(logs, storage.Commit(t, packmeta.Stream{Tenant: owner.Ref(), Table: tenant.Spans}, generateEvents(firstSequence, largeFile)))
}

func TestLookupProbesLargeFilesAndDefersTheOthers(t *testing.T) {
	storage, _ := createStorage(t, largeFile)
	storage.Compact(t, logs)
	cluster := coordinatortest.NewCluster(storage, 1, defaultConfig)
	requireLookup := func(traceNumber int, expectedWork string) {
		t.Helper()
		for _, suffix := range []string{"", " ORDER BY _time DESC LIMIT 10"} {
			sql := fmt.Sprintf("SELECT * FROM logs WHERE trace_id = '%032x'", traceNumber) + suffix
			require.Equal(t, 3, runQuery(t, cluster, newRequest(sql)).Result.RowCount)
			request := newRequest("EXPLAIN " + sql)
			request.NoCache, request.NoReadCache = true, true
			require.Contains(t, string(runQuery(t, cluster, request).Result.Rows), expectedWork)
		}
	}
	// The reads are the footer, a stripe of the filter, and the row group.
	requireLookup(1000, " 1 tasks, 3 object reads")

	// The probe reads the footer of this file, and leaves it to a second task.
	addIntermediateFile(t, storage, largeFile)
	requireLookup(10_000, " 2 tasks")
	requireLookup(largeFile/3, " 2 tasks")
}

func TestLookupUsesTheCachesOfEachFilesWorker(t *testing.T) {
	const fileCount = 4
	storage, _ := createStorage(t, largeFile)
	storage.Compact(t, logs)
	for index := 1; index < fileCount; index++ {
		other := packmeta.Stream{Tenant: tenant.Ref{ID: fmt.Sprint("other-", index)}, Table: tenant.Logs}
		storage.Commit(t, other, generateEvents(index*largeFile, largeFile))
		storage.Compact(t, other)
		storage.AddFile(logs, storage.GetFiles(other)[0])
	}
	cluster := coordinatortest.NewCluster(storage, 3, defaultConfig)
	runQuery(t, cluster, newRequest("SELECT * FROM logs WHERE sequence % 1000 = 0"))
	runQuery(t, cluster, newRequest("SELECT * FROM logs WHERE trace_id = 'absent1'"))
	for index := range fileCount {
		// The chunks are parts of the cached row groups.
		response := runQuery(t, cluster, newRequest(fmt.Sprintf("SELECT sequence FROM logs WHERE trace_id = '%032x'", index*largeFile/3+5)))
		require.Equal(t, 3, response.Result.RowCount)
		require.Zero(t, response.Stats.ObjectReads)
	}
}

func TestLargeFilterIsReadWholeByTheSecondLookup(t *testing.T) {
	storage, _ := createStorage(t)
	events := generateEvents(0, largeFile)
	for index := range events {
		var text []byte
		for word := range 24 {
			text = fmt.Appendf(text, "w%dx%d ", index, word)
		}
		events[index].Fields["text"] = string(text)
	}
	storage.Commit(t, logs, events)
	storage.Compact(t, logs)
	countReads := func() (readCounts []int64) {
		cluster := coordinatortest.NewCluster(storage, 1, defaultConfig)
		for index := range 4 {
			request := newRequest(fmt.Sprintf("SELECT * FROM logs WHERE has_token(text, 'absent%d')", index))
			readCounts = append(readCounts, runQuery(t, cluster, request).Stats.ObjectReads)
		}
		return readCounts
	}
	require.Equal(t, []int64{2, 1, 0, 0}, countReads(), "the footer and a stripe, and then the filter")
	for range 100 {
		storage.AddFile(logs, storage.GetFiles(logs)[0])
	}
	require.NotContains(t, countReads(), int64(0), "the filters of that many files would not fit in the cache")
}

func TestDeferredFilesKeepTheOrderOfALimit(t *testing.T) {
	storage, _ := createStorage(t, tinyFile)
	tinyObject := storage.GetFiles(logs)[0].Object
	for index := range 3 {
		addIntermediateFile(t, storage, tinyFile+index*largeFile)
	}
	storage.SetHook(func(_ context.Context, _ objstoretest.Operation, name string) error {
		if name != tinyObject {
			time.Sleep(time.Microsecond) // Otherwise the probe can end first, which cancels the tiny file's task.
		}
		return nil
	})
	const sql = "SELECT sequence FROM logs WHERE service IN ('service-3', 'absent1') ORDER BY _time DESC, sequence DESC LIMIT 2"
	runInSimulatedTime(t, func(t *testing.T) { // A task that takes time starts further files.
		response := runQuery(t, coordinatortest.NewCluster(storage, 3, defaultConfig), newRequest(sql))
		require.JSONEq(t, "[[75099],[75092]]", string(response.Result.Rows))
		require.EqualValues(t, 2, response.Stats.FilesScanned, "the newest large file, and the tiny one beside the probe")
	})
}

func TestUncompactedFileGetsAFilterAfterTwoMisses(t *testing.T) {
	storage, _ := createStorage(t, largeFile)
	cluster := coordinatortest.NewCluster(storage, 1, defaultConfig)
	lookUpTrace := func(traceNumber int, bypassesCaches bool) *queryclient.Response {
		request := newRequest(fmt.Sprintf("SELECT * FROM logs WHERE trace_id = '%032x'", traceNumber))
		request.NoReadCache = bypassesCaches
		return runQuery(t, cluster, request)
	}
	const absentTrace = 10 * largeFile
	require.Positive(t, lookUpTrace(absentTrace, false).Stats.Scan.BytesRead)
	require.Positive(t, lookUpTrace(absentTrace+1, false).Stats.Scan.BytesRead)
	require.Zero(t, lookUpTrace(absentTrace+2, false).Stats.Scan.BytesRead)
	require.Equal(t, 3, lookUpTrace(1000, false).Result.RowCount)
	require.Positive(t, lookUpTrace(absentTrace+3, true).Stats.Scan.BytesRead)
}

func TestSmallFilterIsReadOnceForAllTokens(t *testing.T) {
	storage, _ := createStorage(t, largeFile)
	storage.Compact(t, logs)
	cluster := coordinatortest.NewCluster(storage, 1, defaultConfig)
	var readCount int64
	for index := range 10 {
		request := newRequest(fmt.Sprintf("SELECT * FROM logs WHERE trace_id = '%032x'", 10*largeFile+index))
		readCount += runQuery(t, cluster, request).Stats.ObjectReads
	}
	require.EqualValues(t, 2, readCount, "the footer and the filter")
}

func TestProbeScansARowGroupThatIsTooSmallForAFilter(t *testing.T) {
	storage, _ := createStorage(t, largeFile)
	outliers := generateEvents(largeFile, 3)
	for index := range outliers {
		outliers[index].Time += int64(1000 * 24 * time.Hour)
	}
	storage.Commit(t, logs, outliers)
	storage.Compact(t, logs)
	request := newRequest(fmt.Sprintf("EXPLAIN SELECT * FROM logs WHERE trace_id = '%032x'", 1000))
	explanation := string(runQuery(t, coordinatortest.NewCluster(storage, 3, defaultConfig), request).Result.Rows)
	require.Contains(t, explanation, "row groups: 2 scanned")
	require.Contains(t, explanation, " 1 tasks")
}
