package coordinator_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/query/worker"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
	"github.com/zorvane/zorvane/internal/tenant"
)

var (
	owner         = tenant.Tenant{ID: "acme", Incarnation: 1, Limits: tenant.DefaultLimits()}
	logs          = packmeta.Stream{Tenant: owner.Ref(), Table: tenant.Logs}
	defaultConfig = worker.Config{CPUSlots: 2, MemoryBytes: 4 << 30, CacheBytes: 256 << 20}
)

// Event counts of files that the coordinator scans itself, that any worker reads whole, and that are read by ranges.
const (
	tinyFile   = 100
	mediumFile = 6000
	largeFile  = 25_000
)

// generateEvents returns events with sequence numbers from first, ten per second, of about 60 stored bytes each.
func generateEvents(first, count int) []batch.Event {
	random := rand.New(rand.NewPCG(uint64(first), 1))
	events := make([]batch.Event, count)
	for i := range events {
		sequence := int64(first + i)
		var padding strings.Builder
		for range 6 {
			fmt.Fprintf(&padding, "%016x", random.Uint64())
		}
		events[i] = batch.Event{Time: sequence / 10 * int64(time.Second), Fields: map[string]any{
			"sequence": sequence,
			"service":  fmt.Sprintf("service-%d", sequence%7),
			"trace_id": fmt.Sprintf("%032x", sequence/3),
			"duration": random.Int64N(1000),
			"padding":  padding.String(),
		}}
	}
	return events
}

// createStorage commits consecutive events in files of the given sizes.
func createStorage(t testing.TB, eventCounts ...int) (*coordinatortest.Storage, []catalogclient.File) {
	storage := coordinatortest.NewStorage()
	var files []catalogclient.File
	first := 0
	for _, count := range eventCounts {
		files = append(files, storage.Commit(t, logs, generateEvents(first, count)))
		first += count
	}
	return storage, files
}

func newRequest(sql string) *queryclient.Request {
	return &queryclient.Request{Tenant: owner, Query: plan.Request{SQL: sql}}
}

func runQuery(t testing.TB, cluster *coordinatortest.Cluster, request *queryclient.Request) *queryclient.Response {
	t.Helper()
	response, err := cluster.Query(t.Context(), request)
	require.NoError(t, err, request.Query.SQL)
	return response
}

const sumSQL = "SELECT count(*), sum(sequence) FROM logs"

// requireEachEventOnce checks the result of sumSQL over the sequence numbers below eventCount.
func requireEachEventOnce(t testing.TB, response *queryclient.Response, eventCount int) {
	t.Helper()
	require.JSONEq(t, fmt.Sprintf("[[%d,%d]]", eventCount, eventCount*(eventCount-1)/2), string(response.Result.Rows))
}

func requireErrorCode(t testing.TB, err error, class apierror.Class, code string) {
	t.Helper()
	require.Error(t, err)
	require.Equal(t, code, apierror.From(err).Code, err.Error())
	require.Equal(t, class, apierror.From(err).Class)
}

// runInBubble is synctest.Test for a test that reads files. A pooled zstd decoder has a channel, whose use outside the bubble that
// created it is fatal. Two collections empty every sync.Pool. REQUIRES: t is not parallel.
func runInBubble(t *testing.T, test func(t *testing.T)) {
	defer runtime.GC()
	defer runtime.GC()
	synctest.Test(t, test)
}

// runInSimulatedTime runs test with a simulated clock, then lets probes and cancelled attempts end.
func runInSimulatedTime(t *testing.T, test func(t *testing.T)) {
	runInBubble(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		test(t)
	})
}

// waitUntilMemoryIsReleased waits because another goroutine releases the memory of a result, after its query has returned.
func waitUntilMemoryIsReleased(t *testing.T, cluster *coordinatortest.Cluster) {
	t.Helper()
	require.Eventually(t, func() bool { return cluster.SumQueryMemory() == 0 }, time.Minute, time.Millisecond)
}

