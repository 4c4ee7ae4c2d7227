package alerting

import (
	"context"
	"time"

	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/platform/retry"
)

const clockSyncInterval = 5 * time.Second

// GetTime returns the median of the wall clocks of the metastore's members. A gateway that followed its own wrong
// clock would evaluate windows without events, and so resolve the instances that fire.
func (e *Evaluator) GetTime() time.Time {
	if startTime := e.startTime.Load(); startTime != nil {
		return startTime.Add(clock.GetUptime())
	}
	return clock.Now()
}

// syncClock changes nothing unless a majority of the members answers. GetTime then advances by the monotonic clock.
func (e *Evaluator) syncClock(ctx context.Context) {
	if members, err := e.Store.ReadMemberClocks(ctx); err == nil {
		previous := e.startTime.Load()
		if previous == nil || len(members) == 1 {
			previous = new(clock.Now().Round(0).Add(-clock.GetUptime()))
		}
		e.startTime.Store(new(selectMedian(*previous, members)))
	}
}

// selectMedian returns the median of members, or the time between their two medians that is nearest to own. own has no vote, since it may
// be the clock of a member's machine. A sole member does not overrule it.
func selectMedian(own time.Time, members []time.Time) time.Time {
	if len(members) == 1 {
		return own
	}
	return clock.SelectMedian(own, members)
}

// keepClockSynced runs until ctx ends.
func (e *Evaluator) keepClockSynced(ctx context.Context) {
	for retry.Sleep(ctx, clockSyncInterval) {
		e.syncClock(ctx)
	}
}
