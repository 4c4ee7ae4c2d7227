package objstore

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/zorvane/zorvane/internal/platform/retry"
)

const (
	// A sample of requests ends with the first reply after sampleDuration.
	sampleDuration = 100 * time.Millisecond
	// maxThrottledFraction is the share of requests that a store may refuse without being overloaded. Some 503 replies have other causes.
	maxThrottledFraction = 0.05
	// An overload limits a flow to flowRateDecrease times the rate that the store has served of it, but to no less than minFlowRate
	// requests a second. Each second without one adds flowRateIncrease, and the share flowRateGrowth. The weight multiplies both rates.
	flowRateDecrease = 0.7
	minFlowRate      = 10
	flowRateIncrease = 10
	flowRateGrowth   = 0.1
	// That step grows by its first size in each accelerationPeriod after a decrease. One sample can cut a flow far below its share,
	// and a scan waits for its slowest worker.
	accelerationPeriod = 250 * time.Millisecond
	// decreaseInterval is the least time between two decreases of a flow's rate. Until then, refusals are due to earlier requests' retries.
	decreaseInterval = 200 * time.Millisecond
	// flowBurstSize is the number of requests that a flow which was idle may send at once.
	flowBurstSize = 128
)

// Flow is a stream of requests that gets its own share of a store's request rate, such as one tenant's scans.
type Flow struct {
	Name   string
	Weight float64
	// IsBulk is set if the throughput of the flow matters, and not the latency of one request.
	IsBulk bool
}

// MaintenanceFlow is that of a node's compaction, scrub and deletions. Its weight keeps many scans from starving compaction.
var MaintenanceFlow = Flow{Name: "_maintenance", Weight: 4}

// WaitForReadShare returns when flow may start a read, and the store for that read, whose retries after a throttle count toward
// flow too. It waits only while the store throttles reads and flow has used up its burst. The caller must hold nothing that
// other flows need.
func (s *Store) WaitForReadShare(ctx context.Context, flow Flow) (*Store, error) {
	store := *s
	store.flow = flow
	return &store, s.traffic.reads.wait(ctx, flow)
}

// flowLimiter shares a store's request rate among flows while the store throttles. The zero value is ready.
//
// It is congestion control by additive increase and multiplicative decrease, so the busy flows of all nodes converge to weighted
// equal rates without communication. A flow that stays within its burst never waits.
type flowLimiter struct {
	mutex                       sync.Mutex // guards all fields, and those of the flows
	sampleStart                 time.Time
	requestCount, throttleCount int
	// flows has those that are limited, or have sent a request in this sample.
	flows map[Flow]*flowState
}

type flowState struct {
	// startedCount counts the requests of this sample.
	startedCount int
	lastDecrease time.Time
	// bucket is nil while the flow is not limited. Only the holder of turn waits for a token, so a new rate applies at once.
	bucket *rate.Limiter
	turn   chan struct{}
}

// observe records the outcome of one request.
func (l *flowLimiter) observe(err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.requestCount++; errors.Is(err, errThrottled) {
		l.throttleCount++
	}
	elapsed := time.Since(l.sampleStart)
	if elapsed < sampleDuration {
		return
	}
	toleratedCount := maxThrottledFraction * float64(l.requestCount)
	// The margin is three standard deviations, and at least that of one expected refusal.
	isOverloaded := float64(l.throttleCount) > toleratedCount+3*math.Sqrt(max(toleratedCount, 1))
	servedFraction := 1 - float64(l.throttleCount)/float64(l.requestCount)
	for flow, state := range l.flows {
		switch {
		case isOverloaded && state.startedCount > 0 && time.Since(state.lastDecrease) >= decreaseInterval:
			state.lowerLimit(max(flowRateDecrease*servedFraction*float64(state.startedCount)/elapsed.Seconds(), minFlowRate*flow.Weight))
		case state.bucket == nil || state.bucket.Tokens() >= flowBurstSize:
			delete(l.flows, flow)
		case !isOverloaded:
			limit, acceleration := float64(state.bucket.Limit()), 1+float64(time.Since(state.lastDecrease))/float64(accelerationPeriod)
			state.bucket.SetLimit(rate.Limit(limit + (flowRateIncrease*flow.Weight+flowRateGrowth*limit)*acceleration*elapsed.Seconds()))
		}
		state.startedCount = 0
	}
	l.sampleStart, l.requestCount, l.throttleCount = time.Now(), 0, 0
}

func (s *flowState) lowerLimit(requestsPerSecond float64) {
	if s.bucket == nil {
		s.bucket, s.turn = rate.NewLimiter(rate.Limit(requestsPerSecond), flowBurstSize), make(chan struct{}, 1)
		s.bucket.AllowN(time.Now(), min(s.startedCount, flowBurstSize))
	}
	s.bucket.SetLimit(min(s.bucket.Limit(), rate.Limit(requestsPerSecond)))
	s.lastDecrease = time.Now()
}

func (l *flowLimiter) wait(ctx context.Context, flow Flow) error {
	l.mutex.Lock()
	state := l.flows[flow]
	if state == nil {
		if state = new(flowState); l.flows == nil {
			l.flows = map[Flow]*flowState{}
		}
		l.flows[flow] = state
	}
	bucket, turn := state.bucket, state.turn
	if bucket == nil {
		state.startedCount++
	}
	l.mutex.Unlock()
	if bucket == nil {
		return nil
	}
	select {
	case turn <- struct{}{}:
		defer func() { <-turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if delay := bucket.Reserve().Delay(); delay > 0 && !retry.Sleep(ctx, delay) {
		return ctx.Err()
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	state.startedCount++
	return nil
}

// countLimitedFlows counts the flows in which a request waits.
func (l *flowLimiter) countLimitedFlows() (count float64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, state := range l.flows {
		count += float64(len(state.turn))
	}
	return count
}
