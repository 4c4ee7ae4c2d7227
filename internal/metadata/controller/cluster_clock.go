package controller

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/clocklog"
	"github.com/zorvane/zorvane/internal/platform/clock"
)

const (
	// clockInterval is the period of clock readings, and so the precision of the newest dates.
	clockInterval = 2 * time.Second
	// maxOwnClockError is how far the controller's clock may be from the median.
	maxOwnClockError = time.Hour
)

// clusterTime is a reading of the median clock and the log at that moment. The zero value dates no revision.
type clusterTime struct {
	clocklog.Log
	now time.Time
	// expiryTime is now, or earlier after downtime or a forward jump. See [expiryClock].
	expiryTime time.Time
}

// findRevisionOlderThan returns the newest revision that is known to be at least age old, or 0.
func (t clusterTime) findRevisionOlderThan(age time.Duration) int64 {
	return t.FindRevision(t.expiryTime.Add(-age))
}

// clusterClock maintains the clock log. This process's own wall clock can only suspend it.
type clusterClock struct {
	store   Store
	entries Entries
	expiry  expiryClock
	latest  atomic.Pointer[clusterTime]
}

// getTime returns the latest reading. An old reading only delays what depends on it.
func (c *clusterClock) getTime() clusterTime {
	if latest := c.latest.Load(); latest != nil {
		return *latest
	}
	return clusterTime{}
}

// advance reads the clock, and logs a tick if an entry has changed since the last one.
func (c *clusterClock) advance(ctx context.Context) error {
	snapshot := c.entries.GetVersion().Snapshot // Read first, so that it was committed before the reading.
	now, err := c.store.ReadClock(ctx)
	if err != nil {
		return err
	}
	// The members may share a wrong time server. Expiry cannot be undone, and a logged time never decreases.
	if own := clock.Now(); now.Sub(own).Abs() > maxOwnClockError {
		return fmt.Errorf("the metastore's clocks read %v and this machine's %v: expected a difference of at most %v", now, own, maxOwnClockError)
	}
	log := c.getTime().Log
	if isCovered := len(log) > 0 && log[len(log)-1].Snapshot >= snapshot; !isCovered && snapshot > 0 {
		record, err := c.store.GetRecord(ctx, clocklog.RecordName)
		if err != nil {
			return err
		}
		if log, err = clocklog.Decode(record.Value); err != nil {
			return err
		}
		if len(log) == 0 || log[len(log)-1].Snapshot < snapshot {
			log = log.AppendTick(clocklog.Tick{Snapshot: snapshot, Time: now.Add(time.Millisecond).Truncate(time.Millisecond)})
			record.Value = log.Encode()
			if _, err := c.store.SwapRecord(ctx, record); err != nil {
				return err
			}
		}
	}
	expiryTime, err := c.expiry.advance(ctx, now)
	if err != nil {
		return err
	}
	c.latest.Store(&clusterTime{Log: log, now: now, expiryTime: expiryTime})
	return nil
}
