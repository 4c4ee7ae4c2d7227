package objstore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/retry"
)

// maxHedgeCount bounds the attempts that run beside the required ones.
const maxHedgeCount = 2

// hedgedOperation runs attempt until it has succeeded on requiredCount distinct endpoints. A failed
// attempt is replaced at once, and a slow one is joined by another, on the endpoint with the fewest
// attempts so far.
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
	// attempt makes one request. isExclusive is true if no other attempt that was given true is
	// running. The function that it returns, if any, is called for each counted success after all
	// attempts have ended.
	attempt func(ctx context.Context, e *endpoint, isExclusive bool) (finish func(), err error)
}

type endpointState struct {
	*endpoint
	startedCount, runningCount, failureCount int
	hasSucceeded                             bool
	lastError                                error
}

type attemptResult struct {
	state       *endpointState
	start       time.Time
	isExclusive bool
	finish      func()
	err         error
}

// run returns the locations on which the operation succeeded.
func (h *hedgedOperation) run(parent context.Context) ([]string, error) {
	ctx, cancel := context.WithCancel(parent)
	states := make([]endpointState, len(h.endpoints))
	for i, e := range h.endpoints {
		states[i].endpoint = e
	}
	var (
		results      = make(chan attemptResult, h.requiredCount+maxHedgeCount)
		successes    []attemptResult
		runningCount int
		hedgeCount   int
		hasExclusive bool
	)
	defer func() {
		cancel()
		for ; runningCount > 0; runningCount-- {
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

	hedgeDelay := h.latency.computeHedgeDelay(h.size)
	hedgeTimer := time.NewTimer(hedgeDelay)
	defer hedgeTimer.Stop()
	for {
		for runningCount < h.requiredCount-len(successes)+hedgeCount {
			state := h.chooseEndpoint(states)
			if state == nil {
				break
			}
			state.startedCount++
			state.runningCount++
			runningCount++
			go h.runAttempt(ctx, attemptResult{state: state, isExclusive: !hasExclusive}, computeBackoff(state.failureCount), results)
			hasExclusive = true
		}
		if runningCount == 0 {
			return nil, summarizeErrors(states)
		}
		select {
		case <-parent.Done():
			return nil, parent.Err()
		case <-hedgeTimer.C:
			if hedgeCount++; hedgeCount < maxHedgeCount {
				hedgeTimer.Reset(2 * hedgeDelay)
			}
		case result := <-results:
			runningCount--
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

func (h *hedgedOperation) runAttempt(ctx context.Context, result attemptResult, backoff time.Duration, results chan<- attemptResult) {
	if backoff > 0 {
		retry.Sleep(ctx, backoff)
	}
	if result.start, result.err = time.Now(), ctx.Err(); result.err == nil {
		attemptCtx, cancel := context.WithTimeout(ctx, computeAttemptTimeout(h.size))
		result.finish, result.err = h.attempt(attemptCtx, result.state.endpoint, result.isExclusive)
		cancel()
	}
	results <- result
}

// recordResult updates the endpoint's state, and reports whether this is its first success.
func (h *hedgedOperation) recordResult(result attemptResult) bool {
	state := result.state
	state.runningCount--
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
		if state.hasSucceeded || isPermanent(state.lastError) || state.startedCount == maxAttemptsPerEndpoint {
			continue
		}
		if best == nil || state.runningCount < best.runningCount ||
			state.runningCount == best.runningCount && state.startedCount < best.startedCount {
			best = state
		}
	}
	return best
}

func listLocations(successes []attemptResult) []string {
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
