package alerting

import (
	"context"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/platform/retry"
)

const clockSyncInterval = 5 * time.Second

// GetTime returns the median of the wall clocks of this gateway and of the metastore's members. A gateway that followed its own wrong
// clock would evaluate windows without events, and so resolve the instances that fire.
func (e *Evaluator) GetTime() time.Time {
	if startTime := e.startTime.Load(); startTime != nil {
		return startTime.Add(clock.GetUptime())
	}
	return clock.Now()
}

// syncClock changes nothing unless a majority of the members answers. GetTime then advances by the monotonic clock.
func (e *Evaluator) syncClock(ctx context.Context) {
	if others, err := e.Store.ReadMemberClocks(ctx); err == nil {
		e.startTime.Store(new(selectMedian(clock.Now().Round(0).Add(-clock.GetUptime()), others)))
	}
}

// selectMedian returns the median of own and others. Of two medians, it returns the one that is nearer to own.
func selectMedian(own time.Time, others []time.Time) time.Time {
	sorted := slices.SortedFunc(slices.Values(append(others, own)), time.Time.Compare)
	return getEarlierTime(getLatestTime(own, sorted[(len(sorted)-1)/2]), sorted[len(sorted)/2])
}

// keepClockSynced runs until ctx ends.
func (e *Evaluator) keepClockSynced(ctx context.Context) {
	for retry.Sleep(ctx, clockSyncInterval) {
		e.syncClock(ctx)
	}
}
