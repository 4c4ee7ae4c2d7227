package controller

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvane/zorvane/internal/controller/planner"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/clocklog"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/retry"
)

// clockInterval is the period of clock readings. It is the precision of the newest dates, and bounds the time that a failover loses.
const clockInterval = 2 * time.Second

// clusterTime is a reading of the clock and the log at that moment. The zero value dates no revision.
type clusterTime struct {
	log clocklog.Log
	now clocklog.Instant
}

// findRevisionOlderThan returns the newest revision that is known to be at least age old, or 0.
func (t clusterTime) findRevisionOlderThan(age time.Duration) int64 {
	return t.log.FindRevisionOlderThan(age, t.now)
}

// findWindowBoundary returns the newest revision that was committed before the end of the last due window, or 0.
func (t clusterTime) findWindowBoundary(window planner.Window) int64 {
	return t.log.FindRevisionBefore(window.FindLastEnd(t.now.WallTime), t.now)
}

// stopwatch measures how long this process has known a saved cluster time. It outlives a term, so elections take no time off the clock.
// It is safe for concurrent use.
type stopwatch struct {
	// readUptime reads a monotonic clock.
	readUptime func() time.Duration

	mutex       sync.Mutex // guards the fields below
	saved       time.Time
	savedUptime time.Duration
}

// readTime returns the current cluster time, given the last saved one, and the uptime of that reading.
func (s *stopwatch) readTime(saved time.Time) (now time.Time, uptime time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if uptime = s.readUptime(); !saved.Equal(s.saved) {
		s.saved, s.savedUptime = saved, uptime
	}
	return saved.Add(uptime - s.savedUptime), uptime
}

// recordSave is called with the results of readTime, once that time is saved.
func (s *stopwatch) recordSave(saved time.Time, uptime time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.saved, s.savedUptime = saved, uptime
}

// followClusterTime shows the stopwatch each saved time while this catalog does not save them itself. It runs until ctx ends.
func (c *Controller) followClusterTime(ctx context.Context) {
	for pause := time.Duration(0); retry.Sleep(ctx, pause); pause = clockInterval {
		if c.current.Load() != nil {
			continue
		}
		record, readErr := c.Metastore.GetRecord(ctx, clocklog.TimeRecordName)
		if saved, err := clocklog.DecodeTime(record); readErr == nil && err == nil { // A term reports the errors.
			c.stopwatch.readTime(saved)
		}
	}
}

// clusterClock advances the cluster time and maintains the clock log during one term.
type clusterClock struct {
	store        Store
	entries      interface{ GetVersion() catalogclient.Version }
	views        metastore.ViewSource
	stopwatch    *stopwatch
	readWallTime func() time.Time

	// mutex serializes updateLog.
	mutex  sync.Mutex
	latest atomic.Pointer[clusterTime]
}

// getTime returns the latest reading. An old reading only delays what depends on it.
func (c *clusterClock) getTime() clusterTime {
	if latest := c.latest.Load(); latest != nil {
		return *latest
	}
	return clusterTime{}
}

// advance saves the cluster time, and logs a tick if an entry has changed since the last one.
func (c *clusterClock) advance(ctx context.Context) error {
	snapshot := c.entries.GetVersion().Snapshot // Read first, so that it was committed before the reading.
	return c.updateLog(ctx, func(current clusterTime) clocklog.Log {
		if snapshot <= current.log.GetLastSnapshot() {
			return current.log
		}
		return current.log.AppendTick(clocklog.Tick{Snapshot: snapshot, Instant: current.now})
	})
}

// updateLog reads the clock, and saves the reading together with the log that edit returns.
func (c *clusterClock) updateLog(ctx context.Context, edit func(current clusterTime) clocklog.Log) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	records, err := clocklog.ReadRecords(ctx, c.store)
	if err != nil {
		return err
	}
	wallTime := c.readWallTime().Round(0)
	now, uptime := c.stopwatch.readTime(cmp.Or(records.ClusterTime, wallTime))
	current := clusterTime{log: records.BuildLog(now), now: clocklog.Instant{ClusterTime: now, WallTime: wallTime}}
	current.log = edit(current)
	if err := records.Save(ctx, c.store, now, current.log, c.views.GetView().ClusterVersion); err != nil {
		return err
	}
	c.stopwatch.recordSave(now, uptime)
	c.latest.Store(&current)
	return nil
}
