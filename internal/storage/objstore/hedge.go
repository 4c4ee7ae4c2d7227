package objstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zorvane/zorvane/internal/platform/retry"
)

// maxHedgeCount bounds the attempts that run beside the required ones.
const maxHedgeCount = 2

// hedgedOperation runs attempt until it has succeeded on requiredCount distinct endpoints. A failed
// attempt is replaced at once, and a slow one is joined by another, on the endpoint with the fewest
// attempts so far. An endpoint that throttles, or whose backoff has not ended, gets no hedge. The exception is
// a read whose retry has stalled, if it has a flow: its hedge waits for that flow's share, so it adds no load.
//
// Invariant: no attempt is running when run returns, so attempts may use the caller's buffers.
type hedgedOperation struct {
	// endpoints are in order of preference. Those from primaryCount on are tried only after one of the
	// first primaryCount has failed permanently or twice.
	endpoints     []*endpoint
	primaryCount  int
	requiredCount int
	size          int64
	latency       *latencyEstimator
	// flow, if set, is the one whose share a read waits for after a throttle.
	flow Flow
	// attempt makes one request, and counts its bytes in progress. isExclusive is true if no other attempt that was given true is
	// running. The function that it returns, if any, is called for each counted success after all
	// attempts have ended.
	attempt func(ctx context.Context, e *endpoint, progress *transfer, isExclusive bool) (finish func(), err error)
}

type endpointState struct {
	*endpoint
	startedCount, runningCount, failureCount int
	hasSucceeded                             bool
	lastError                                error
	backoffEnd                               time.Time
	// hasStalledRetry permits one hedge in spite of a throttle.
	hasStalledRetry bool
}

// isUsable reports whether another attempt may start on the endpoint.
func (s *endpointState) isUsable() bool {
	if s.runningCount > 0 && (errors.Is(s.lastError, errThrottled) && !s.hasStalledRetry || time.Now().Before(s.backoffEnd)) {
		return false
	}
	return !s.hasSucceeded && !isPermanent(s.lastError) && s.startedCount < maxAttemptsPerEndpoint
}

// attemptState belongs to the attempt's goroutine until that sends it, except for state and the first five fields.
type attemptState struct {
	progress transfer
	// sentAt is nil until the attempt has waited for its backoff and its flow.
	sentAt atomic.Pointer[time.Time]
	// checkedByteCount is the progress at the last decision about a hedge.
	checkedByteCount int64
	cancel           context.CancelFunc
	isRedundant      bool
	state            *endpointState
	start            time.Time
	isExclusive      bool
	finish           func()
	err              error
}

// run returns the locations on which the operation succeeded.
func (h *hedgedOperation) run(parent context.Context) ([]string, error) {
	ctx, cancel := context.WithCancel(parent)
	states := make([]endpointState, len(h.endpoints))
	for i, e := range h.endpoints {
		states[i].endpoint = e
	}
	var (
		results      = make(chan *attemptState, h.requiredCount+maxHedgeCount)
		successes    []*attemptState
		running      []*attemptState
		hedgeCount   int
		hasExclusive bool
	)
	defer func() {
		cancel()
		for range running {
			result := <-results
			// An attempt that a later one overtook counts against its endpoint: a frozen endpoint never fails.
			if len(successes) == h.requiredCount && !result.state.hasSucceeded && result.start.Before(successes[len(successes)-1].start) {
				result.state.recordFailure()
			}
		}
		for _, success := range successes {
			if success.finish != nil {
				success.finish()
			}
		}
	}()

	hedgeDelay, slowByteCount := h.latency.planHedge(h.size)
	if h.flow.IsBulk {
		hedgeDelay, slowByteCount = bulkHedgeDelayFactor*hedgeDelay, bulkHedgeDelayFactor*min(slowByteCount, h.size)
	}
	h.latency.runningCount.Add(1)
	defer h.latency.runningCount.Add(-1)
	hedgeTimer := time.NewTimer(hedgeDelay)
	defer hedgeTimer.Stop()
	for {
		for len(running) < h.requiredCount-len(successes)+hedgeCount {
			state := h.chooseEndpoint(states)
			if state == nil {
				break
			}
			if len(running) >= h.requiredCount-len(successes) {
				state.traffic.hedgeCount.Inc()
			}
			state.startedCount++
			state.runningCount++
			state.hasStalledRetry = false
			attempt, backoff := &attemptState{state: state, isExclusive: !hasExclusive}, computeBackoff(state.failureCount, state.lastError)
			running, state.backoffEnd = append(running, attempt), time.Now().Add(backoff)
			attemptCtx, cancelAttempt := context.WithCancel(ctx)
			attempt.cancel = cancelAttempt
			go h.runAttempt(attemptCtx, attempt, backoff, errors.Is(state.lastError, errThrottled), results)
			hasExclusive = true
		}
		if len(running) == 0 {
			return nil, summarizeErrors(states)
		}
		select {
		case <-parent.Done():
			return nil, parent.Err()
		case <-hedgeTimer.C:
			if !hasSlowAttempt(running, slowByteCount) {
				hedgeCount = 0
				cancelRedundantAttempts(running, h.requiredCount-len(successes))
			} else {
				hedgeCount = min(hedgeCount+1, maxHedgeCount)
				h.markStalledRetries(running)
				// The delay grows until it exceeds the pauses of a link that moves data in bursts.
				hedgeDelay, slowByteCount = 2*hedgeDelay, 2*min(slowByteCount, h.size)
			}
			hedgeTimer.Reset(hedgeDelay)
		case result := <-results:
			running = slices.DeleteFunc(running, func(attempt *attemptState) bool { return attempt == result })
			hasExclusive = hasExclusive && !result.isExclusive
			if parent.Err() != nil {
				return nil, parent.Err()
			}
			if !h.recordResult(result) {
				continue
			}
			if successes = append(successes, result); len(successes) == h.requiredCount {
				return listLocations(successes), nil
			}
		}
	}
}

