// Package clocklog dates the revisions of the metastore. docs/formats/pack.md specifies its record.
package clocklog

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sort"
	"time"
)

const (
	// RecordName is the metastore record that holds the log.
	RecordName    = "clock-log"
	formatVersion = 1
	// clockPrecision is the ratio of a revision's age to the error of its date. A year takes about 2,000 ticks.
	clockPrecision = 64
	day            = 24 * time.Hour
)

// Tick states that every revision up to snapshot was committed by time, on the median of the metastore's clocks.
type Tick struct {
	Snapshot int64
	Time     time.Time
}

// Log dates revisions. Its snapshots increase and its times never decrease. A revision's date is the time of the
// first tick that covers it, so dropping a tick only makes dates later, which only delays expiry.
type Log []Tick

// FindRevision returns the newest revision that is known to have been committed by limit, or 0.
func (l Log) FindRevision(limit time.Time) int64 {
	count := sort.Search(len(l), func(index int) bool { return l[index].Time.After(limit) })
	if count == 0 {
		return 0
	}
	return l[count-1].Snapshot
}

// FindTime returns the date of a revision, or false if that is newer than the last tick.
func (l Log) FindTime(revision int64) (time.Time, bool) {
	index := sort.Search(len(l), func(index int) bool { return l[index].Snapshot >= revision })
	if index == len(l) {
		return time.Time{}, false
	}
	return l[index].Time, true
}

// AppendTick returns a new log with next, and without the ticks that clockPrecision no longer requires. The last tick of each
// UTC day stays, so a revision's day never changes.
func (l Log) AppendTick(next Tick) Log {
	if len(l) > 0 && next.Time.Before(l[len(l)-1].Time) {
		next.Time = l[len(l)-1].Time
	}
	all := append(slices.Clip(l), next)
	result := Log{all[0]}
	for index := 1; index < len(all); index++ {
		if index+1 < len(all) {
			following := all[index+1].Time
			if isSameDay := following.Truncate(day).Equal(all[index].Time.Truncate(day)); isSameDay && following.Sub(result[len(result)-1].Time) <= next.Time.Sub(following)/clockPrecision {
				continue
			}
		}
		result = append(result, all[index])
	}
	return result
}

// Encode returns the value of the record.
func (l Log) Encode() []byte {
	b := []byte{formatVersion}
	previous := Tick{Time: time.UnixMilli(0)}
	for _, t := range l {
		b = binary.AppendVarint(b, t.Snapshot-previous.Snapshot)
		b = binary.AppendVarint(b, t.Time.UnixMilli()-previous.Time.UnixMilli())
		previous = t
	}
	return b
}

// Decode is the inverse of Encode. An empty value is an empty log.
func Decode(value []byte) (Log, error) {
	if len(value) == 0 {
		return nil, nil
	}
	if value[0] != formatVersion {
		return nil, fmt.Errorf("clock log has format version %d: expected %d", value[0], formatVersion)
	}
	var log Log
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
		log = append(log, Tick{Snapshot: sums[0], Time: time.UnixMilli(sums[1])})
	}
	return log, nil
}
