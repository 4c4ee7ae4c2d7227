package alerting

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/tenant"
)

// watermark tracks how far one tenant's ingest has come. All of the tenant's rules share its probes. It is safe for concurrent use.
type watermark struct {
	probes singleflight.Group

	mutex sync.Mutex // Guards the fields below.
	// snapshot has every event that was acknowledged before time, which is monotonic.
	time     time.Time
	snapshot int64
}

// waitUntil returns a snapshot with every event that was acknowledged before instant, which is from time.Now and not in the future.
// It calls probe, unless another call does, until that fails.
func (w *watermark) waitUntil(ctx context.Context, instant time.Time, probe func() error) (snapshot int64, err error) {
	for {
		w.mutex.Lock()
		isPassed, snapshot := !w.time.Before(instant), w.snapshot
		w.mutex.Unlock()
		if isPassed {
			return snapshot, nil
		} else if err != nil {
			return 0, err
		}
		select {
		case outcome := <-w.probes.DoChan("", func() (any, error) { return nil, probe() }):
			err = outcome.Err
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
}

// advance waits for the events that are acknowledged by now. If that fails, as it does while the lag exceeds the timeout of the wait,
// it advances by the lag.
func (w *watermark) advance(ctx context.Context, query QueryFunc, owner *tenant.Tenant) error {
	sendProbe := func(waitsForIngest bool) error {
		start := time.Now()
		response, err := query(ctx, &queryclient.Request{
			Tenant: *owner, Query: plan.Request{SQL: "SELECT 'alerts: wait for ingest'"}, WaitForIngest: waitsForIngest,
			IsProbe: true,
		})
		if err != nil {
			return err
		} else if response.Lag == nil {
			return errUnknownLag
		}
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if passed := start.Add(-*response.Lag); passed.After(w.time) {
			w.time, w.snapshot = passed, response.Snapshot
		}
		return nil
	}
	err := sendProbe(true)
	if err != nil {
		_ = sendProbe(false)
	}
	return err
}

// checkNotRestored returns an error, and forgets the watermark, if a restore may have removed events of the snapshot passed from current.
func (w *watermark) checkNotRestored(passed, current int64) error {
	if !clusterview.IsRestoredBetween(passed, current) {
		return nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.time = time.Time{}
	return errUnknownLag
}
