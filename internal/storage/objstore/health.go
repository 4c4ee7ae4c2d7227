package objstore

import (
	"cmp"
	"math"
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
// excludes an endpoint from a required copy.
type endpoint struct {
	Endpoint
	traffic      *traffic
	link         linkState
	failureCount atomic.Int32
	nextProbe    atomic.Int64 // nanoseconds since processStart
	// readCount counts the reads in progress.
	readCount atomic.Int64
	// breaker is nil in a node.
	breaker *circuitBreaker
	// prefixesWithoutDeleted is the set of the prefixes of several pages in which [Store.ListDeleted] has found nothing.
	prefixesWithoutDeleted sync.Map
}

func (e *endpoint) recordSuccess() { e.failureCount.Store(0) }

func (e *endpoint) recordFailure() {
	if e.failureCount.Add(1) == suspectThreshold {
		e.nextProbe.Store(int64(time.Since(processStart) + probeInterval))
	}
}

func (e *endpoint) isSuspect() bool { return e.failureCount.Load() >= suspectThreshold }

// shouldAvoid reports whether the caller should try the endpoint last.
func (e *endpoint) shouldAvoid() bool {
	if !e.isSuspect() {
		return false
	}
	now, nextProbe := time.Since(processStart), e.nextProbe.Load()
	return int64(now) < nextProbe || !e.nextProbe.CompareAndSwap(nextProbe, int64(now+probeInterval))
}

// rankEndpoints orders the endpoints for one request: those in preferred first, then healthy before
// suspect, then one of each zone before a second of any, then by a hash of the object name and salt, which spreads load evenly.
func (s *Store) rankEndpoints(name string, salt uint64, preferred []string) []*endpoint {
	if len(s.endpoints) == 1 {
		return s.endpoints
	}
	type candidate struct {
		endpoint *endpoint
		class    int
		hash     uint64
		zone     string
		// zoneRank counts the better candidates of the same zone.
		zoneRank int
	}
	seed := xxh3.HashStringSeed(name, salt)
	candidates := make([]candidate, len(s.endpoints))
	for i, e := range s.endpoints {
		candidates[i] = candidate{endpoint: e, zone: e.Backend.GetZone(), hash: xxh3.HashStringSeed(e.Location, seed)}
		if len(preferred) > 0 && !slices.Contains(preferred, e.Location) {
			candidates[i].class = 2
		} else if e.shouldAvoid() {
			candidates[i].class = 1
		}
	}
	compareCandidates := func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.class, b.class), cmp.Compare(a.zoneRank, b.zoneRank), cmp.Compare(a.hash, b.hash))
	}
	slices.SortFunc(candidates, compareCandidates)
	for i := range candidates {
		for _, better := range candidates[:i] {
			if better.zone == candidates[i].zone {
				candidates[i].zoneRank++
			}
		}
	}
	slices.SortFunc(candidates, compareCandidates)
	ranked := make([]*endpoint, len(candidates))
	for i, c := range candidates {
		ranked[i] = c.endpoint
	}
	return ranked
}

// preferLessLoaded swaps the first two of copies, which are ranked, if the first has over twice as many reads in progress. Otherwise
// the reads of a scan would collect at the slowest store. At similar loads the rank decides, so one store's page cache holds a range.
func preferLessLoaded(copies []*endpoint) {
	if len(copies) > 1 && !copies[0].isSuspect() && !copies[1].isSuspect() && copies[0].readCount.Load() > 2*(copies[1].readCount.Load()+1) {
		copies[0], copies[1] = copies[1], copies[0]
	}
}

const (
	// hedgeFraction is the share of requests that should take longer than the hedge delay.
	hedgeFraction = 0.05
	// bulkHedgeDelayFactor multiplies the hedge delay of a bulk read. A hedge costs a connection, and gains such a read nothing
	// unless it has stalled.
	bulkHedgeDelayFactor = 2
	// maxBytesPerSecond is the highest throughput that is expected of a transfer. One S3 connection carries about 85 MB/s.
	maxBytesPerSecond = 50 << 20
	// largeTransferSize is the size from which the duration of a transfer depends on throughput rather than latency.
	largeTransferSize = 1 << 20
	// slowdownRatio is how many times slower than expected a large transfer must be to get a hedge.
	slowdownRatio = 4
)

// latencyEstimator tracks the 95th percentile of request latency by stochastic approximation, and the mean throughput of large
// transfers. When the whole store or the link to it slows down, the estimates follow, so hedges stay near 5% of requests and
// do not add to an overload.
type latencyEstimator struct {
	mutex    sync.Mutex // guards estimate and timePerByte, which are in nanoseconds
	estimate float64
	// timePerByte is 0 until a large transfer has succeeded.
	timePerByte float64
	floor       float64
	// runningCount counts the operations that use the estimate.
	runningCount atomic.Int64
}

func newLatencyEstimator(initial, floor time.Duration) *latencyEstimator {
	return &latencyEstimator{estimate: float64(initial), floor: float64(floor)}
}

func (l *latencyEstimator) estimateTransferTime(size int64) float64 {
	return float64(size) * max(l.timePerByte, float64(time.Second)/maxBytesPerSecond)
}

// planHedge returns when to hedge a transfer of size bytes: once it has moved at most slowByteCount bytes within delay.
// A hedge of a transfer that is as fast as the link allows would only take bandwidth from it.
func (l *latencyEstimator) planHedge(size int64) (delay time.Duration, slowByteCount int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if size < largeTransferSize {
		slowByteCount = math.MaxInt64
	} else if l.timePerByte > 0 {
		slowByteCount = size / slowdownRatio
	}
	return time.Duration(l.estimate + l.estimateTransferTime(size)), slowByteCount
}

// observe records that a transfer of size bytes succeeded after elapsed.
func (l *latencyEstimator) observe(elapsed time.Duration, size int64) {
	const maxStepSize, stepSizePerRound, ceiling, throughputWeight = 0.1, 0.5, float64(2 * time.Second), 0.25
	// Concurrent transfers share one step, so that the estimate does not follow each short change of the latency.
	stepSize := min(maxStepSize, stepSizePerRound/float64(l.runningCount.Load()))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if float64(elapsed)-l.estimateTransferTime(size) > l.estimate {
		l.estimate = min(l.estimate*(1+stepSize*(1-hedgeFraction)), ceiling)
	} else {
		l.estimate = max(l.estimate*(1-stepSize*hedgeFraction), l.floor)
	}
	if size >= largeTransferSize {
		sample := float64(elapsed) / float64(size)
		l.timePerByte = throughputWeight*sample + (1-throughputWeight)*cmp.Or(l.timePerByte, sample)
	}
}
