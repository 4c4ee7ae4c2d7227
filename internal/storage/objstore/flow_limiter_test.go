package objstore

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

// throttlingBackend has the read latency of the profile "s3". It refuses the reads above the rate of limiter, and the share errorRate of the others.
type throttlingBackend struct {
	Backend
	limiter   *rate.Limiter
	errorRate float64
	// stallRate is the share of served reads that take 1 to 5 s longer.
	stallRate float64
	mutex     sync.Mutex // guards random
	random    *rand.Rand
}

func (b *throttlingBackend) Get(ctx context.Context, _ string, _, length int64) (io.ReadCloser, error) {
	b.mutex.Lock()
	latency, isRefused := time.Duration(25e6*math.Exp(0.6*b.random.NormFloat64())), b.random.Float64() < b.errorRate
	if b.stallRate > 0 && b.random.Float64() < b.stallRate {
		latency += time.Second + time.Duration(b.random.Float64()*4e9)
	}
	b.mutex.Unlock()
	if isRefused || !b.limiter.Allow() {
		time.Sleep(10 * time.Millisecond)
		return nil, errThrottled
	}
	select {
	case <-time.After(latency):
		return io.NopCloser(bytes.NewReader(make([]byte, length))), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// simulateScanBesidePanels runs panels of 20 reads, which make 3,000 reads a second, on workerCount workers. One tenant keeps 192 reads
// in flight on each of the first scanWorkerCount. It returns the panels' p99, and the scan's reads per second.
func simulateScanBesidePanels(t *testing.T, backend *throttlingBackend, workerCount, scanWorkerCount int) (panelP99 time.Duration, scanRate float64) {
	const panelsPerSecond, duration = 150, 10 * time.Second
	backend.random = rand.New(rand.NewPCG(1, 1))
	workers := make([]*Store, workerCount)
	for index := range workers {
		workers[index] = NewStore([]Endpoint{{Location: "s3", Backend: backend}}, 1)
	}
	readRange := func(worker *Store, tenant string) {
		store, _ := worker.WaitForReadShare(t.Context(), Flow{Name: tenant, Weight: 1})
		_, _ = store.ReadRange(t.Context(), Object{Name: "packs/a"}, 0, 16)
	}
	var group sync.WaitGroup
	var scanReadCount atomic.Int64
	deadline := time.Now().Add(duration)
	for index := range 192 * scanWorkerCount {
		group.Go(func() {
			for readRange(workers[index%scanWorkerCount], "scan"); time.Now().Before(deadline); readRange(workers[index%scanWorkerCount], "scan") {
				scanReadCount.Add(1)
			}
		})
	}
	latencies := make([]time.Duration, panelsPerSecond*int(duration.Seconds()))
	for index := range latencies {
		time.Sleep(time.Second / panelsPerSecond)
		group.Go(func() {
			var reads sync.WaitGroup
			start := time.Now()
			for range 20 {
				reads.Go(func() { readRange(workers[index%workerCount], fmt.Sprint("tenant-", index%101)) })
			}
			reads.Wait()
			latencies[index] = time.Since(start)
		})
	}
	group.Wait()
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100], float64(scanReadCount.Load()) / duration.Seconds()
}

func TestScanLeavesTheRequestRateOfOtherTenants(t *testing.T) {
	t.Parallel()
	for _, workers := range []struct{ count, scanningCount int }{{4, 1}, {4, 4}, {16, 16}} {
		synctest.Test(t, func(t *testing.T) {
			panelP99, scanRate := simulateScanBesidePanels(t, &throttlingBackend{limiter: rate.NewLimiter(5500, 550)}, workers.count, workers.scanningCount)
			t.Logf("%+v: panel p99 %v, %.0f scan reads a second", workers, panelP99, scanRate)
			require.Less(t, panelP99, time.Second)
			require.Greater(t, scanRate, 1200.0, "2,500 are spare")
		})
	}
}

func TestOccasionalRefusalsDoNotSlowAScan(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		_, scanRate := simulateScanBesidePanels(t, &throttlingBackend{limiter: rate.NewLimiter(rate.Inf, 0), errorRate: 0.03}, 4, 1)
		require.Greater(t, scanRate, 5000.0)
	})
}

// simulateLoneScan returns the time in which each of workerCount workers makes its part of readCount reads, 192 at once.
func simulateLoneScan(t *testing.T, seed uint64, workerCount, readCount int, stallRate float64) time.Duration {
	backend := &throttlingBackend{limiter: rate.NewLimiter(5500, 1375), stallRate: stallRate, random: rand.New(rand.NewPCG(seed, 1))}
	var group sync.WaitGroup
	start := time.Now()
	for range workerCount {
		worker, startedCount := NewStore([]Endpoint{{Location: "s3", Backend: backend}}, 1), new(atomic.Int64)
		for range 192 {
			group.Go(func() {
				for startedCount.Add(1) <= int64(readCount/workerCount) {
					store, _ := worker.WaitForReadShare(t.Context(), Flow{Name: "scan", Weight: 1})
					_, _ = store.ReadRange(t.Context(), Object{Name: "packs/a"}, 0, 16)
				}
			})
		}
	}
	group.Wait()
	return time.Since(start)
}

// The first burst of some workers meets a store that the others have exhausted. Their limits must recover once the others have finished.
func TestScanOnManyWorkersUsesTheRequestRate(t *testing.T) {
	t.Parallel()
	for _, workerCount := range []int{4, 16} {
		synctest.Test(t, func(t *testing.T) {
			duration := simulateLoneScan(t, 1, workerCount, 11_000, 0)
			t.Logf("%d workers: %v", workerCount, duration)
			require.Less(t, duration, 5*time.Second, "the store needs 2 s")
		})
	}
}

func TestStalledRetryOfAThrottledReadIsHedged(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		synctest.Test(t, func(t *testing.T) {
			duration := simulateLoneScan(t, seed, 4, 11_000, 0.001)
			t.Logf("seed %d: %v", seed, duration)
			require.Less(t, duration, 3*time.Second, "the store needs 2 s")
		})
	}
}
