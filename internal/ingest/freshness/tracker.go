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
	// watermarkInterval is the pause between watermarks, and minWatermarkInterval the pause while a caller waits.
	watermarkInterval    = 500 * time.Millisecond
	minWatermarkInterval = 150 * time.Millisecond
	// watermarkTimeout covers an election of a partition's leader.
	watermarkTimeout = 5 * time.Second
)

var errUncommitted = errors.New("the writers have not committed them yet")

// Tracker takes watermarks continuously. The load on its sources does not depend on the rate of calls. It is safe for concurrent use.
type Tracker struct {
	sources      Sources
	readSnapshot func(context.Context) (int64, error)
	state        atomic.Pointer[trackerState]
	// watermarkRequests has room for one signal that a caller waits.
	watermarkRequests chan struct{}
}

// trackerState is immutable.
type trackerState struct {
	history history
	// err is why the last attempt at a watermark failed, or nil.
	err error
	// replaced is closed when there is a newer state.
	replaced chan struct{}
}

// NewTracker returns a tracker whose lags are unknown until [Tracker.Run] has taken watermarks. readSnapshot is linearizable.
func NewTracker(sources Sources, readSnapshot func(context.Context) (int64, error)) *Tracker {
	t := &Tracker{sources: sources, readSnapshot: readSnapshot, watermarkRequests: make(chan struct{}, 1)}
	t.state.Store(&trackerState{replaced: make(chan struct{})})
	return t
}

// Run takes watermarks until ctx ends.
func (t *Tracker) Run(ctx context.Context) {
	for {
		t.recordWatermark(ctx)
		if !retry.Sleep(ctx, minWatermarkInterval) {
			return
		}
		select {
		case <-t.watermarkRequests:
		case <-time.After(watermarkInterval - minWatermarkInterval):
		case <-ctx.Done():
			return
		}
	}
}

func (t *Tracker) recordWatermark(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, watermarkTimeout)
	defer cancel()
	taken, err := t.sources.takeWatermark(ctx)
	if err == nil {
		taken.snapshot, err = t.readSnapshot(ctx)
	}
	next := &trackerState{history: t.state.Load().history, err: err, replaced: make(chan struct{})}
	if err == nil {
		next.history = next.history.addWatermark(taken)
	}
	close(t.state.Swap(next).replaced)
}

// GetLag returns a bound on the age of the tenant's oldest acknowledged event that the commits in snapshot lack.
func (t *Tracker) GetLag(tenantID string, snapshot int64) (lag time.Duration, isKnown bool) {
	watermarks := t.state.Load().history
	for len(watermarks) > 0 && watermarks[len(watermarks)-1].snapshot > snapshot {
		watermarks = watermarks[:len(watermarks)-1]
	}
	complete := watermarks.findCompleteWatermark(newTenantSelector(tenantID))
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
		if complete := state.history.findCompleteWatermark(selectPrefixes); complete != nil && complete.startTime.After(start) {
			if snapshot = state.history[len(state.history)-1].snapshot; !clusterview.IsRestoredBetween(complete.revision, snapshot) {
				return snapshot, nil
			}
		}
		select {
		case t.watermarkRequests <- struct{}{}:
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

// WaitForAllTenants returns once every event that was acknowledged before the call is committed. It takes watermarks of its own.
func WaitForAllTenants(ctx context.Context, sources Sources) error {
	var watermarks history
	for {
		taken, err := sources.takeWatermark(ctx)
		if err != nil {
			return err
		}
		if watermarks = watermarks.addWatermark(taken); watermarks.findCompleteWatermark(selectAllTenants) != nil {
			return nil
		}
		if !retry.Sleep(ctx, minWatermarkInterval) {
			return ctx.Err()
		}
	}
}
