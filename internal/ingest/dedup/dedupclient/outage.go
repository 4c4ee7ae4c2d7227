package dedupclient

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/queue"
)

const (
	// minOutageDuration exceeds the duration of an election.
	minOutageDuration = 4 * time.Second
	// outageCheckTimeout limits each further check of a partition that has an outage.
	outageCheckTimeout = 200 * time.Millisecond
)

// OutageTracker records since when the checks of each data partition have failed. It is safe for concurrent use.
type OutageTracker struct {
	// outages maps a partition ID to its outage.
	outages sync.Map
}

// outage ends at the partition's next answer or commit.
type outage struct {
	startTime time.Time
	committed clusterview.Position
}

// runCheck returns the error of check, or true if the partition of r has been unavailable for minOutageDuration. t can be nil.
func (t *OutageTracker) runCheck(ctx context.Context, r metastore.ClaimedRange, check func(context.Context) error) (hasOutage bool, err error) {
	if t == nil {
		return false, check(ctx)
	}
	value, _ := t.outages.Load(r.Partition)
	current, exists := value.(outage)
	if !exists || current.committed != r.Committed {
		current = outage{startTime: time.Now(), committed: r.Committed}
	}
	if time.Since(current.startTime) >= minOutageDuration {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, outageCheckTimeout)
		defer cancel()
	}
	err = check(ctx)
	isUnavailable := errors.Is(err, queue.ErrUnavailable) || errors.Is(err, context.DeadlineExceeded)
	if !isUnavailable || errors.Is(err, queue.ErrDiverged) {
		t.outages.Delete(r.Partition)
		return false, err
	}
	t.outages.Store(r.Partition, current)
	if time.Since(current.startTime) < minOutageDuration {
		return false, err
	}
	return true, nil
}