// markStalledRetries sets hasStalledRetry of each endpoint whose latest attempt was sent over a hedge delay ago.
func (h *hedgedOperation) markStalledRetries(running []*attemptState) {
	delay, _ := h.latency.planHedge(h.size)
	for _, attempt := range running {
		sentAt := attempt.sentAt.Load()
		attempt.state.hasStalledRetry = h.flow.Weight > 0 && sentAt != nil && time.Since(*sentAt) >= delay
	}
}

// hasSlowAttempt reports whether an attempt has moved at most slowByteCount bytes since the last call.
func hasSlowAttempt(running []*attemptState, slowByteCount int64) (isSlow bool) {
	for _, attempt := range running {
		byteCount := attempt.progress.byteCount.Load()
		isSlow = isSlow || byteCount-attempt.checkedByteCount <= slowByteCount
		attempt.checkedByteCount = byteCount
	}
	return isSlow
}

// cancelRedundantAttempts keeps the attempt that is furthest ahead on each of requiredCount endpoints. While all attempts
// make progress, the others only take bandwidth from those.
func cancelRedundantAttempts(running []*attemptState, requiredCount int) {
	slices.SortFunc(running, func(a, b *attemptState) int { return cmp.Compare(b.checkedByteCount, a.checkedByteCount) })
	var kept []*endpointState
	for _, attempt := range running {
		if len(kept) < requiredCount && !attempt.isRedundant && !attempt.state.hasSucceeded && !slices.Contains(kept, attempt.state) {
			kept = append(kept, attempt.state)
		} else {
			attempt.isRedundant = true
			attempt.cancel()
		}
	}
}

func (h *hedgedOperation) runAttempt(ctx context.Context, result *attemptState, backoff time.Duration, wasThrottled bool, results chan<- *attemptState) {
	if backoff > 0 {
		retry.Sleep(ctx, backoff)
	}
	if wasThrottled && h.flow.Weight > 0 {
		_ = result.state.traffic.reads.wait(ctx, h.flow) // Its only error is that of ctx.
	}
	if result.start, result.err = time.Now(), ctx.Err(); result.err == nil {
		result.sentAt.Store(&result.start)
		result.err = result.state.runAttempt(ctx, &result.progress, h.size, func(ctx context.Context) (err error) {
			result.finish, err = h.attempt(ctx, result.state.endpoint, &result.progress, result.isExclusive)
			return err
		})
	}
	results <- result
}

// recordResult updates the endpoint's state, and reports whether this is its first success.
func (h *hedgedOperation) recordResult(result *attemptState) bool {
	state := result.state
	state.runningCount--
	if result.err != nil && result.isRedundant {
		state.startedCount--
		return false
	}
	if result.err != nil {
		state.failureCount++
		if !isPermanent(state.lastError) {
			state.lastError = result.err
		}
		if !isPermanent(result.err) {
			state.recordFailure()
		}
		return false
	}
	state.recordSuccess()
	h.latency.observe(time.Since(result.start), h.size)
	isFirst := !state.hasSucceeded
	state.hasSucceeded = true
	return isFirst
}

// chooseEndpoint returns the usable endpoint with the fewest attempts, or nil.
func (h *hedgedOperation) chooseEndpoint(states []endpointState) *endpointState {
	usePrimaryOnly := !slices.ContainsFunc(states[:h.primaryCount], func(s endpointState) bool {
		return s.failureCount >= 2 || isPermanent(s.lastError)
	})
	if usePrimaryOnly {
		states = states[:h.primaryCount]
	}
	var best *endpointState
	for i := range states {
		state := &states[i]
		if !state.isUsable() {
			continue
		}
		if best == nil || state.runningCount < best.runningCount ||
			state.runningCount == best.runningCount && state.startedCount < best.startedCount {
			best = state
		}
	}
	return best
}

func listLocations(successes []*attemptState) []string {
	locations := make([]string, len(successes))
	for i, success := range successes {
		locations[i] = success.state.Location
	}
	slices.Sort(locations)
	return locations
}

// summarizeErrors wraps ErrNotFound or ErrInvalidRange only if no endpoint failed for another reason.
func summarizeErrors(states []endpointState) error {
	var absent, others []error
	for _, state := range states {
		if state.lastError == nil || state.hasSucceeded {
			continue
		}
		err := fmt.Errorf("location %s: %w", state.Location, state.lastError)
		if errors.Is(err, ErrNotFound) || errors.Is(err, ErrInvalidRange) {
			absent = append(absent, err)
		} else {
			others = append(others, err)
		}
	}
	if len(others) > 0 {
		return errors.Join(others...)
	}
	return errors.Join(absent...)
}
