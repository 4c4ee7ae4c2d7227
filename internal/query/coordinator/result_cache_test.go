package coordinator_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

func newWindowRequest(sql string, start time.Duration) *queryclient.Request {
	request := newRequest(sql)
	request.Query.Start = new(int64(start))
	return request
}

func TestOverlappingColdRefreshesScanEachFileOnce(t *testing.T) {
	const fileCount, refreshCount = 40, 4
	for name, firstTimeout := range map[string]time.Duration{"the first succeeds": time.Minute, "the first is cancelled": 500 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			runInSimulatedTime(t, func(t *testing.T) {
				storage, _ := createStorage(t, slices.Repeat([]int{1}, fileCount)...)
				storage.SetHook(func(ctx context.Context, _ objstoretest.Operation, _ string) error {
					retry.Sleep(ctx, time.Second)
					return ctx.Err()
				})
				cluster := coordinatortest.NewCluster(storage, 1, defaultConfig)
				ctx, cancel := context.WithTimeout(t.Context(), firstTimeout)
				defer cancel()
				var group sync.WaitGroup
				responses := make([]*queryclient.Response, refreshCount)
				group.Go(func() { responses[0], _ = cluster.Query(ctx, newRequest(sumSQL)) })
				for index := 1; index < refreshCount; index++ {
					time.Sleep(100 * time.Millisecond)
					group.Go(func() {
						var err error
						responses[index], err = cluster.Query(t.Context(), newRequest(sumSQL))
						assert.NoError(t, err)
					})
				}
				group.Wait()
				var scannedCount int64
				for _, response := range responses {
					if response != nil {
						requireEachEventOnce(t, response, fileCount)
						scannedCount += response.Stats.FilesScanned
					}
				}
				require.EqualValues(t, fileCount, scannedCount)
			})
		})
	}
}

func TestSlidingWindowOverManySmallFilesRescansNone(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T) {
		const copyCount, eventCount = 100, 1600
		storage, files := createStorage(t, eventCount, eventCount)
		for _, file := range files {
			require.Less(t, file.Size, int64(256<<10))
			require.Greater(t, 2*copyCount*file.Size, int64(16<<20))
			data, err := storage.Store.ReadRange(t.Context(), objstore.Object{Name: file.Object}, file.Offset, file.Size)
			require.NoError(t, err)
			file.Object += "-copies"
			_, err = storage.Store.Put(t.Context(), file.Object, slices.Repeat(data, copyCount))
			require.NoError(t, err)
			for index := range int64(copyCount) {
				file.Offset = index * file.Size
				storage.AddFile(logs, file)
			}
		}
		cluster := coordinatortest.NewCluster(storage, 4, defaultConfig)
		runQuery(t, cluster, newWindowRequest(sumSQL, 0))
		stats := runQuery(t, cluster, newWindowRequest(sumSQL, time.Duration(files[1].MinTime))).Stats
		require.Zero(t, stats.FilesScanned)
		require.EqualValues(t, copyCount+1, stats.FilesCached)
	})
}

func TestCachedAnswersEqualUncachedOnesWhileTheTableChanges(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 2))
		storage, _ := createStorage(t, tinyFile)
		cluster := coordinatortest.NewCluster(storage, 3, defaultConfig)
		for step := 1; step <= 60; step++ {
			storage.Commit(t, logs, generateEvents(step*tinyFile, tinyFile))
			switch random.IntN(6) {
			case 0:
				storage.Compact(t, logs)
			case 1:
				storage.ExpireOldestFile(logs)
			case 2, 3:
				storage.Commit(t, logs, generateEvents(random.IntN(step*tinyFile), tinyFile)) // Late events.
			}
			start := time.Duration(10*step-100+random.IntN(10)) * time.Second
			var group sync.WaitGroup
			for _, sql := range []string{
				sumSQL,
				"SELECT time_bucket(INTERVAL '1 minute', _time), service, count(*) FROM logs GROUP BY 1, 2 ORDER BY 1, 2",
				"SELECT sequence FROM logs ORDER BY _time LIMIT 30",
			} {
				uncached := newWindowRequest(sql, start)
				uncached.NoCache = true
				expected := string(runQuery(t, cluster, uncached).Result.Rows)
				for range 3 {
					group.Go(func() {
						if actual, err := cluster.Query(t.Context(), newWindowRequest(sql, start)); assert.NoError(t, err) {
							assert.JSONEq(t, expected, string(actual.Result.Rows), "step %d: %s", step, sql)
						}
					})
				}
			}
			group.Wait()
			time.Sleep(10 * time.Second)
		}
	})
}

func TestCountOverManyFilesOpensOnlyThoseThatTheRangeCuts(t *testing.T) {
	storage, files := createStorage(t, tinyFile, tinyFile, tinyFile)
	for range 1000 {
		storage.AddFile(logs, files[1])
	}
	cluster := coordinatortest.NewCluster(storage, 1, defaultConfig)
	for sql, test := range map[string]struct {
		expected     string
		scannedCount int64
	}{
		"SELECT count(*), count(*) + 1 FROM logs":                     {"[[100200,100201]]", 2},
		"SELECT count(*) FROM logs WHERE _time > '1970-01-01'":        {"[[100200]]", 2},
		"SELECT count(*) FROM logs WHERE sequence < 150":              {"[[50100]]", 1003},
		"SELECT count(*) FILTER (WHERE sequence < 150) FROM logs":     {"[[50100]]", 1003},
		"SELECT count(absent) FROM logs":                              {"[[0]]", 1003},
		"SELECT count(*) FROM logs GROUP BY sequence < 60 ORDER BY 1": {"[[10],[100190]]", 1003},
	} {
		request := newWindowRequest(sql, 5*time.Second)
		request.Query.End, request.NoCache = new(int64(25*time.Second)), true
		response := runQuery(t, cluster, request)
		require.JSONEq(t, test.expected, string(response.Result.Rows), sql)
		require.Equal(t, test.scannedCount, response.Stats.FilesScanned, sql)
	}
	response := runQuery(t, cluster, newRequest("SELECT count(*) FROM logs"))
	require.JSONEq(t, "[[100300]]", string(response.Result.Rows))
	require.Zero(t, response.Stats.FilesScanned)
}

func BenchmarkCountOfAMonth(b *testing.B) {
	storage, files := createStorage(b, tinyFile)
	for range 290_000 - 1 {
		storage.AddFile(logs, files[0])
	}
	cluster := coordinatortest.NewCluster(storage, 1, defaultConfig)
	request := newRequest("SELECT count(*) FROM logs")
	request.NoCache = true
	for b.Loop() {
		require.JSONEq(b, "[[29000000]]", string(runQuery(b, cluster, request).Result.Rows))
	}
}
