package worker

import (
	"crypto/rand"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/zorvane/zorvane/internal/platform/apierror"
)

// runScan returns the simulated time for which a scan of the given duration waited.
func runScan(t *testing.T, w *Worker, tenantID string, duration time.Duration) (wait time.Duration, err error) {
	query, start := w.OpenQuery(newTenant(tenantID), rand.Text()), time.Now()
	defer query.Close()
	release, err := query.AdmitScan(t.Context())
	if wait = time.Since(start); err == nil {
		time.Sleep(duration)
		release()
	}
	return wait, err
}

func TestLongScansOfFewTenantsQueueNoScan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTestWorker()
		var scans sync.WaitGroup
		for index := range 100 {
			scans.Go(func() {
				wait, err := runScan(t, w, fmt.Sprint(index%3), time.Minute)
				assert.NoError(t, err)
				assert.Zero(t, wait)
			})
			synctest.Wait()
		}
		scans.Wait()
	})
}

func TestScansOfManyTenantsQueueAndTheExcessIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const scanCount = 800
		w := newTestWorker()
		var scans sync.WaitGroup
		var immediateCount, refusalCount atomic.Int64
		for index := range scanCount {
			scans.Go(func() {
				wait, err := runScan(t, w, fmt.Sprint(index%200), time.Second)
				switch assert.LessOrEqual(t, wait, maxScanQueueTime); {
				case err != nil:
					refusalCount.Add(1)
					assert.True(t, apierror.HasCode(err, CodeScanQueueFull))
					assert.Positive(t, apierror.From(err).RetryAfter)
					assert.GreaterOrEqual(t, index, 200, "each tenant gets one scan")
				case wait == 0:
					immediateCount.Add(1)
				}
			})
			synctest.Wait()
		}
		scans.Wait()
		assert.EqualValues(t, 2*minScanPermits, immediateCount.Load())
		assert.Positive(t, refusalCount.Load())
	})
}

func TestRefreshIsInteractiveUntilItIsLong(t *testing.T) {
	query := newTestWorker().OpenQuery(newTenant("a"), "1")
	defer query.Close()
	assert.Same(t, query.elasticJobs.cpu, query.getJobs().cpu)
	query.SetPriority(ComputeDueTime(0), true)
	assert.Same(t, query.interactiveJobs.cpu, query.getJobs().cpu)
	query.rank.addCPUTime(maxRefreshCPUTime)
	assert.Same(t, query.elasticJobs.cpu, query.getJobs().cpu)
}
