package coordinator

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/query/worker"
)

const (
	// maxMemoryRetries is the number of times that a query starts again after it found a worker's memory full.
	maxMemoryRetries = 3
	// minMemoryBackoff is about the time that a preempted query takes to release its memory.
	minMemoryBackoff = 50 * time.Millisecond
)

// memoryRetries delays the attempts of a query for which a worker had no memory. The query keeps its age, which a client's retry
// would not, and holds only its plan while it waits.
type memoryRetries struct {
	count int
	// lastErr is the error of the last attempt that was repeated.
	lastErr error
}

// waitForRetry reports whether to repeat an attempt that failed with err after attemptDuration. It waits at least as long again, so
// that the queries that took the memory end before this one can take it back from them.
func (r *memoryRetries) waitForRetry(ctx context.Context, err error, attemptDuration time.Duration, progress *queryProgress) bool {
	if !apierror.HasCode(err, worker.CodeMemoryExhausted) || r.count == maxMemoryRetries {
		return false
	}
	backoff := max(attemptDuration, minMemoryBackoff<<r.count)
	backoff += rand.N(backoff)
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && time.Until(deadline) < backoff+attemptDuration {
		return false
	}
	r.count, r.lastErr = r.count+1, err
	return progress.measureWait(queued, func() error {
		retry.Sleep(ctx, backoff)
		return ctx.Err()
	}) == nil
}
