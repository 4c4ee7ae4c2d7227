package timeslice_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
	"github.com/zorvane/zorvane/internal/query/coordinator/timeslice"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/tenant"
)

func newUncachedDashboard(panelCount int) []*queryclient.Request {
	requests := newDashboardRequests(panel{window: 12 * time.Hour, bucket: time.Hour, isOpen: true}, panelStatements[:panelCount])
	for _, request := range requests {
		request.NoReadCache = true
	}
	return requests
}

func TestStepThatOutlastsTheQueryTimeoutIsNotRepeated(t *testing.T) {
	runWithTable(t, 1, defaultConfig, func(x *testTable) {
		const fileCount = 200
		x.commitHistory(10*time.Hour, fileCount, 5)
		x.delayListings()
		readCount := delayPackReads(x, 20*time.Millisecond)
		requests := newUncachedDashboard(3)
		for _, request := range requests {
			request.Tenant.Limits.QueryTimeout = tenant.Duration(10 * time.Millisecond)
		}
		// A fill ends with its only query, so two refreshes overlap.
		go func() {
			time.Sleep(5 * time.Millisecond)
			for _, request := range requests {
				go func() { _, _ = x.cluster.Query(x.t.Context(), request) }()
			}
		}()
		var group sync.WaitGroup
		for _, request := range requests {
			group.Go(func() {
				_, err := x.cluster.Query(x.t.Context(), request)
				assert.True(x.t, apierror.HasCode(err, queryclient.CodeTimeout), "%v", err)
			})
		}
		group.Wait()
		time.Sleep(10 * time.Second)
		responses, errs := x.runTogether(requests)
		actualCount := readCount.Load()
		for index, request := range newUncachedDashboard(3) {
			require.NoError(x.t, errs[index])
			x.requireScannedAnswer(request, responses[index])
		}
		require.EqualValues(x.t, fileCount, actualCount)
	})
}

// loadWithLatePanel starts two panels, and a third once those have finished lateReadCount reads. It returns the reads of all three,
// and the reads until the first two had their answers.
func loadWithLatePanel(x *testTable, fileCount int, lateReadCount int64) (totalCount, earlyCount int64) {
	x.commitHistory(10*time.Hour, fileCount, 20)
	x.delayListings()
	requests := newUncachedDashboard(3)
	// A step of 2 s keeps its size.
	readCount := delayPackReads(x, 2*time.Second)
	responses := make([]*queryclient.Response, len(requests))
	var early, late sync.WaitGroup
	run := func(index int) {
		var err error
		responses[index], err = x.cluster.Query(x.t.Context(), requests[index])
		assert.NoError(x.t, err)
	}
	early.Go(func() { run(0) })
	early.Go(func() { run(1) })
	for readCount.Load() < lateReadCount {
		time.Sleep(700 * time.Millisecond)
	}
	late.Go(func() { run(2) })
	early.Wait()
	earlyCount = readCount.Load()
	late.Wait()
	totalCount = readCount.Load()
	for index, request := range requests {
		x.requireScannedAnswer(request, responses[index])
	}
	return totalCount, earlyCount
}

func TestLatePanelRepeatsOnlyTheStepsThatItMissed(t *testing.T) {
	timeslice.SetFirstStepRowCount(t, 100)
	runWithTable(t, 1, defaultConfig, func(x *testTable) {
		totalCount, _ := loadWithLatePanel(x, 100, 1)
		require.Less(x.t, totalCount, int64(125))
	})
}

func TestFillNearItsEndDoesNotWaitForANewPanel(t *testing.T) {
	timeslice.SetFirstStepRowCount(t, 100)
	runWithTable(t, 1, defaultConfig, func(x *testTable) {
		_, earlyCount := loadWithLatePanel(x, 100, 80)
		require.Less(x.t, earlyCount, int64(150))
	})
}

func TestOnlyTheFirstCoordinatorFillsWhileItAnswersLate(t *testing.T) {
	runWithTable(t, 1, defaultConfig, func(x *testTable) {
		const fileCount = 200
		x.commitHistory(10*time.Hour, fileCount, 5)
		x.delayListings()
		readCount := delayPackReads(x, 20*time.Millisecond)
		x.cluster.SetFault(x.cluster.ListWorkers(owner.Ref())[0], func(ctx context.Context) error {
			retry.Sleep(ctx, 200*time.Millisecond)
			return ctx.Err()
		})
		for range 5 {
			_, errs := x.runTogether(newUncachedDashboard(3))
			require.Equal(x.t, make([]error, 3), errs)
			time.Sleep(time.Second)
		}
		require.EqualValues(x.t, fileCount, readCount.Load())
		x.checkDashboard(newUncachedDashboard(3))
	})
}

func TestFallbackFillsWhileTheFirstCoordinatorIsFrozen(t *testing.T) {
	runWithTable(t, 1, defaultConfig, func(x *testTable) {
		x.commitHistory(10*time.Hour, 200, 5)
		x.delayListings()
		x.cluster.SetFault(x.cluster.ListWorkers(owner.Ref())[0], coordinatortest.Freeze)
		start := time.Now()
		x.checkDashboard(newUncachedDashboard(3))
		require.Less(x.t, time.Since(start), time.Second, "simulated time")
	})
}

func TestNewWorkersContinueAPartialFill(t *testing.T) {
	timeslice.SetFirstStepRowCount(t, 100)
	runWithTable(t, 1, defaultConfig, func(x *testTable) {
		const fileCount = 100
		x.commitHistory(10*time.Hour, fileCount, 20)
		x.delayListings()
		readCount := delayPackReads(x, 2*time.Second)
		ctx, cancel := context.WithCancel(x.t.Context())
		for _, request := range newUncachedDashboard(3) {
			go func() { _, _ = x.cluster.Query(ctx, request) }()
		}
		for readCount.Load() < fileCount*3/4 {
			time.Sleep(700 * time.Millisecond)
		}
		cancel()
		x.replaceWorkers()
		requests := newUncachedDashboard(3)
		responses, errs := x.runTogether(requests)
		require.Less(x.t, readCount.Load(), int64(fileCount*5/4), "only the steps since the last checkpoint are repeated")
		for index, request := range requests {
			require.NoError(x.t, errs[index])
			x.requireScannedAnswer(request, responses[index])
		}
	})
}
