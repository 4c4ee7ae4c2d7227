package timeslice_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/coordinator/timeslice"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

// runTogether sends requests at once, and returns their responses and errors.
func (x *testTable) runTogether(requests []*queryclient.Request) ([]*queryclient.Response, []error) {
	responses, errs := make([]*queryclient.Response, len(requests)), make([]error, len(requests))
	var group sync.WaitGroup
	for index, request := range requests {
		group.Go(func() { responses[index], errs[index] = x.cluster.Query(x.t.Context(), request) })
	}
	group.Wait()
	synctest.Wait()
	return responses, errs
}

// checkDashboard is checkQuery for requests that arrive at once.
func (x *testTable) checkDashboard(requests []*queryclient.Request) []*queryclient.Response {
	x.t.Helper()
	responses, errs := x.runTogether(requests)
	for index, request := range requests {
		require.NoError(x.t, errs[index], request.Query.SQL)
		x.requireScannedAnswer(request, responses[index])
	}
	return responses
}

// newDashboardRequests returns a request with the range of layout for each of statements.
func newDashboardRequests(layout panel, statements []string) (requests []*queryclient.Request) {
	for _, layout.sql = range statements {
		requests = append(requests, layout.newRequest(0))
	}
	return requests
}

// delayListings makes each listing take a millisecond, so that queries which are sent at once overlap.
func (x *testTable) delayListings() {
	x.storage.AfterList = func(context.Context) error {
		time.Sleep(time.Millisecond)
		return nil
	}
}

func TestPanelsThatShareScansEqualUncachedOnesWhileTheTableChanges(t *testing.T) {
	runSeeds(t, func(c *tableChanges) {
		c.delayListings()
		layouts := []panel{drawPanel(c.testTable, ""), drawPanel(c.testTable, "")}
		for range 25 {
			for range c.random.IntN(4) {
				c.commitRandomEvents()
			}
			c.applyRandomChange()
			var requests []*queryclient.Request
			for index := range layouts {
				if c.random.IntN(15) == 0 {
					layouts[index] = drawPanel(c.testTable, "")
				}
				for _, request := range newDashboardRequests(layouts[index], panelStatements[:9]) {
					if c.random.IntN(8) > 0 {
						requests = append(requests, request)
					}
				}
			}
			c.checkDashboard(requests)
			time.Sleep(pick[time.Duration](c.testTable, 1, 10, 10, 10, 10, 70, 1200)*time.Second + time.Duration(c.random.IntN(1e9)))
		}
	})
}

func TestDashboardReadsEachFileOnce(t *testing.T) {
	timeslice.SetFirstStepRowCount(t, 100)
	runWithTable(t, 1, defaultConfig, func(x *testTable) {
		const fileCount = 20
		x.commitHistory(10*time.Hour, fileCount, 100)
		x.delayListings()
		var readCount atomic.Int64
		x.storage.SetHook(func(_ context.Context, _ objstoretest.Operation, name string) error {
			if strings.HasPrefix(name, "packs/") {
				readCount.Add(1)
			}
			return nil
		})
		for refresh, expectedCount := range []int{fileCount, 1, 1} {
			requests := newDashboardRequests(panel{window: 12 * time.Hour, bucket: time.Hour, isOpen: true}, panelStatements[:6])
			for _, request := range requests {
				request.NoReadCache = true
			}
			readCount.Store(0)
			responses, errs := x.runTogether(requests)
			require.EqualValues(x.t, expectedCount, readCount.Load(), "refresh %d", refresh)
			var reportedCount int64
			for index, request := range requests {
				require.NoError(x.t, errs[index])
				x.requireScannedAnswer(request, responses[index])
				reportedCount += responses[index].Stats.ObjectReads
			}
			require.EqualValues(x.t, expectedCount, reportedCount, "refresh %d", refresh)
			time.Sleep(10 * time.Second)
			x.commitEvents(10, time.Second, 5*time.Second)
		}
	})
}

func TestFailingPanelDoesNotFailTheOthersOfItsScan(t *testing.T) {
	runWithTable(t, 1, defaultConfig, func(x *testTable) {
		x.commitHistory(time.Hour, 4, 100)
		x.delayListings()
		statements := []string{panelStatements[0], "SELECT sum(CAST(service AS BIGINT)) FROM logs WHERE RANGE", "SELECT count(absent), count(user) FROM logs WHERE RANGE", panelStatements[1]}
		requests := newDashboardRequests(panel{window: 2 * time.Hour, bucket: 1}, statements)
		responses, errs := x.runTogether(requests)
		require.ErrorContains(x.t, errs[1], "service-")
		for _, index := range []int{0, 2, 3} {
			require.NoError(x.t, errs[index])
			x.requireScannedAnswer(requests[index], responses[index])
		}
	})
}