func TestAnswerIsIndependentOfWorkersCachesAndCompaction(t *testing.T) {
	storage, _ := createStorage(t, mediumFile, tinyFile, largeFile, mediumFile, tinyFile, 1, largeFile, mediumFile, tinyFile)
	var requests []*queryclient.Request
	for _, sql := range []string{
		sumSQL,
		"SELECT service, count(*), avg(duration), max(sequence) FROM logs GROUP BY service ORDER BY service",
		"SELECT time_bucket(INTERVAL '10 minutes', _time) AS t, count(DISTINCT trace_id) FROM logs WHERE duration > 500 GROUP BY t ORDER BY t",
		"SELECT approx_quantile(duration, 0.9), approx_count_distinct(trace_id) FROM logs",
		"SELECT * FROM logs ORDER BY _time DESC LIMIT 25",
		"SELECT * FROM logs WHERE duration = 7 ORDER BY _time LIMIT 20 OFFSET 3",
		"SELECT sequence FROM logs ORDER BY duration DESC, sequence LIMIT 10",
		fmt.Sprintf("SELECT * FROM logs WHERE trace_id = '%032x' ORDER BY sequence", 5000),
		"SELECT padding, count(DISTINCT service) FROM logs GROUP BY padding ORDER BY padding DESC LIMIT 3",
		"DESCRIBE logs",
	} {
		bounded := newRequest(sql)
		bounded.Query.Start, bounded.Query.End = new(int64(300*time.Second)), new(int64(5000*time.Second))
		requests = append(requests, newRequest(sql), bounded)
	}
	expected := map[*queryclient.Request]string{}
	compareAnswers := func(workerCount int, cacheBytes int64) {
		cluster := coordinatortest.NewCluster(storage, workerCount, worker.Config{CPUSlots: workerCount, MemoryBytes: 4 << 30, CacheBytes: cacheBytes})
		for _, noCache := range []bool{false, false, true} {
			for _, request := range requests {
				request.NoCache = noCache
				actual := string(runQuery(t, cluster, request).Result.Rows)
				if expected[request] == "" {
					expected[request] = actual
				}
				require.Equal(t, expected[request], actual, "%s with %d workers and %d cache bytes", request.Query.SQL, workerCount, cacheBytes)
			}
		}
		waitUntilMemoryIsReleased(t, cluster)
	}
	compareAnswers(1, 0)
	compareAnswers(2, 256<<20)
	compareAnswers(7, 2<<20)
	storage.Compact(t, logs)
	compareAnswers(3, 256<<20)
}

func TestRowGroupsOfOneFileAreScannedOnce(t *testing.T) {
	const eventCount = 700_000
	storage := coordinatortest.NewStorage()
	random := rand.New(rand.NewPCG(1, 1))
	for first := 0; first < eventCount; first += eventCount / 7 {
		events := make([]batch.Event, eventCount/7)
		for i := range events {
			events[i] = batch.Event{Time: int64(first + i), Fields: map[string]any{"sequence": int64(first + i), "noise": random.Int64N(1 << 24)}}
		}
		storage.Commit(t, logs, events)
	}
	storage.Compact(t, logs)
	cluster := coordinatortest.NewCluster(storage, 1, defaultConfig)
	response := runQuery(t, cluster, newRequest(sumSQL))
	requireEachEventOnce(t, response, eventCount)
	require.Greater(t, response.Stats.Scan.RowGroupsScanned, int64(4))

	response = runQuery(t, cluster, newRequest("SELECT sequence FROM logs ORDER BY _time DESC LIMIT 2"))
	require.JSONEq(t, "[[699999],[699998]]", string(response.Result.Rows))
	require.EqualValues(t, 1, response.Stats.Scan.RowGroupsScanned)

	// Each bound cuts a row group.
	for _, start := range []int64{1, 2, 150_000, 150_001, 20_000, 250_000} {
		request, end := newRequest(sumSQL), start+400_000
		request.Query.Start, request.Query.End = &start, &end
		response = runQuery(t, cluster, request)
		require.JSONEq(t, fmt.Sprintf("[[400000,%d]]", (start+end-1)*200_000), string(response.Result.Rows))
	}
}

func TestSlidingWindowReadsOnlyNewFiles(t *testing.T) {
	storage, _ := createStorage(t, tinyFile, tinyFile, tinyFile, tinyFile)
	cluster := coordinatortest.NewCluster(storage, 3, defaultConfig)
	queryWindow := func(start time.Duration) queryresult.Stats {
		request := newRequest(sumSQL)
		request.Query.Start, request.Query.End = new(int64(start)), new(int64(start+40*time.Second))
		return runQuery(t, cluster, request).Stats
	}
	require.EqualValues(t, 4, queryWindow(0).ObjectReads, "one read for each small file")

	storage.Commit(t, logs, generateEvents(4*tinyFile, tinyFile))
	stats := queryWindow(10 * time.Second)
	require.EqualValues(t, 1, stats.ObjectReads)

	storage.Commit(t, logs, generateEvents(5*tinyFile, tinyFile))
	stats = queryWindow(20 * time.Second)
	require.EqualValues(t, tinyFile, stats.Scan.RowsScanned)
	require.EqualValues(t, 3, stats.FilesCached)

	storage.Commit(t, logs, generateEvents(2*tinyFile, 1))
	require.EqualValues(t, 1, queryWindow(20*time.Second).Scan.RowsScanned, "a late event")
}

func TestConcurrentPanelsShareOneRead(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T) {
		storage, _ := createStorage(t, tinyFile)
		storage.SetHook(func(context.Context, objstoretest.Operation, string) error {
			time.Sleep(25 * time.Millisecond)
			return nil
		})
		cluster := coordinatortest.NewCluster(storage, 3, defaultConfig)
		var panels sync.WaitGroup
		for i := range 8 {
			panels.Go(func() {
				_, _ = cluster.Query(t.Context(), newRequest(fmt.Sprintf("SELECT count(*) FROM logs WHERE duration > %d", i*100)))
			})
		}
		panels.Wait()
		require.Equal(t, 1, storage.Backends[0].CountRequests(objstoretest.Get)+storage.Backends[1].CountRequests(objstoretest.Get))
	})
}

