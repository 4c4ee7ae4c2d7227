package objstore_test

import (
	"bytes"
	"context"
	"io"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// latencyBackend answers each read after a log-normal latency, and stalls stallRate of them.
type latencyBackend struct {
	objstore.Backend
	median    time.Duration
	stallRate float64

	mutex        sync.Mutex // guards the fields below
	random       *rand.Rand
	requestCount int
}

func newLatencyBackend(median time.Duration, stallRate float64) *latencyBackend {
	return &latencyBackend{median: median, stallRate: stallRate, random: rand.New(rand.NewPCG(1, uint64(median)))}
}

func (*latencyBackend) GetZone() string { return "" }

func (b *latencyBackend) Get(ctx context.Context, _ string, _, length int64) (io.ReadCloser, error) {
	b.mutex.Lock()
	b.requestCount++
	latency := time.Duration(float64(b.median) * math.Exp(0.6*b.random.NormFloat64()))
	if b.random.Float64() < b.stallRate {
		latency = time.Hour
	}
	b.mutex.Unlock()
	if !retry.Sleep(ctx, latency) {
		return nil, ctx.Err()
	}
	return io.NopCloser(bytes.NewReader(make([]byte, length))), nil
}

const readerCount, readsPerReader = 192, 100

// readConcurrently returns the duration of the slowest read.
func readConcurrently(t *testing.T, flow objstore.Flow, backends ...*latencyBackend) (slowest time.Duration) {
	object := objstore.Object{Name: "x"}
	var endpoints []objstore.Endpoint
	for index, backend := range backends {
		object.Locations = append(object.Locations, string(rune('a'+index)))
		endpoints = append(endpoints, objstore.Endpoint{Location: object.Locations[index], Backend: backend})
	}
	store, err := objstore.NewStore(endpoints, len(endpoints)).WaitForReadShare(t.Context(), flow)
	require.NoError(t, err)
	var readers sync.WaitGroup
	var mutex sync.Mutex // guards slowest
	for reader := range readerCount {
		readers.Go(func() {
			for index := range readsPerReader {
				start := time.Now()
				assert.NoError(t, store.ReadInto(t.Context(), object, int64(reader*readsPerReader+index), make([]byte, 1)))
				mutex.Lock()
				slowest = max(slowest, time.Since(start))
				mutex.Unlock()
			}
		})
	}
	readers.Wait()
	return slowest
}

func TestFewConcurrentReadsAreHedgedAndNoneStalls(t *testing.T) {
	for isBulk, maxFraction := range map[bool]float64{false: 0.085, true: 0.015} {
		synctest.Test(t, func(t *testing.T) {
			backend := newLatencyBackend(25*time.Millisecond, 0.001)
			slowest := readConcurrently(t, objstore.Flow{Weight: 1, IsBulk: isBulk}, backend)
			fraction := float64(backend.requestCount)/(readerCount*readsPerReader) - 1
			t.Logf("IsBulk %v: %.1f%% hedged, the slowest read took %v", isBulk, 100*fraction, slowest)
			assert.Less(t, fraction, maxFraction)
			assert.Less(t, slowest, time.Second, "simulated time")
		})
	}
}

func TestConcurrentReadsPreferTheFasterCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fast, slow := newLatencyBackend(25*time.Millisecond, 0), newLatencyBackend(150*time.Millisecond, 0)
		start := time.Now()
		readConcurrently(t, objstore.Flow{Weight: 1, IsBulk: true}, fast, slow)
		t.Logf("%d and %d requests in %v", fast.requestCount, slow.requestCount, time.Since(start))
		assert.Less(t, 2*slow.requestCount, fast.requestCount)
	})
}
