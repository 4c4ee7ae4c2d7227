package timeslice_test

import (
	"context"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/query/checkpoint"
	"github.com/zorvane/zorvane/internal/query/coordinator/timeslice"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

// countScannedRows checks the answer to request, and returns the rows that it scanned.
func (x *testTable) countScannedRows(request *queryclient.Request) int {
	x.t.Helper()
	return int(x.checkQuery(request).Stats.Scan.RowsScanned)
}

// fillWindow runs the first two queries of a window.
func (x *testTable) fillWindow(request *queryclient.Request) {
	x.checkQuery(request)
	x.checkQuery(request)
}

func TestAlignedRefreshScansOnlyNewRows(t *testing.T) {
	for _, sql := range panelStatements[:12] {
		runWithTable(t, 1, defaultConfig, func(x *testTable) {
			x.commitHistory(time.Hour, 10, 300)
			p := panel{sql: sql, window: 30 * time.Minute, bucket: time.Minute}
			x.fillWindow(p.newRequest(0))
			for step := range 20 {
				time.Sleep(20 * time.Second)
				x.commitEvents(30, time.Second, 9*time.Second)
				x.commitEvents(2, time.Minute, 20*time.Minute)
				if step%3 == 0 {
					x.storage.CompactFiles(x.t, logs, x.storage.GetFiles(logs)[:2])
				}
				require.LessOrEqual(x.t, x.countScannedRows(p.newRequest(0)), 32, "step %d of %s", step, sql)
			}
		})
	}
}

func TestRefreshWithAnEndDoesNotScanTheMergeOfOldAndNewCommits(t *testing.T) {
	runWithTable(t, 1, defaultConfig, func(x *testTable) {
		x.commitHistory(time.Minute, 2, 300)
		time.Sleep(time.Minute)
		p := panel{sql: panelStatements[0], window: 30 * time.Minute, bucket: time.Hour}
		x.fillWindow(p.newRequest(0))
		for step := range 5 {
			time.Sleep(20 * time.Second)
			x.commitEvents(30, time.Second, 9*time.Second)
			x.storage.Compact(x.t, logs)
			if scannedCount := x.countScannedRows(p.newRequest(0)); step > 0 {
				require.Equal(x.t, 30, scannedCount, "step %d", step)
			}
		}
	})
}

func TestWideCellIsDividedBeforeTheStartCutsIt(t *testing.T) {
	runWithTable(t, 1, defaultConfig, func(x *testTable) {
		const window = 7 * 24 * time.Hour
		x.commitEvents(10, 0, window)
		x.commitEvents(500, window-time.Hour, window)
		x.storage.ExpireOldestFile(logs)
		x.commitEvents(10, 0, time.Hour)
		x.fillWindow(newAlignedRequest(sumSQL, window, time.Minute))
		var scanningCount int
		for range 50 {
			time.Sleep(time.Minute)
			scanningCount += min(x.countScannedRows(newAlignedRequest(sumSQL, window, time.Minute)), 1)
		}
		require.LessOrEqual(x.t, scanningCount, 1, "only the first move of the start shows that it is not aligned to the cells")
	})
}

// The window has cells of 10 s, since its events span minutes. Each cell that a scan creates takes dozens of allocations.
func TestBackfillIsNotScannedIntoTheNarrowCellsOfRecentEvents(t *testing.T) {
	runWithTable(t, 1, defaultConfig, func(x *testTable) {
		const window, eventCount = 7 * 24 * time.Hour, 10_000
		x.commitEvents(30, 0, 10*time.Minute)
		x.checkQuery(newAlignedRequest(sumSQL, window+time.Hour, time.Hour))
		request := newAlignedRequest(sumSQL, window, time.Hour)
		x.fillWindow(request)
		x.commitEvents(eventCount, 0, 4*24*time.Hour)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		require.Equal(x.t, eventCount, x.countScannedRows(request))
		runtime.ReadMemStats(&after)
		require.Less(x.t, after.Mallocs-before.Mallocs, uint64(5*eventCount))
	})
}

func TestZoomReusesSlices(t *testing.T) {
	runWithTable(t, 1, defaultConfig, func(x *testTable) {
		x.commitHistory(12*time.Hour, 12, 100)
		x.fillWindow(newRequest(sumSQL, 6*time.Hour))
		zoom := newRequest(sumSQL, 3*time.Hour)
		zoom.Query.End = new(time.Now().Add(-2 * time.Hour).UnixNano())
		require.Zero(x.t, x.countScannedRows(zoom))
		require.LessOrEqual(x.t, x.countScannedRows(newRequest(sumSQL, 8*time.Hour)), 300)
		require.Zero(x.t, x.countScannedRows(newRequest(sumSQL, 6*time.Hour)))
	})
}

func TestExpiryInvalidatesOnlyItsSlices(t *testing.T) {
	runWithTable(t, 1, defaultConfig, func(x *testTable) {
		x.commitHistory(10*time.Hour, 10, 100)
		x.fillWindow(newRequest(sumSQL, 12*time.Hour))
		x.storage.ExpireOldestFile(logs)
		require.LessOrEqual(x.t, x.countScannedRows(newRequest(sumSQL, 12*time.Hour)), 100)
	})
}

func TestNewWorkersResumeFromACheckpoint(t *testing.T) {
	for name, test := range map[string]struct {
		disturb         func(*testTable)
		maxScannedCount int
	}{
		"intact":           {func(*testTable) {}, 7},
		"one corrupt copy": {func(x *testTable) { x.corruptCheckpoints(1) }, 7},
		"corrupt":          {func(x *testTable) { x.corruptCheckpoints(2) }, 2000},
		"compacted, and the commits are forgotten": {func(x *testTable) {
			files := x.storage.GetFiles(logs)
			x.storage.CompactFiles(x.t, logs, files[len(files)-2:])
			x.storage.ForgetCommits()
		}, 170}, // The newest slice is computed again.
	} {
		t.Run(name, func(t *testing.T) {
			runWithTable(t, 1, defaultConfig, func(x *testTable) {
				x.commitHistory(10*time.Hour, 10, 100)
				time.Sleep(time.Minute)
				for range 30 {
					x.commitEvents(5, 0, 5*time.Second)
					x.checkQuery(newAlignedRequest(sumSQL, 12*time.Hour, time.Hour))
					time.Sleep(10 * time.Second)
				}
				time.Sleep(time.Minute)
				require.Len(x.t, x.listCheckpoints(), 1)
				x.commitEvents(7, 0, 5*time.Second)
				test.disturb(x)
				x.replaceWorkers()
				scannedCount := x.countScannedRows(newAlignedRequest(sumSQL, 12*time.Hour, time.Hour))
				require.LessOrEqual(x.t, scannedCount, test.maxScannedCount)
				require.Greater(x.t, scannedCount, test.maxScannedCount/10)
			})
		})
	}
}

func TestSingleQueriesAndUnreadWindowsLeaveNoCheckpoint(t *testing.T) {
	runWithTable(t, 1, defaultConfig, func(x *testTable) {
		x.commitHistory(time.Hour, 2, 100)
		x.checkQuery(newRequest(sumSQL, time.Hour))
		time.Sleep(5 * time.Minute)
		require.Empty(x.t, x.listCheckpoints())

		x.checkQuery(newRequest(sumSQL, time.Hour))
		time.Sleep(5 * time.Minute)
		location := x.listCheckpoints()[0].Locations[0]
		for _, test := range []struct {
			age           time.Duration
			isDeleted     bool
			obsoleteCount int
		}{{0, false, 0}, {0, true, 1}, {checkpoint.MaxAge, false, 1}} {
			time.Sleep(test.age)
			names, err := checkpoint.ListObsolete(x.t.Context(), x.storage.Store, location, func(checkpoint.Object) bool { return test.isDeleted })
			require.NoError(x.t, err)
			require.Len(x.t, names, test.obsoleteCount)
		}
	})
}

// delayPackReads makes each read of a file take delay, and returns the count of those that have finished.
func delayPackReads(x *testTable, delay time.Duration) *atomic.Int64 {
	var readCount atomic.Int64
	x.storage.SetHook(func(ctx context.Context, _ objstoretest.Operation, name string) error {
		if strings.HasPrefix(name, "packs/") && retry.Sleep(ctx, delay) {
			readCount.Add(1)
		}
		return ctx.Err()
	})
	return &readCount
}

func TestFillOutlivesItsClientAndIsDoneOnce(t *testing.T) {
	timeslice.SetFirstStepRowCount(t, 100)
	runWithTable(t, 1, defaultConfig, func(x *testTable) {
		const fileCount = 20
		x.commitHistory(10*time.Hour, fileCount, 100)
		delayPackReads(x, time.Second)
		queryBriefly := func(request *queryclient.Request) {
			ctx, cancel := context.WithTimeout(x.t.Context(), 500*time.Millisecond)
			defer cancel()
			_, err := x.cluster.Query(ctx, request)
			assert.ErrorIs(x.t, err, context.DeadlineExceeded)
		}
		queryBriefly(newRequest(sumSQL, 12*time.Hour))
		var group sync.WaitGroup
		for range 5 {
			group.Go(func() { queryBriefly(newRequest(sumSQL, 12*time.Hour)) })
		}
		group.Wait()
		time.Sleep(5 * time.Second)
		require.Zero(x.t, x.countScannedRows(newRequest(sumSQL, time.Hour)), "the newest slices are filled first")
		time.Sleep(40 * time.Second)
		require.Zero(x.t, x.countScannedRows(newRequest(sumSQL, 12*time.Hour)))
	})
}

func TestPartialResultsOfAFillAreExactForTheirRange(t *testing.T) {
	timeslice.SetFirstStepRowCount(t, 100)
	runWithTable(t, 1, defaultConfig, func(x *testTable) {
		x.commitHistory(10*time.Hour, 10, 100)
		x.checkQuery(newRequest(sumSQL, 9*time.Hour))
		time.Sleep(time.Minute)
		delayPackReads(x, time.Second)
		partials := make(chan *queryclient.PartialResult, 100)
		request := newRequest(sumSQL, 9*time.Hour)
		request.NoReadCache, request.AcceptsPartials = true, true
		request.OnProgress = func(_ api.QueryStatus, partial *queryclient.PartialResult) {
			if partial != nil {
				partials <- partial
			}
		}
		x.storage.AddFile(logs, x.commitEvents(1, 0, 0)) // A new epoch drops the first result.
		_, err := x.cluster.Query(x.t.Context(), request)
		require.NoError(x.t, err)
		require.Greater(x.t, len(partials), 1)
		for previousStart := time.Now().UnixNano(); len(partials) > 0; {
			partial, covered := <-partials, newRequest(sumSQL, 0)
			require.LessOrEqual(x.t, partial.Covered.Min, previousStart)
			previousStart, covered.Query.Start, covered.NoCache = partial.Covered.Min, &partial.Covered.Min, true
			require.Equal(x.t, string(x.checkQuery(covered).Result.Rows), string(partial.Result.Rows))
		}
	})
}

func TestFirstQueryIsSupersededOnlyByOneWithAnotherStart(t *testing.T) {
	for _, move := range []time.Duration{0, time.Second} {
		runWithTable(t, 1, defaultConfig, func(x *testTable) {
			x.commitHistory(time.Hour, 10, 100)
			delayPackReads(x, time.Second)
			var group sync.WaitGroup
			var scannedCounts [2]int64
			var endTimes [2]time.Duration
			start := time.Now()
			for index, request := range []*queryclient.Request{newRequest(sumSQL, 2*time.Hour), newRequest(sumSQL, 2*time.Hour-move)} {
				request.Query.End = new(time.Now().UnixNano())
				group.Go(func() {
					if response, err := x.cluster.Query(x.t.Context(), request); assert.NoError(x.t, err) {
						assert.Equal(x.t, "[[1000,499500]]", string(response.Result.Rows))
						scannedCounts[index], endTimes[index] = response.Stats.Scan.RowsScanned, time.Since(start)
					}
				})
				time.Sleep(500 * time.Millisecond)
			}
			group.Wait()
			require.EqualValues(x.t, 1000, scannedCounts[0]+scannedCounts[1])
			// A superseded query restarts when the second arrives. Both then ask for the lock, and either may run the fill.
			if move == 0 {
				require.Equal(x.t, [2]int64{1000, 0}, scannedCounts)
				require.Equal(x.t, [2]time.Duration{time.Second, time.Second}, endTimes)
			} else {
				require.GreaterOrEqual(x.t, endTimes[0], 1500*time.Millisecond, "the first query was not restarted")
				require.Less(x.t, max(endTimes[0], endTimes[1]), 2*time.Second, "the fill has waited for the first scan")
			}
		})
	}
}

func TestUnalignedStartSkipsRowGroupsThatOnlyALateEventExtends(t *testing.T) {
	runWithTable(t, 1, defaultConfig, func(x *testTable) {
		x.commitEvents(1000, 57*time.Minute, time.Hour)
		// A merge keeps events that are less than 10 minutes late with the others.
		for age := 55 * time.Minute; age > 52*time.Minute; age -= time.Minute {
			x.storage.CompactFiles(x.t, logs, []catalogclient.File{x.commitEvents(100, age-time.Minute, age), x.commitEvents(1, 61*time.Minute, 61*time.Minute)})
		}
		time.Sleep(time.Second)
		const sql = "SELECT sequence FROM logs ORDER BY sequence LIMIT 3" // It cannot keep rows.
		x.fillWindow(newRequest(sql, time.Hour))
		for step := range 10 {
			time.Sleep(10 * time.Second)
			if scannedCount := x.countScannedRows(newRequest(sql, time.Hour)); step > 0 {
				require.Equal(x.t, 1000, scannedCount)
			}
		}
	})
}

func TestWaitingRefreshesHoldNoSlotAndTheOldestAreSuperseded(t *testing.T) {
	timeslice.SetFirstStepRowCount(t, 100)
	runWithTable(t, 1, defaultConfig, func(x *testTable) {
		const maxWaiterCount, refreshCount = 17, 20
		newLimitedRequest := func(sql string) *queryclient.Request {
			request := newRequest(sql, 5*time.Hour)
			request.Tenant.Limits.QueryConcurrency, request.NoReadCache = 1, true
			return request
		}
		x.commitHistory(10*time.Hour, 20, 100)
		x.checkQuery(newLimitedRequest(sumSQL))
		time.Sleep(10 * time.Minute)
		delayPackReads(x, time.Second)
		var group sync.WaitGroup
		errs, scannedCount := make([]error, refreshCount), atomic.Int64{}
		for index := range errs {
			group.Go(func() {
				var response *queryclient.Response
				if response, errs[index] = x.cluster.Query(x.t.Context(), newLimitedRequest(sumSQL)); errs[index] == nil {
					scannedCount.Add(response.Stats.Scan.RowsScanned)
				}
			})
			synctest.Wait()
		}
		start := time.Now()
		_, err := x.cluster.Query(x.t.Context(), newLimitedRequest("SELECT 1"))
		require.NoError(x.t, err)
		require.Zero(x.t, time.Since(start), "simulated time")
		group.Wait()
		for index, err := range errs {
			require.Equal(x.t, index < refreshCount-maxWaiterCount, apierror.HasCode(err, timeslice.CodeSuperseded), "refresh %d: %v", index, err)
		}
		require.Zero(x.t, scannedCount.Load(), "the dropped first refresh ran the fill")
	})
}

func TestWindowThatIsTooLargeIsScanned(t *testing.T) {
	config := defaultConfig
	config.CacheBytes = 256 << 10
	runWithTable(t, 1, config, func(x *testTable) {
		x.commitHistory(time.Hour, 4, 1000)
		for range 4 {
			time.Sleep(10 * time.Second)
			stats := x.checkQuery(newRequest("SELECT sequence, message, count(*) FROM logs GROUP BY 1, 2 ORDER BY 1 LIMIT 3", 2*time.Hour)).Stats
			require.EqualValues(x.t, 4000, stats.Scan.RowsScanned)
		}
	})
}

func TestRefreshDoesNotWaitForTheStalledScansOfItsTenant(t *testing.T) {
	runWithTable(t, 1, defaultConfig, func(x *testTable) {
		x.commitHistory(time.Hour, 200, 1)
		x.fillWindow(newRequest(sumSQL, 2*time.Hour))
		newFile := x.commitEvents(1, 0, 0)
		x.storage.SetHook(objstoretest.Freeze)
		ctx, cancel := context.WithCancel(x.t.Context())
		defer cancel()
		scan := newRequest(sumSQL, 2*time.Hour)
		scan.NoCache, scan.NoReadCache = true, true
		go func() { _, _ = x.cluster.Query(ctx, scan) }()
		synctest.Wait()
		x.storage.SetHook(func(ctx context.Context, operation objstoretest.Operation, name string) error {
			if name == newFile.Object {
				return nil
			}
			return objstoretest.Freeze(ctx, operation, name)
		})
		start := time.Now()
		response, err := x.cluster.Query(x.t.Context(), newRequest(sumSQL, 2*time.Hour))
		require.NoError(x.t, err)
		require.Equal(x.t, "[[201,20100]]", string(response.Result.Rows))
		require.Zero(x.t, time.Since(start), "simulated time")
	})
}

func TestRefreshesThatWaitForOneAnotherFailTogetherWithoutAQuorum(t *testing.T) {
	runWithTable(t, 1, defaultConfig, func(x *testTable) {
		x.commitHistory(time.Hour, 5, 100)
		x.fillWindow(newAlignedRequest(sumSQL, 2*time.Hour, time.Hour))
		x.storage.LacksQuorum.Store(true)
		start := time.Now()
		var group sync.WaitGroup
		for range 50 {
			group.Go(func() {
				_, err := x.cluster.Query(x.t.Context(), newAlignedRequest(sumSQL, 2*time.Hour, time.Hour))
				assert.True(x.t, apierror.HasCode(err, catalogclient.CodeSnapshotUnavailable), "%v", err)
			})
			time.Sleep(time.Millisecond)
		}
		stale := newAlignedRequest(sumSQL, 2*time.Hour, time.Hour)
		stale.AllowStale = true
		_, err := x.cluster.Query(x.t.Context(), stale)
		assert.NoError(x.t, err)
		// On each of two workers, the first update fails, and then one that started after all queries had arrived.
		assert.LessOrEqual(x.t, time.Since(start), 2*catalogclient.StrictTimeout+time.Second, "simulated time")
		group.Wait()
		require.LessOrEqual(x.t, time.Since(start), 4*catalogclient.StrictTimeout+time.Second, "simulated time")

		x.storage.LacksQuorum.Store(false)
		x.checkQuery(newAlignedRequest(sumSQL, 2*time.Hour, time.Hour))
	})
}
