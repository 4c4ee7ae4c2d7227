// Package clustertime advances the cluster time, which counts only while a catalog runs, and dates revisions by it.
package clustertime

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvane/zorvane/internal/controller/planner"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/clocklog"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/platform/retry"
)

// Interval is the period of clock readings. It is the precision of the newest dates, and bounds the time that a failover loses.
const Interval = 2 * time.Second

// Reading is the clock's value and the log at one moment. The zero value dates no revision.
type Reading struct {
	Log clocklog.Log
	Now clocklog.Instant
}

// FindRevisionOlderThan returns the newest revision that is known to be at least age old, or 0.
func (r Reading) FindRevisionOlderThan(age time.Duration) int64 {
	return r.Log.FindRevisionOlderThan(age, r.Now)
}

// FindWindowBoundary returns the newest revision that was committed before the end of the last due window, or 0.
func (r Reading) FindWindowBoundary(window planner.Window) int64 {
	return r.Log.FindRevisionBefore(window.FindLastEnd(r.Now.WallTime), r.Now)
}

// Stopwatch measures how long this process has known a saved cluster time. It outlives a term, so elections take no time off the clock.
// It is safe for concurrent use.
type Stopwatch struct {
	// readUptime reads a monotonic clock.
	readUptime func() time.Duration

	mutex       sync.Mutex // guards the fields below
	saved       time.Time
	savedUptime time.Duration
}

// NewStopwatch returns a stopwatch on the process's monotonic clock.
func NewStopwatch() *Stopwatch { return &Stopwatch{readUptime: clock.GetUptime} }

// readTime returns the current cluster time, given the last saved one, and the uptime of that reading.
func (s *Stopwatch) readTime(saved time.Time) (now time.Time, uptime time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if uptime = s.readUptime(); !saved.Equal(s.saved) {
		s.saved, s.savedUptime = saved, uptime
	}
	return saved.Add(uptime - s.savedUptime), uptime
}

// recordSave is called with the results of readTime, once that time is saved.
func (s *Stopwatch) recordSave(saved time.Time, uptime time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.saved, s.savedUptime = saved, uptime
}

// FollowSavedTime reads each saved time, except while isElected, when this catalog saves them itself. It runs until ctx ends.
func (s *Stopwatch) FollowSavedTime(ctx context.Context, reader clocklog.RecordReader, isElected func() bool) {
	for pause := time.Duration(0); retry.Sleep(ctx, pause); pause = Interval {
		if isElected() {
			continue
		}
		record, readErr := reader.GetRecord(ctx, clocklog.TimeRecordName)
		if saved, err := clocklog.DecodeTime(record); readErr == nil && err == nil { // A term reports the errors.
			s.readTime(saved)
		}
	}
}

// Store holds the records of the clock log. Its writes are fenced by the term.
type Store interface {
	clocklog.RecordReader
	clocklog.RecordWriter
}

// VersionSource is the catalog's index.
type VersionSource interface {
	GetVersion() catalogclient.Version
}

// Clock advances the cluster time and maintains the clock log during one term.
type Clock struct {
	store        Store
	entries      VersionSource
	views        clusterview.ViewSource
	stopwatch    *Stopwatch
	readWallTime func() time.Time

	// mutex serializes updateLog.
	mutex  sync.Mutex
	latest atomic.Pointer[Reading]
}

// NewClock returns the clock of one term. stopwatch is that of the process.
func NewClock(store Store, entries VersionSource, views clusterview.ViewSource, stopwatch *Stopwatch, readWallTime func() time.Time) *Clock {
	return &Clock{store: store, entries: entries, views: views, stopwatch: stopwatch, readWallTime: readWallTime}
}

// GetTime returns the latest reading. An old reading only delays what depends on it.
func (c *Clock) GetTime() Reading {
	if latest := c.latest.Load(); latest != nil {
		return *latest
	}
	return Reading{}
}

// Advance saves the cluster time, and logs a tick if an entry has changed since the last one.
func (c *Clock) Advance(ctx context.Context) error {
	snapshot := c.entries.GetVersion().Snapshot // Read first, so that it was committed before the reading.
	return c.updateLog(ctx, func(current Reading) clocklog.Log {
		if snapshot <= current.Log.GetLastSnapshot() {
			return current.Log
		}
		return current.Log.AppendTick(clocklog.Tick{Snapshot: snapshot, Instant: current.Now})
	})
}

// CreditDowntime saves the result of [clocklog.Log.CreditDowntime], and returns the largest credit.
func (c *Clock) CreditDowntime(ctx context.Context, limit time.Duration) (maxCredit time.Duration, err error) {
	err = c.updateLog(ctx, func(current Reading) (credited clocklog.Log) {
		credited, maxCredit = current.Log.CreditDowntime(limit, current.Now)
		return credited
	})
	return maxCredit, err
}

// updateLog reads the clock, and saves the reading together with the log that edit returns.
func (c *Clock) updateLog(ctx context.Context, edit func(current Reading) clocklog.Log) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	records, err := clocklog.ReadState(ctx, c.store)
	if err != nil {
		return err
	}
	wallTime := c.readWallTime().Round(0)
	now, uptime := c.stopwatch.readTime(cmp.Or(records.ClusterTime, wallTime))
	current := Reading{Log: records.BuildLog(now), Now: clocklog.Instant{ClusterTime: now, WallTime: wallTime}}
	current.Log = edit(current)
	if err := records.Save(ctx, c.store, now, current.Log, c.views.GetView().ClusterVersion); err != nil {
		return err
	}
	c.stopwatch.recordSave(now, uptime)
	c.latest.Store(&current)
	return nil
}
