package coordinator_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

// runCold runs sql on new workers, and returns the length of its longest chain of reads.
func runCold(t *testing.T, storage *coordinatortest.Storage, sql string) (response *queryclient.Response, roundTripCount int) {
	const latency = 40 * time.Millisecond
	storage.SetHook(func(context.Context, objstoretest.Operation, string) error {
		time.Sleep(latency)
		return nil
	})
	runInSimulatedTime(t, func(t *testing.T) {
		request, start := newRequest(sql), time.Now()
		request.NoCache = true
		response = runQuery(t, coordinatortest.NewCluster(storage, 2, defaultConfig), request)
		roundTripCount = int(time.Since(start) / latency)
	})
	return response, roundTripCount
}

func TestOrderedSearchStartsFurtherFilesWhileItWaitsForTheStore(t *testing.T) {
	storage, _ := createStorage(t, slices.Repeat([]int{mediumFile}, 20)...)
	response, roundTripCount := runCold(t, storage, "SELECT sequence FROM logs WHERE sequence % 20000 = 0 ORDER BY _time DESC LIMIT 2")
	require.JSONEq(t, "[[100000],[80000]]", string(response.Result.Rows))
	require.Equal(t, 1, roundTripCount)
	require.Less(t, response.Stats.FilesScanned, int64(20))

	response, _ = runCold(t, storage, "SELECT sequence FROM logs ORDER BY _time DESC LIMIT 2")
	require.EqualValues(t, 1, response.Stats.FilesScanned, "a query without a filter needs only the newest file")
}

func TestColdQueryReadsTheFooterAndThenAllThatItNeeds(t *testing.T) {
	storage, _ := createStorage(t, segment.MaxRowGroupRows, largeFile)
	storage.Compact(t, logs)
	for sql, expectedCount := range map[string]int{
		// The bounds of sequence leave one row group, so the token filters could exclude little.
		"SELECT count(*) FROM logs WHERE sequence < 100 AND trace_id = lpad('a', 32, '0')": 2,
		"SELECT count(*) FROM logs WHERE trace_id = lpad('a', 32, '0')":                    3,
		// The output is large, but the bounds leave one row group.
		"SELECT max(padding) FROM logs WHERE sequence < 100": 2,
		// The outputs that the filter does not read are small.
		"SELECT service, max(padding) FROM logs WHERE padding LIKE '%abcd%' GROUP BY 1": 2,
		// A row group that overlaps the time range is all but certain to have a row in it.
		"SELECT max(padding) FROM logs WHERE _time < '1970-01-01 00:10:00'": 2,
	} {
		_, roundTripCount := runCold(t, storage, sql)
		require.Equal(t, expectedCount, roundTripCount, sql)
	}
}
