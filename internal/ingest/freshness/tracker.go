package freshness

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/platform/retry"
)

const (
	// cutInterval is the pause between cuts, and minCutInterval the pause while a caller waits.
	cutInterval    = 500 * time.Millisecond
	minCutInterval = 150 * time.Millisecond
	// cutTimeout covers an election of a partition's leader.
	cutTimeout = 5 * time.Second
)

var errUncommitted = errors.New("the writers have not committed them yet")

// Tracker takes cuts continuously. The load on its sources does not depend on the rate of calls. It is safe for concurrent use.
type Tracker struct {
	sources      Sources
	readSnapshot func(context.Context) (int64, error)
	state        atomic.Pointer[trackerState]
	// cutRequests has room for one signal that a caller waits.
	cutRequests chan struct{}
}

// trackerState is immutable.
type trackerState struct {
	history history
	// err is why the last attempt at a cut failed, or nil.
	err error
	// replaced is closed when there is a newer state.
	replaced chan struct{}
}

// NewTracker returns a tracker whose lags are unknown until [Tracker.Run] has taken cuts. readSnapshot is linearizable.
func NewTracker(sources Sources, readSnapshot func(context.Context) (int64, error)) *Tracker {
	t := &Tracker{sources: sources, readSnapshot: readSnapshot, cutRequests: make(chan struct{}, 1)}
	t.state.Store(&trackerState{replaced: make(chan struct{})})
	return t
}

// Run takes cuts until ctx ends.
func (t *Tracker) Run(ctx context.Context) {
	for {
		t.recordCut(ctx)
		if !retry.Sleep(ctx, minCutInterval) {
			return
		}
		select {
		case <-t.cutRequests:
		case <-time.After(cutInterval - minCutInterval):
		case <-ctx.Done():
			return
		}
	}
}

func (t *Tracker) recordCut(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, cutTimeout)
	defer cancel()
	taken, err := t.sources.takeCut(ctx)
	if err == nil {
		taken.snapshot, err = t.readSnapshot(ctx)
	}
	next := &trackerState{history: t.state.Load().history, err: err, replaced: make(chan struct{})}
	if err == nil {
		next.history = next.history.addCut(taken)
	}
	close(t.state.Swap(next).replaced)
}

// GetLag returns a bound on the age of the tenant's oldest acknowledged event that the commits in snapshot lack.
func (t *Tracker) GetLag(tenantID string, snapshot int64) (lag time.Duration, isKnown bool) {
	cuts := t.state.Load().history
	for len(cuts) > 0 && cuts[len(cuts)-1].snapshot > snapshot {
		cuts = cuts[:len(cuts)-1]
	}
	complete := cuts.findCompleteCut(newTenantSelector(tenantID))
	if complete == nil || clusterview.IsRestoredBetween(complete.revision, snapshot) {
		return 0, false
	}
	return clock.GetMaxElapsedTime(complete.startTime), true
}

// WaitForTenant returns a snapshot whose commits have every event of the tenant that was acknowledged before the call. If ctx
// ends first, the error says what delayed them.
func (t *Tracker) WaitForTenant(ctx context.Context, tenantID string) (snapshot int64, err error) {
	start, selectPrefixes := time.Now(), newTenantSelector(tenantID)
	for {
		state := t.state.Load()
		if complete := state.history.findCompleteCut(selectPrefixes); complete != nil && complete.startTime.After(start) {
			if snapshot = state.history[len(state.history)-1].snapshot; !clusterview.IsRestoredBetween(complete.revision, snapshot) {
				return snapshot, nil
			}
		}
		select {
		case t.cutRequests <- struct{}{}:
		default:
		}
		select {
		case <-state.replaced:
		case <-ctx.Done():
			if state.err != nil {
				return 0, state.err
			}
			return 0, errUncommitted
		}
	}
}

// WaitForAllTenants returns once every event that was acknowledged before the call is committed. It takes cuts of its own.
func WaitForAllTenants(ctx context.Context, sources Sources) error {
	var cuts history
	for {
		taken, err := sources.takeCut(ctx)
		if err != nil {
			return err
		}
		if cuts = cuts.addCut(taken); cuts.findCompleteCut(selectAllTenants) != nil {
			return nil
		}
		if !retry.Sleep(ctx, minCutInterval) {
			return ctx.Err()
		}
	}
}
