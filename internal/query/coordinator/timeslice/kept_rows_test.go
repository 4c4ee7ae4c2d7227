package timeslice_test

import (
	"context"
	"errors"
	"math"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/coordinator/timeslice"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

func TestUnalignedRefreshScansOnlyNewRows(t *testing.T) {
	for _, window := range []time.Duration{15 * time.Minute, 7 * 24 * time.Hour} {
		runWithTable(t, 1, defaultConfig, func(x *testTable) {
			x.commitEvents(100, 0, window)
			x.commitEvents(3000, window-15*time.Minute, window+time.Minute)
			x.delayListings()
			time.Sleep(time.Millisecond) // The simulated clock starts at an aligned time.
			layout := panel{window: window, bucket: 1}
			for step := range 60 {
				responses := x.checkDashboard(newDashboardRequests(layout, panelStatements[:6]))
				for index, response := range responses {
					if step > 0 {
						require.LessOrEqual(x.t, int(response.Stats.Scan.RowsScanned), 2*8, "step %d of %s over %v", step, panelStatements[index], window)
					}
				}
				time.Sleep(10*time.Second + time.Duration(x.random.IntN(1e8)))
				x.commitEvents(5, time.Second, 9*time.Second)
				x.commitEvents(3, window-2*time.Minute, window)
			}
		})
	}
}

// The events are dense at the start, which moves in both directions, so nearly every query restricts kept rows.
func TestKeptRowsEqualUncachedAnswersWhileTheTableChanges(t *testing.T) {
	runSeeds(t, func(c *tableChanges) {
		layout := panel{window: pick(c.testTable, 5*time.Minute, time.Hour, 6*time.Hour), bucket: 1, rangeStyle: c.random.IntN(3), isOpen: c.random.IntN(2) == 0}
		c.commitEvents(1000, max(layout.window-10*time.Minute, 0), layout.window+time.Minute)
		statements := []string{pick(c.testTable, panelStatements[:6]...), pick(c.testTable, panelStatements[10:]...), panelStatements[len(panelStatements)-1]}
		for range 50 {
			c.commitRandomEvents()
			c.commitEvents(1+c.random.IntN(10), layout.window-2*time.Minute, layout.window)
			if c.random.IntN(3) == 0 {
				c.applyRandomChange()
			}
			for _, layout.sql = range statements {
				c.checkQuery(layout.newRequest(pick(c.testTable, 0, 0, 0, 0, 3*time.Second, 15*time.Second)))
			}
			time.Sleep(pick[time.Duration](c.testTable, 0, 1, 10, 10, 10)*time.Second + time.Duration(c.random.IntN(1e9)))
		}
	})
}

// Each query has a random recent start and no end, so it continues or zooms one of several windows, in both directions.
func TestRandomStartsEqualUncachedAnswers(t *testing.T) {
	runSeeds(t, func(c *tableChanges) {
		c.storage.AfterList = func(context.Context) error {
			time.Sleep(30 * time.Millisecond)
			return nil
		}
		maxRange := pick(c.testTable, 45*time.Second, 2*time.Minute, 5*time.Minute)
		c.commitEvents(300, 0, maxRange)
		for range 40 {
			if c.commitRandomEvents(); c.random.IntN(6) == 0 {
				c.applyRandomChange()
			}
			window := 1 + time.Duration(c.random.Int64N(int64(maxRange)))
			c.checkQuery(panel{sql: "SELECT sequence / 3, count(*), sum(user) FROM logs WHERE RANGE GROUP BY 1 ORDER BY 1", window: window, bucket: 1, isOpen: true}.newRequest(0))
			time.Sleep(time.Duration(c.random.Int64N(int64(3 * time.Second))))
		}
	})
}

// Each file has a few rows of each cell, so their pieces are joined. Each start is the time of an event, or a nanosecond later.
func TestKeptRowsKeepTheirTimesAndValues(t *testing.T) {
	timeslice.ScaleKeptRows(t, 500)
	values := []any{nil, true, int64(-7), int64(math.MaxInt64), 2.5, -1e300, "", "text", "7"}
	for _, unit := range []time.Duration{time.Nanosecond, time.Microsecond, time.Millisecond, time.Second} {
		runWithTable(t, 1, defaultConfig, func(x *testTable) {
			var times []int64
			for file := range 12 {
				events := make([]batch.Event, 100)
				for index := range events {
					fields := map[string]any{}
					// Some files have one kind of value.
					if value := values[(file+x.random.IntN(1+file%3*4))%len(values)]; value != nil {
						fields["mixed"] = value
					}
					events[index] = batch.Event{Time: time.Now().Add(-time.Hour + time.Duration(x.random.Int64N(int64(20*time.Minute)))).Truncate(unit).UnixNano(), Fields: fields}
					times = append(times, events[index].Time)
				}
				x.storage.Commit(x.t, logs, events)
			}
			slices.Sort(times)
			for step := range 40 {
				request := newRequest("SELECT mixed, count(*), min(_time), max(_time) FROM logs GROUP BY 1 ORDER BY 3, 4, 2, 1", 0)
				*request.Query.Start = times[15*step] + int64(1-step%2)
				if scannedCount := x.countScannedRows(request); step > 2 {
					require.Zero(x.t, scannedCount, "step %d with a unit of %v", step, unit)
				}
				time.Sleep(15 * time.Second)
			}
		})
	}
}

// largeLeafSQL has a group for each event.
const largeLeafSQL = "SELECT count(*), sum(n) FROM (SELECT sequence, message, count(*) AS n FROM logs WHERE RANGE GROUP BY 1, 2)"

// The fill learns only from its scan that the leaves are large, and then widens those after the kept rows.
func TestWideningOfOtherLeavesLeavesTheKeptRows(t *testing.T) {
	config := defaultConfig
	config.CacheBytes = 3400 << 10
	runWithTable(t, 1, config, func(x *testTable) {
		x.commitEvents(5000, 0, 16*time.Minute)
		for step := range 10 {
			time.Sleep(20*time.Second + time.Millisecond)
			scannedCount := x.countScannedRows(panel{sql: largeLeafSQL, window: 15 * time.Minute, bucket: 1}.newRequest(0))
			require.True(x.t, step < 2 || scannedCount == 0, "step %d scanned %d rows", step, scannedCount)
		}
	})
}

// The horizon of a window without an end grows with the time, and reaches three moves of the start during the listing.
func TestRowsAreKeptOnlyInRangesThatWereListed(t *testing.T) {
	runWithTable(t, 1, defaultConfig, func(x *testTable) {
		x.storage.AfterList = func(context.Context) error {
			time.Sleep(100 * time.Millisecond)
			return nil
		}
		x.commitHistory(3*time.Minute, 36, 5)
		next := time.Now()
		for step := range 8 {
			// The start is aligned at first, so no rows are kept yet.
			if next = next.Add(30 * time.Second); step >= 2 {
				next = next.Add(time.Millisecond)
			}
			time.Sleep(time.Until(next))
			x.commitHistory(20*time.Second, 4, 5)
			x.checkQuery(panel{sql: panelStatements[0], window: 2 * time.Minute, bucket: 1, isOpen: true}.newRequest(0))
		}
	})
}

// Large leaves make the kept cells wider than the alignment of their ranges, so a cell gets a leaf from each of two divisions.
func TestSplitOfACellKeepsAllItsLeaves(t *testing.T) {
	timeslice.ScaleKeptRows(t, 50)
	timeslice.WidenKeptLeaves(t)
	for delay := range time.Duration(3) {
		runWithTable(t, 1, defaultConfig, func(x *testTable) {
			time.Sleep(delay * 10 * time.Second)
			x.commitEvents(1000, 0, 3*time.Minute)
			for range 20 {
				time.Sleep(10*time.Second + time.Millisecond)
				x.commitEvents(50, 0, 9*time.Second)
				x.checkQuery(panel{sql: panelStatements[0], window: 3 * time.Minute, bucket: 1}.newRequest(0))
			}
		})
	}
}

func TestWorkerWithoutAUsableSpillDirectoryScansTheStart(t *testing.T) {
	config := defaultConfig
	config.SpillDirectory = filepath.Join(t.TempDir(), "missing")
	runWithTable(t, 1, config, func(x *testTable) {
		x.commitEvents(5000, 55*time.Minute, time.Hour)
		x.commitHistory(50*time.Minute, 5, 100)
		for step := range 12 {
			time.Sleep(10*time.Second + time.Millisecond)
			if scannedCount := x.countScannedRows(panel{sql: panelStatements[2], window: time.Hour, bucket: 1}.newRequest(0)); step > 1 {
				require.Equal(x.t, 5000, scannedCount, "step %d", step)
			}
		}
	})
}

func TestKeptRowsThatExceedTheirBudgetLeaveTheSlices(t *testing.T) {
	timeslice.SetFirstStepRowCount(t, 1<<20)
	config := defaultConfig
	config.CacheBytes = 4 << 20
	runWithTable(t, 1, config, func(x *testTable) {
		x.commitEvents(10_000, 50*time.Minute, 61*time.Minute)
		x.commitHistory(45*time.Minute, 5, 100)
		const sql = "SELECT max(message || service), sum(sequence), sum(user), count(duration) FROM logs"
		x.fillWindow(newRequest(sql, time.Hour))
		var readlessCount int
		for range 30 {
			time.Sleep(10*time.Second + time.Millisecond)
			stats := x.checkQuery(newRequest(sql, time.Hour)).Stats
			require.LessOrEqual(x.t, stats.FilesScanned, int64(1))
			readlessCount += 1 - int(stats.FilesScanned)
		}
		require.Greater(x.t, readlessCount, 20, "later divisions keep shorter ranges")
	})
}

// Each half hour of the history is in three overlapping files with one row group. The rows of a minute exceed a window's memory.
func TestWorkersScanEachRowAboutTwiceUnderMemoryPressure(t *testing.T) {
	for name, test := range map[string]struct {
		spillBytes int64
		maxRatio   float64
	}{
		"the rows of a row group fit": {256 << 20, 2.2},
		"a sixth of them fits":        {512 << 10, 10},
	} {
		t.Run(name, func(t *testing.T) {
			const rowsPerSecond, interval = 20, 20 * time.Second
			timeslice.ScaleKeptRows(t, 10_000)
			config := defaultConfig
			config.CacheBytes, config.SpillBytes = 2<<20, test.spillBytes
			runWithTable(t, 1, config, func(x *testTable) {
				for range 3 {
					x.commitHistory(90*time.Minute, 3, rowsPerSecond*1800/3)
				}
				x.delayListings()
				time.Sleep(time.Millisecond) // The simulated clock starts at an aligned time.
				var scannedCount, firstEventCount float64
				for step := range 30 + 90 {
					// The half hour from minute 10 on has one division for each row.
					if step == 30 {
						scannedCount, firstEventCount = -x.sumMetric("zorvane_query_rows_scanned_total"), float64(x.eventCount)
					}
					requests := newDashboardRequests(panel{window: 90 * time.Minute, bucket: 1}, []string{panelStatements[0], panelStatements[2], panelStatements[3]})
					if step < 30 && step%10 == 9 {
						x.checkDashboard(requests)
					} else {
						_, errs := x.runTogether(requests)
						require.NoError(x.t, errors.Join(errs...))
					}
					time.Sleep(interval + time.Duration(x.random.IntN(1e8)))
					x.commitEvents(rowsPerSecond*int(interval/time.Second), 0, interval/2)
				}
				scannedCount += x.sumMetric("zorvane_query_rows_scanned_total")
				require.Less(x.t, scannedCount/(float64(x.eventCount)-firstEventCount), test.maxRatio)
				x.checkDashboard(newDashboardRequests(panel{window: 90 * time.Minute, bucket: 1}, panelStatements[:1]))
			})
		})
	}
}

func TestNewWorkersFindKeptRowsInTheCheckpoint(t *testing.T) {
	runWithTable(t, 1, defaultConfig, func(x *testTable) {
		x.commitEvents(3000, 30*time.Minute, 61*time.Minute)
		x.delayListings()
		time.Sleep(time.Millisecond) // The simulated clock starts at an aligned time.
		layout := panel{window: time.Hour, bucket: 1}
		for step := range 100 {
			if step%13 == 12 {
				x.replaceWorkers()
			}
			for _, response := range x.checkDashboard(newDashboardRequests(layout, panelStatements[:3])) {
				require.True(x.t, step == 0 || response.Stats.Scan.RowsScanned < 100, "step %d scanned %d rows", step, response.Stats.Scan.RowsScanned)
			}
			time.Sleep(10*time.Second + time.Duration(x.random.IntN(1e8)))
			x.commitEvents(5, time.Second, 9*time.Second)
		}
	})
}
