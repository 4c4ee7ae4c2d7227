package controller

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/zorvane/zorvane/internal/clock"
)

const (
	clockLogRecordName = "clock-log"
	clockLogVersion    = 1
	// clockInterval is the period of clock readings, and so the precision of the newest dates.
	clockInterval = 2 * time.Second
	// clockPrecision is the ratio of a revision's age to the error of its date. A year takes about 1,500 ticks.
	clockPrecision = 64
	// maxOwnClockError is how far the controller's clock may be from the median.
	maxOwnClockError = time.Hour
)

// tick states that every revision up to snapshot was committed by time, on the median of the metastore's clocks.
type tick struct {
	snapshot int64
	time     time.Time
}

// clockLog dates revisions. Its snapshots increase and its times never decrease. A revision's date is the time of the
// first tick that covers it, so dropping a tick only makes dates later, which only delays expiry.
type clockLog []tick

// findRevision returns the newest revision that is known to have been committed by limit, or 0.
func (l clockLog) findRevision(limit time.Time) int64 {
	count := sort.Search(len(l), func(index int) bool { return l[index].time.After(limit) })
	if count == 0 {
		return 0
	}
	return l[count-1].snapshot
}

// appendTick returns a new log with next, and without the ticks that clockPrecision no longer requires.
func (l clockLog) appendTick(next tick) clockLog {
	if len(l) > 0 && next.time.Before(l[len(l)-1].time) {
		next.time = l[len(l)-1].time
	}
	all := append(slices.Clip(l), next)
	result := clockLog{all[0]}
	for index := 1; index < len(all); index++ {
		if index+1 < len(all) {
			following := all[index+1].time
			if following.Sub(result[len(result)-1].time) <= next.time.Sub(following)/clockPrecision {
				continue
			}
		}
		result = append(result, all[index])
	}
	return result
}

func (l clockLog) encode() []byte {
	b := []byte{clockLogVersion}
	previous := tick{time: time.UnixMilli(0)}
	for _, t := range l {
		b = binary.AppendVarint(b, t.snapshot-previous.snapshot)
		b = binary.AppendVarint(b, t.time.UnixMilli()-previous.time.UnixMilli())
		previous = t
	}
	return b
}

// decodeClockLog is the inverse of encode. An empty value is an empty log.
func decodeClockLog(value []byte) (clockLog, error) {
	if len(value) == 0 {
		return nil, nil
	}
	if value[0] != clockLogVersion {
		return nil, fmt.Errorf("clock log has format version %d: expected %d", value[0], clockLogVersion)
	}
	var log clockLog
	var sums [2]int64
	for rest := value[1:]; len(rest) > 0; {
		for field := range sums {
			delta, size := binary.Varint(rest)
			if size <= 0 {
				return nil, fmt.Errorf("clock log is truncated in tick %d", len(log))
			}
			sums[field] += delta
			rest = rest[size:]
		}
		log = append(log, tick{snapshot: sums[0], time: time.UnixMilli(sums[1])})
	}
	return log, nil
}

// clusterTime is a reading of the median clock and the log at that moment. The zero value dates no revision.
type clusterTime struct {
	clockLog
	now time.Time
	// expiryTime is now, or earlier after downtime or a forward jump. See [expiryClock].
	expiryTime time.Time
}

// findRevisionOlderThan returns the newest revision that is known to be at least age old, or 0.
func (t clusterTime) findRevisionOlderThan(age time.Duration) int64 {
	return t.findRevision(t.expiryTime.Add(-age))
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
	log := c.getTime().clockLog
	if isCovered := len(log) > 0 && log[len(log)-1].snapshot >= snapshot; !isCovered && snapshot > 0 {
		record, err := c.store.GetRecord(ctx, clockLogRecordName)
		if err != nil {
			return err
		}
		if log, err = decodeClockLog(record.Value); err != nil {
			return err
		}
		if len(log) == 0 || log[len(log)-1].snapshot < snapshot {
			log = log.appendTick(tick{snapshot: snapshot, time: now.Add(time.Millisecond).Truncate(time.Millisecond)})
			record.Value = log.encode()
			if _, err := c.store.SwapRecord(ctx, record); err != nil {
				return err
			}
		}
	}
	expiryTime, err := c.expiry.advance(ctx, now)
	if err != nil {
		return err
	}
	c.latest.Store(&clusterTime{clockLog: log, now: now, expiryTime: expiryTime})
	return nil
}
