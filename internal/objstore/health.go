package objstore

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
)

const (
	// suspectThreshold is the number of consecutive failed or overtaken attempts after which an
	// endpoint is tried last.
	suspectThreshold = 3
	// probeInterval is how often one request tries a suspect endpoint in its normal position.
	probeInterval = 2 * time.Second
)

var processStart = time.Now()

// endpoint adds a health estimate to an Endpoint. The estimate only orders attempts; it never
// excludes an endpoint.
type endpoint struct {
	Endpoint
	failureCount atomic.Int32
	nextProbe    atomic.Int64 // nanoseconds since processStart
}

func (e *endpoint) recordSuccess() { e.failureCount.Store(0) }

func (e *endpoint) recordFailure() {
	if e.failureCount.Add(1) == suspectThreshold {
		e.nextProbe.Store(int64(time.Since(processStart) + probeInterval))
	}
}

// shouldAvoid reports whether the caller should try the endpoint last.
func (e *endpoint) shouldAvoid() bool {
	if e.failureCount.Load() < suspectThreshold {
		return false
	}
	now, nextProbe := time.Since(processStart), e.nextProbe.Load()
	return int64(now) < nextProbe || !e.nextProbe.CompareAndSwap(nextProbe, int64(now+probeInterval))
}

// rankEndpoints orders the endpoints for one request: those in preferred first, then healthy before
// suspect, then by a hash of the object name and salt, which spreads load evenly.
func (s *Store) rankEndpoints(name string, salt uint64, preferred []string) []*endpoint {
	if len(s.endpoints) == 1 {
		return s.endpoints
	}
	type candidate struct {
		endpoint *endpoint
		class    int
		hash     uint64
	}
	seed := xxh3.HashStringSeed(name, salt)
	candidates := make([]candidate, len(s.endpoints))
	for i, e := range s.endpoints {
		candidates[i] = candidate{endpoint: e, hash: xxh3.HashStringSeed(e.Location, seed)}
		if len(preferred) > 0 && !slices.Contains(preferred, e.Location) {
			candidates[i].class = 2
		} else if e.shouldAvoid() {
			candidates[i].class = 1
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.class, b.class), cmp.Compare(a.hash, b.hash))
	})
	ranked := make([]*endpoint, len(candidates))
	for i, c := range candidates {
		ranked[i] = c.endpoint
	}
	return ranked
}

// hedgeFraction is the share of requests that should take longer than the hedge delay.
const hedgeFraction = 0.05

// latencyEstimator tracks the 95th percentile of request latency by stochastic approximation. When
// the whole store slows down the estimate rises, so hedges stay near 5% of requests and do not add
// to an overload.
type latencyEstimator struct {
	mutex    sync.Mutex // guards estimate
	estimate float64
	floor    float64
}

func newLatencyEstimator(initial, floor time.Duration) *latencyEstimator {
	return &latencyEstimator{estimate: float64(initial), floor: float64(floor)}
}

// computeHedgeDelay returns how long to wait for a transfer of size bytes before hedging it.
func (l *latencyEstimator) computeHedgeDelay(size int64) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return time.Duration(l.estimate) + estimateTransferTime(size)
}

// observe records that a transfer of size bytes succeeded after elapsed.
func (l *latencyEstimator) observe(elapsed time.Duration, size int64) {
	const stepSize, ceiling = 0.1, float64(2 * time.Second)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if float64(elapsed-estimateTransferTime(size)) > l.estimate {
		l.estimate = min(l.estimate*(1+stepSize*(1-hedgeFraction)), ceiling)
	} else {
		l.estimate = max(l.estimate*(1-stepSize*hedgeFraction), l.floor)
	}
}
