// Package clocklog dates the revisions of the metastore. docs/formats/pack.md specifies its records.
//
// Ages are differences of the cluster time, which advances with the monotonic clocks of the catalogs, and stands still while none runs.
// Invariant: the age of a revision never exceeds the time since its commit. Wall clocks only name days, and align windows to them.
package clocklog

import (
	"slices"
	"sort"
	"time"
)

const (
	// clockPrecision is the ratio of a revision's age to the error of its date. A year takes about 2,000 ticks.
	clockPrecision = 64
	day            = 24 * time.Hour
)

// Instant is one moment on the cluster time and on a wall clock. Neither has a monotonic reading.
type Instant struct {
	ClusterTime, WallTime time.Time
}

// IsZero reports whether i is the zero value.
func (i Instant) IsZero() bool { return i.ClusterTime.IsZero() }

// getOffset returns the sum of all earlier downtime and jumps of the wall clock.
func (i Instant) getOffset() time.Duration { return i.WallTime.Sub(i.ClusterTime) }

// Tick states that every revision up to Snapshot was committed by an instant.
type Tick struct {
	Snapshot int64
	Instant
}

// getDate returns the wall time of t, unless the age of t proves that it was ahead of now's clock.
func (t Tick) getDate(now Instant) time.Time {
	return selectEarlier(t.WallTime, t.ClusterTime.Add(now.getOffset()))
}

// Log dates revisions. Its snapshots increase and its cluster times never decrease. A revision's date is that of the
// first tick that covers it, so dropping a tick only makes dates later, which only delays expiry.
type Log []Tick

// GetLastSnapshot returns the newest revision that has a date, or 0.
func (l Log) GetLastSnapshot() int64 {
	if len(l) == 0 {
		return 0
	}
	return l[len(l)-1].Snapshot
}

// FindRevisionOlderThan returns the newest revision that is known to be at least age old at now, or 0.
func (l Log) FindRevisionOlderThan(age time.Duration, now Instant) int64 {
	limit := now.ClusterTime.Add(-age)
	return l[:sort.Search(len(l), func(index int) bool { return l[index].ClusterTime.After(limit) })].GetLastSnapshot()
}

// FindRevisionBefore returns the newest revision whose date is at most wallTime, or 0. After a jump of the wall clock, the result
// can be too new, but never older than the ages require.
func (l Log) FindRevisionBefore(wallTime time.Time, now Instant) int64 {
	for _, tick := range slices.Backward(l) {
		if !tick.getDate(now).After(wallTime) {
			return tick.Snapshot
		}
	}
	return 0
}

// FindCommit returns an instant by which revision was committed.
func (l Log) FindCommit(revision int64, now Instant) Instant {
	index := sort.Search(len(l), func(index int) bool { return l[index].Snapshot >= revision })
	if index == len(l) {
		return now
	}
	return Instant{ClusterTime: l[index].ClusterTime, WallTime: l[index].getDate(now)}
}

// AppendTick returns a new log with next, and without the ticks that clockPrecision no longer requires. The last tick of each
// UTC day stays, so a revision's day never changes.
func (l Log) AppendTick(next Tick) Log {
	next.ClusterTime = roundUp(next.ClusterTime)
	if len(l) > 0 {
		next.ClusterTime = selectLater(next.ClusterTime, l[len(l)-1].ClusterTime)
	}
	all := append(slices.Clip(l), next)
	result := Log{all[0]}
	for index := 1; index < len(all); index++ {
		if index+1 < len(all) {
			following := all[index+1]
			isSameDay := following.WallTime.Truncate(day).Equal(all[index].WallTime.Truncate(day))
			if isSameDay && following.ClusterTime.Sub(result[len(result)-1].ClusterTime) <= next.ClusterTime.Sub(following.ClusterTime)/clockPrecision {
				continue
			}
		}
		result = append(result, all[index])
	}
	return result
}

// roundUp rounds to the milliseconds of the records.
func roundUp(t time.Time) time.Time { return t.Add(time.Millisecond - 1).Truncate(time.Millisecond) }

func selectEarlier(a, b time.Time) time.Time {
	return slices.MinFunc([]time.Time{a, b}, time.Time.Compare)
}

func selectLater(a, b time.Time) time.Time {
	return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare)
}
