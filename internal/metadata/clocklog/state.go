package clocklog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/release"
)

const (
	// TimeRecordName holds the cluster time as RFC 3339 text. Earlier releases subtract retention from it too.
	TimeRecordName = "expiry-time"
	logRecordName  = "clock-log-2"
	// wallTimeLogRecordName is the log of the releases of cluster versions 1 and 2.
	wallTimeLogRecordName = "clock-log"
	// ownTimeRecordName has the last value that this release saved in TimeRecordName. It is empty from cluster version 3 on.
	ownTimeRecordName = "expiry-time-2"
)

// RecordReader is the part of [metastore.RecordStore] that [ReadState] uses.
type RecordReader interface {
	GetRecord(ctx context.Context, name string) (metastore.StateRecord, error)
}

// RecordWriter is the part of [metastore.Leadership] that [State.Save] uses.
type RecordWriter interface {
	SwapRecord(ctx context.Context, record metastore.StateRecord) (metastore.StateRecord, error)
}

// State is the stored state of the clock.
type State struct {
	// ClusterTime is zero until a controller has saved one.
	ClusterTime time.Time

	log, wallTimeLog Log
	// untrustedAdvance is how far controllers of earlier releases have advanced ClusterTime since log was saved.
	untrustedAdvance time.Duration

	timeRecord, ownTimeRecord, logRecord, wallTimeLogRecord metastore.StateRecord
}

// ReadState reads the logs before the time, which is saved first. So it covers their ticks.
func ReadState(ctx context.Context, reader RecordReader) (r State, err error) {
	if r.logRecord, err = reader.GetRecord(ctx, logRecordName); err != nil {
		return r, err
	}
	if r.wallTimeLogRecord, err = reader.GetRecord(ctx, wallTimeLogRecordName); err != nil {
		return r, err
	}
	if r.timeRecord, err = reader.GetRecord(ctx, TimeRecordName); err != nil {
		return r, err
	}
	if r.ownTimeRecord, err = reader.GetRecord(ctx, ownTimeRecordName); err != nil {
		return r, err
	}
	var logErr, wallTimeLogErr error
	r.log, logErr = decodeLog(r.logRecord.Value, formatVersion)
	r.wallTimeLog, wallTimeLogErr = decodeLog(r.wallTimeLogRecord.Value, wallTimeVersion)
	if r.ClusterTime, err = DecodeTime(r.timeRecord); r.ClusterTime.IsZero() && len(r.wallTimeLog) > 0 {
		r.ClusterTime = r.wallTimeLog[len(r.wallTimeLog)-1].WallTime // Earlier releases saved their first tick before the time.
	}
	ownTime, ownTimeErr := DecodeTime(r.ownTimeRecord)
	if !ownTime.IsZero() {
		r.untrustedAdvance = r.ClusterTime.Sub(ownTime)
	}
	return r, errors.Join(logErr, wallTimeLogErr, ownTimeErr, err)
}

// DecodeTime returns the value of a record such as TimeRecordName, or zero if it is empty.
func DecodeTime(record metastore.StateRecord) (clusterTime time.Time, err error) {
	if len(record.Value) > 0 {
		if err := clusterTime.UnmarshalText(record.Value); err != nil {
			return clusterTime, fmt.Errorf("decode record %s: %w", record.Name, err)
		}
	}
	return clusterTime, nil
}

// BuildLog returns the log at the cluster time now. It includes the ticks that controllers of earlier releases have added, with the ages
// that they had there: their wall times are subtracted from the time record.
func (r State) BuildLog(now time.Time) Log {
	log, wallClockLag := r.discountUntrustedAdvance(now), time.Duration(0)
	if len(log) > 0 {
		wallClockLag = max(-log[len(log)-1].getOffset(), 0)
	}
	for _, tick := range r.wallTimeLog {
		if tick.Snapshot > log.GetLastSnapshot() {
			tick.ClusterTime = selectEarlier(tick.WallTime.Add(wallClockLag), roundUp(now))
			if len(log) > 0 {
				tick.ClusterTime = selectLater(tick.ClusterTime, log[len(log)-1].ClusterTime)
			}
			log = append(log, tick)
		}
	}
	return log
}

// discountUntrustedAdvance returns a copy of r.log. An earlier release lets the time record catch up with the wall clock, so its advance
// counts toward the age of a tick only as far as the tick's wall time confirms it.
func (r State) discountUntrustedAdvance(now time.Time) Log {
	log := slices.Clone(r.log)
	var previous time.Time
	for index, tick := range log {
		discounted := selectEarlier(tick.WallTime, roundUp(selectEarlier(tick.ClusterTime.Add(r.untrustedAdvance), now)))
		previous = selectLater(previous, selectLater(tick.ClusterTime, discounted))
		log[index].ClusterTime = previous
	}
	return log
}

// Save stores the cluster time now, and then log if it has changed. It fails if a record has changed since r was read.
func (r State) Save(ctx context.Context, writer RecordWriter, now time.Time, log Log, clusterVersion int) error {
	saveValue := func(record metastore.StateRecord, value []byte) (err error) {
		if !bytes.Equal(record.Value, value) {
			record.Value = value
			_, err = writer.SwapRecord(ctx, record)
		}
		return err
	}
	encodedTime := []byte(now.UTC().Format(time.RFC3339Nano))
	if err := saveValue(r.timeRecord, encodedTime); err != nil {
		return err
	}
	if err := saveValue(r.logRecord, log.encode(formatVersion)); err != nil {
		return err
	}
	if clusterVersion >= release.ClusterVersion3 {
		return saveValue(r.ownTimeRecord, nil)
	}
	if err := saveValue(r.wallTimeLogRecord, log.encode(wallTimeVersion)); err != nil {
		return err
	}
	return saveValue(r.ownTimeRecord, encodedTime)
}
