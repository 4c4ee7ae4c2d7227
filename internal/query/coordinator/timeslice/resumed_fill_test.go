package timeslice_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/coordinator/timeslice"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/query/worker"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

func newOpenDashboard() []*queryclient.Request {
	requests := newDashboardRequests(panel{window: 12 * time.Hour, bucket: time.Hour, isOpen: true}, panelStatements[:6])
	for _, request := range requests {
		request.NoReadCache = true
	}
	return requests
}

// sumReads returns the reads that responses report, after it has checked their answers.
func (x *testTable) sumReads(requests []*queryclient.Request, responses []*queryclient.Response, errs []error) (readCount int64) {
	for index, request := range requests {
		require.NoError(x.t, errs[index])
		x.requireScannedAnswer(request, responses[index])
		readCount += responses[index].Stats.ObjectReads
	}
	return readCount
}

func TestPanelsThatResumeFromACheckpointShareTheirFirstStep(t *testing.T) {
	timeslice.SetFirstStepRowCount(t, 100)
	runWithTable(t, 1, defaultConfig, func(x *testTable) {
		x.commitHistory(10*time.Hour, 20, 100)
		x.delayListings()
		delayPackReads(x, 2*time.Second)
		ctx, cancel := context.WithTimeout(x.t.Context(), 7*time.Second)
		defer cancel()
		var group sync.WaitGroup
		for _, request := range newOpenDashboard() {
			group.Go(func() {
				_, err := x.cluster.Query(ctx, request)
				assert.ErrorIs(x.t, err, context.DeadlineExceeded)
			})
		}
		group.Wait()
		time.Sleep(10 * time.Second)
		x.replaceWorkers()

		var listingCount atomic.Int64
		x.storage.AfterList = func(context.Context) error {
			time.Sleep(time.Duration(1+listingCount.Add(1)%6) * 10 * time.Millisecond)
			return nil
		}
		var readCounts sync.Map
		x.storage.SetHook(func(_ context.Context, _ objstoretest.Operation, name string) error {
			if _, isRepeated := readCounts.LoadOrStore(name, true); strings.HasPrefix(name, "packs/") {
				assert.False(x.t, isRepeated, "%s is read again", name)
			}
			return nil
		})
		requests := newOpenDashboard()
		responses, errs := x.runTogether(requests)
		x.storage.SetHook(nil)
		readCount := x.sumReads(requests, responses, errs)
		require.Positive(x.t, readCount)
		require.Less(x.t, readCount, int64(20), "the checkpoint has the first steps")
	})
}

func TestPanelsDoNotScanAloneAfterAnOutage(t *testing.T) {
	countFailedReads := func(panelCount int) (readCount int) {
		runWithTable(t, 1, defaultConfig, func(x *testTable) {
			x.commitHistory(time.Hour, 1, 100)
			x.delayListings()
			x.storage.SetHook(func(_ context.Context, _ objstoretest.Operation, name string) error {
				if strings.HasPrefix(name, "packs/") {
					return errors.New("status 503")
				}
				return nil
			})
			_, errs := x.runTogether(newOpenDashboard()[:panelCount])
			for _, err := range errs {
				require.True(x.t, apierror.HasCode(err, worker.CodeStoreUnavailable), "%v", err)
			}
			readCount = x.countRequests(objstoretest.Get)
		})
		return readCount
	}
	require.InEpsilon(t, countFailedReads(2), countFailedReads(6), 0.5)
}
