package objstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"
)

const (
	// baseAttemptTimeout is the timeout of an attempt that transfers no data.
	baseAttemptTimeout = 10 * time.Second
	// minBytesPerSecond extends the timeout by the time in which the endpoint drains its buffers and syncs the object.
	minBytesPerSecond = 4 << 20
	// progressSize is the number of transferred bytes that restarts the timeout.
	progressSize = 256 << 10
)

var errStalled = errors.New("the request made no progress")

// transfer measures the progress of one attempt.
//
// Invariant: an attempt times out only if it stalls. A minimum throughput would fail every transfer on a slow or shared link.
type transfer struct {
	// readObject names the object, if the attempt is a read. Only the attempt's goroutine uses it.
	readObject string
	byteCount  atomic.Int64
	timeout    time.Duration
	timer      *time.Timer
}

// run calls attempt, which moves size bytes through t, and cancels it if it stalls.
func (t *transfer) run(ctx context.Context, size int64, attempt func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	t.timeout = baseAttemptTimeout + time.Duration(float64(size)/minBytesPerSecond*float64(time.Second))
	t.timer = time.AfterFunc(t.timeout, func() { cancel(errStalled) })
	defer t.timer.Stop()
	err := attempt(ctx)
	if err != nil && errors.Is(context.Cause(ctx), errStalled) {
		return fmt.Errorf("%w for %v: %w", errStalled, t.timeout.Round(time.Second), context.DeadlineExceeded)
	}
	return err
}

func (t *transfer) addBytes(count int) {
	if total := t.byteCount.Add(int64(count)); total/progressSize != (total-int64(count))/progressSize {
		t.timer.Reset(t.timeout)
	}
}

// uploadBody counts the bytes that a request has read as progress.
type uploadBody struct {
	source   io.ReaderAt
	progress *transfer
}

func (b uploadBody) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := b.source.ReadAt(buffer, offset)
	b.progress.addBytes(count)
	return count, err
}

// downloadBody counts the bytes of a reply as progress.
type downloadBody struct {
	source   io.Reader
	progress *transfer
}

func (b downloadBody) Read(buffer []byte) (int, error) {
	count, err := b.source.Read(buffer)
	b.progress.addBytes(count)
	return count, err
}
