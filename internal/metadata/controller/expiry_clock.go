package controller

import (
	"context"
	"fmt"
	"time"
)

const (
	// expiryTimeRecordName holds the expiry time as RFC 3339 text.
	expiryTimeRecordName = "expiry-time"
	// expiryAllowance is how far the expiry time may step ahead at the start of a term, or in one jump of the clocks.
	expiryAllowance = time.Minute
	// expirySaveInterval is less than expiryAllowance, so that a quick failover does not delay expiry.
	expirySaveInterval = expiryAllowance / 2
	// expiryCatchUpRatio is the elapsed time in which an expiry time that lags gains one unit on the median clock.
	expiryCatchUpRatio = 64
)

// expiryClock yields the expiry time, from which retention is subtracted.
//
// Invariant: the expiry time is never after the median clock. Within a term it is also never after the stored expiry
// time, plus expiryAllowance, plus 65/64 of the elapsed monotonic time. A forward jump of every wall clock cannot be
// distinguished from downtime, so both are absorbed at that rate.
type expiryClock struct {
	store Store
	// readUptime reads a monotonic clock.
	readUptime func() time.Duration
	// limit is the upper bound of the expiry time at limitUptime. It is zero before the term's first reading.
	limit       time.Time
	limitUptime time.Duration
	saved       time.Time
}

// advance returns the expiry time for now, a reading of the median clock.
func (c *expiryClock) advance(ctx context.Context, now time.Time) (time.Time, error) {
	now = now.Round(0) // Comparisons must use the wall-clock reading.
	if c.limit.IsZero() {
		if err := c.loadLimit(ctx, now); err != nil {
			return time.Time{}, err
		}
	}
	uptime := c.readUptime()
	elapsed := uptime - c.limitUptime
	headroom := max(now.Add(expiryAllowance).Sub(c.limit), 0)
	c.limit, c.limitUptime = c.limit.Add(min(elapsed+elapsed/expiryCatchUpRatio, headroom)), uptime
	expiryTime := now
	if expiryTime.After(c.limit) {
		expiryTime = c.limit
	}
	if expiryTime.Sub(c.saved) < expirySaveInterval {
		return expiryTime, nil
	}
	return expiryTime, c.saveTime(ctx, expiryTime)
}

// loadLimit starts from the stored expiry time, or from now in a new cluster.
func (c *expiryClock) loadLimit(ctx context.Context, now time.Time) error {
	record, err := c.store.GetRecord(ctx, expiryTimeRecordName)
	if err != nil {
		return err
	}
	start := now
	if len(record.Value) > 0 {
		if err := start.UnmarshalText(record.Value); err != nil {
			return fmt.Errorf("decode record %s: %w", expiryTimeRecordName, err)
		}
		c.saved = start
	}
	c.limit, c.limitUptime = start.Add(expiryAllowance), c.readUptime()
	return nil
}

func (c *expiryClock) saveTime(ctx context.Context, expiryTime time.Time) error {
	record, err := c.store.GetRecord(ctx, expiryTimeRecordName)
	if err != nil {
		return err
	}
	record.Value = []byte(expiryTime.UTC().Format(time.RFC3339Nano))
	if _, err := c.store.SwapRecord(ctx, record); err != nil {
		return err
	}
	c.saved = expiryTime
	return nil
}
