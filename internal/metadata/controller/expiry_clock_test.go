package controller

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clocklog"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
)

// singleRecordStore implements the record methods of Store for one record.
type singleRecordStore struct {
	Store
	record metastore.Record
}

func (s *singleRecordStore) GetRecord(context.Context, string) (metastore.Record, error) {
	return s.record, nil
}

func (s *singleRecordStore) SwapRecord(_ context.Context, record metastore.Record) (metastore.Record, error) {
	s.record = record
	return record, nil
}

func TestExpiryTimeIsBoundedByMonotonicClock(t *testing.T) {
	const jump = 2200 * time.Hour
	start, store, uptime := time.Date(2027, 1, 15, 8, 0, 0, 0, time.UTC), &singleRecordStore{}, time.Duration(0)
	startTerm := func() *expiryClock {
		return &expiryClock{store: store, readUptime: func() time.Duration { return uptime }}
	}
	current := startTerm()
	// measureError returns the expiry time minus the true time, after elapsed and with the clocks ahead by skew.
	measureError := func(elapsed, skew time.Duration) time.Duration {
		uptime += elapsed
		expiryTime, err := current.advance(t.Context(), start.Add(uptime+skew))
		require.NoError(t, err)
		return expiryTime.Sub(start.Add(uptime))
	}
	require.Zero(t, measureError(0, 0))
	require.Equal(t, "2027-01-15T08:00:00Z", string(store.record.Value))
	require.Zero(t, measureError(1000*time.Hour, 0))
	require.Equal(t, expiryAllowance, measureError(0, jump), "uptime before the jump adds no allowance")
	require.Equal(t, expiryAllowance+time.Minute, measureError(64*time.Minute, jump))
	current = startTerm()
	require.Equal(t, 2*expiryAllowance+time.Minute, measureError(0, jump), "a new term does not adopt the jump")
	require.Equal(t, -jump, measureError(0, -jump))
	require.Zero(t, measureError(time.Hour, 0))

	current = startTerm()
	require.Equal(t, expiryAllowance-time.Hour, measureError(time.Hour, 0), "downtime delays expiry")
	require.Zero(t, measureError(64*time.Hour, 0))
}

func TestExpiryPolicyIgnoresMedianClockAheadOfExpiryTime(t *testing.T) {
	start := time.UnixMilli(1_800_000_000_000)
	reading := clusterTime{Log: clocklog.Log{{Snapshot: 1, Time: start}}, now: start.AddDate(1, 0, 0), expiryTime: start.Add(time.Hour)}
	require.Zero(t, reading.findRevisionOlderThan(2*time.Hour))
	require.EqualValues(t, 1, reading.findRevisionOlderThan(time.Hour))
}