func TestNewestFirstStopsEarly(t *testing.T) {
	storage, _ := createStorage(t, mediumFile, mediumFile, mediumFile, mediumFile, mediumFile)
	cluster := coordinatortest.NewCluster(storage, 3, defaultConfig)
	explanation := string(runQuery(t, cluster, newRequest("EXPLAIN SELECT * FROM logs ORDER BY _time DESC LIMIT 10")).Result.Rows)
	require.Contains(t, explanation, "5 in the table, 0 pruned by time, 4 skipped by LIMIT, 1 opened")
}

func TestRecreatedTenantSeesNothingCached(t *testing.T) {
	storage, _ := createStorage(t, tinyFile)
	cluster := coordinatortest.NewCluster(storage, 1, defaultConfig)
	request := newRequest("SELECT count(*) FROM logs")
	require.JSONEq(t, "[[100]]", string(runQuery(t, cluster, request).Result.Rows))
	request.Tenant.Incarnation++
	require.JSONEq(t, "[[0]]", string(runQuery(t, cluster, request).Result.Rows))
}

func TestMeaningOfNamesIsIndependentOfData(t *testing.T) {
	storage, _ := createStorage(t, tinyFile, mediumFile)
	cluster := coordinatortest.NewCluster(storage, 3, defaultConfig)
	checkAmbiguousNames(t, cluster)
	storage.Commit(t, logs, []batch.Event{{Fields: map[string]any{"doubled": "x", "next": "x", "parity": "x", "t": "x", "logs.sequence": "x"}}})
	checkAmbiguousNames(t, cluster)
	require.Equal(t, `[["x","x"]]`, string(runQuery(t, cluster, newRequest(`SELECT max("logs.sequence"), max(logs.logs.sequence) FROM logs`)).Result.Rows))
}

func checkAmbiguousNames(t *testing.T, cluster *coordinatortest.Cluster) {
	for sql, expected := range map[string]string{
		"SELECT sequence * 2 AS doubled FROM logs WHERE doubled = 6000":                                                                "[[6000]]",
		"SELECT sequence + 1 AS next, next * 2 FROM logs WHERE next = 3":                                                               "[[3,6]]",
		"SELECT sequence % 2 AS parity, count(*) FROM logs WHERE parity = 1 GROUP BY parity":                                           "[[1,3050]]",
		"SELECT _time AS t FROM logs WHERE t >= '1970-01-01 00:10:09' LIMIT 1":                                                         `[["1970-01-01T00:10:09Z"]]`,
		"SELECT logs.sequence FROM logs WHERE logs.sequence IN [3, -1]":                                                                "[[3]]",
		"SELECT l.sequence << 2 | 1, xor(6, 3) & 4 >> 1 FROM logs l WHERE l.sequence = 3 AND l.service NOTNULL AND other ISNULL":       "[[13,2]]",
		"SELECT sequence FROM logs WHERE service SIMILAR TO '.*-1' AND sequence NOT NULL ORDER BY 1 OFFSET 1 ROW FETCH FIRST ROW ONLY": "[[8]]",
		"SELECT service AS sequence FROM logs WHERE search('sequence:8')":                                                              `[["service-1"]]`,
		"SELECT service AS sequence FROM logs WHERE logs.sequence = 8":                                                                 `[["service-1"]]`,
	} {
		response, err := cluster.Query(t.Context(), newRequest(sql))
		require.NoError(t, err, sql)
		require.Equal(t, expected, string(response.Result.Rows), sql)
	}
}

func TestLargePagesOfOverlappingFilesEqualOneSortedResult(t *testing.T) {
	storage, _ := createStorage(t, largeFile, tinyFile)
	storage.Commit(t, logs, generateEvents(1000, largeFile))
	cluster := coordinatortest.NewCluster(storage, 3, defaultConfig)
	for _, direction := range []string{"ASC", "DESC"} {
		sql := "SELECT * FROM logs ORDER BY _time " + direction
		expected, err := cluster.Query(t.Context(), newRequest(sql))
		require.NoError(t, err)
		var pages []string
		// Twenty events share a timestamp, so most pages end inside one.
		for request := newRequest(sql + " LIMIT 4007"); pages == nil || request.Query.Cursor != ""; {
			response, err := cluster.Query(t.Context(), request)
			require.NoError(t, err)
			rows := response.Result.Rows
			pages, request.Query.Cursor = append(pages, string(rows[1:len(rows)-1])), response.Result.NextCursor
		}
		require.Zero(t, strings.Compare(string(expected.Result.Rows), "["+strings.Join(pages, ",")+"]"), direction)
	}
}