func TestEachPanelOfAScanGetsItsOwnWarnings(t *testing.T) {
	runWithTable(t, 1, defaultConfig, func(x *testTable) {
		x.commitHistory(time.Hour, 4, 100)
		x.delayListings()
		responses := x.checkDashboard(newDashboardRequests(panel{window: 2 * time.Hour, bucket: 1}, []string{
			"SELECT count(user), count(first_absent) FROM logs WHERE RANGE", panelStatements[1], "SELECT count(second_absent), count(service) FROM logs WHERE RANGE",
		}))
		assert.Equal(x.t, []string{`no scanned event of logs has the field "first_absent"`}, responses[0].Result.Warnings)
		assert.Empty(x.t, responses[1].Result.Warnings)
		assert.Equal(x.t, []string{`no scanned event of logs has the field "second_absent"`}, responses[2].Result.Warnings)
	})
}

func TestFirstLoadEndsWhenItsOnlyClientsLeave(t *testing.T) {
	timeslice.SetFirstStepRowCount(t, 100)
	runWithTable(t, 1, defaultConfig, func(x *testTable) {
		x.commitHistory(10*time.Hour, 20, 100)
		x.delayListings()
		readCount := delayPackReads(x, time.Second)
		ctx, cancel := context.WithTimeout(x.t.Context(), 1500*time.Millisecond)
		defer cancel()
		var group sync.WaitGroup
		for _, request := range newDashboardRequests(panel{window: 12 * time.Hour, bucket: 1}, panelStatements[:3]) {
			group.Go(func() {
				_, err := x.cluster.Query(ctx, request)
				assert.ErrorIs(x.t, err, context.DeadlineExceeded)
			})
		}
		group.Wait()
		finishedCount := readCount.Load()
		time.Sleep(time.Minute)
		require.Equal(x.t, finishedCount, readCount.Load())
	})
}

// The rows of one refresh of the largest tenants exceed the first step of a fill.
func TestRefreshWithManyNewRowsDoesNotWaitForFills(t *testing.T) {
	timeslice.SetFirstStepRowCount(t, 10)
	runWithTable(t, 1, defaultConfig, func(x *testTable) {
		x.commitHistory(10*time.Hour, 20, 100)
		layout := panel{sql: panelStatements[0], window: 30 * time.Minute, bucket: time.Hour}
		x.fillWindow(layout.newRequest(0))
		time.Sleep(10 * time.Second)
		newObjects := map[string]bool{}
		for age := time.Second; age < 9*time.Second; age += time.Second {
			newObjects[x.commitEvents(20, age, age+time.Second).Object] = true
		}
		x.storage.SetHook(func(ctx context.Context, operation objstoretest.Operation, name string) error {
			if newObjects[name] {
				return nil
			}
			return objstoretest.Freeze(ctx, operation, name)
		})
		x.delayListings()
		ctx, cancel := context.WithCancel(x.t.Context())
		defer cancel()
		for index := range 20 {
			for _, request := range newDashboardRequests(panel{window: time.Duration(20+index) * time.Hour, bucket: 1}, []string{
				fmt.Sprint("SELECT count(*) FROM logs WHERE RANGE AND user != ", index), fmt.Sprint("SELECT sum(user) FROM logs WHERE RANGE AND user != ", index),
			}) {
				request.NoReadCache = true
				go func() { _, _ = x.cluster.Query(ctx, request) }()
			}
			time.Sleep(50 * time.Millisecond)
		}
		start := time.Now()
		response, err := x.cluster.Query(x.t.Context(), layout.newRequest(0))
		require.NoError(x.t, err)
		require.EqualValues(x.t, 160, response.Stats.Scan.RowsScanned)
		require.Less(x.t, time.Since(start), 10*time.Millisecond, "simulated time")
	})
}

func TestPanelWithTooManyGroupsIsScannedWhileTheOthersKeepTheirSlices(t *testing.T) {
	config := defaultConfig
	config.CacheBytes = 1 << 20
	runWithTable(t, 1, config, func(x *testTable) {
		x.commitHistory(time.Hour, 4, 5000)
		x.delayListings()
		statements := []string{"SELECT sequence, message, count(*) FROM logs WHERE RANGE GROUP BY 1, 2 ORDER BY 1 LIMIT 3", panelStatements[0], panelStatements[2]}
		for step := range 4 {
			responses := x.checkDashboard(newDashboardRequests(panel{window: 2 * time.Hour, bucket: time.Hour}, statements))
			require.GreaterOrEqual(x.t, responses[0].Stats.Scan.RowsScanned, int64(20_000))
			for _, response := range responses[1:] {
				require.True(x.t, step == 0 || response.Stats.Scan.RowsScanned == 10, "step %d scanned %d rows", step, response.Stats.Scan.RowsScanned)
			}
			time.Sleep(10 * time.Second)
			x.commitEvents(10, time.Second, 5*time.Second)
		}
	})
}
