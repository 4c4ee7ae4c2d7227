package objstore

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"
)

var errUnresponsive = errors.New("the endpoint does not answer")

// maxStalledObjectCount is the number of objects with stalled reads at which the endpoint is at fault, not each object.
const maxStalledObjectCount = 8

// maxStalledAloneCount bounds the time spent on a failed disk that still answers some reads from its cache.
const maxStalledAloneCount = 256

// circuitBreaker opens, permanently, once the attempts on an endpoint have only timed out or failed to connect for baseAttemptTimeout.
// It also opens once reads of maxStalledObjectCount objects have stalled, one of them twice in sequence, and none has succeeded between.
// An object does not count if a read has succeeded while its own hung: concurrent reads of intact objects end long before any stall.
type circuitBreaker struct {
	reportOpen func()
	mutex      sync.Mutex // guards the fields below
	// firstTimeout is zero unless the last attempt that ended has timed out or failed to connect.
	firstTimeout time.Time
	// stallTimes has the time of the first stalled read of each object since the last successful read.
	stallTimes map[string]time.Time
	// lastReadTime is the end of the last successful read. isStalledAlone is the set of the objects whose read hung during one.
	lastReadTime   time.Time
	isStalledAlone map[string]bool
	// err is nil while the breaker is closed.
	err error
}

// EnableCircuitBreakers makes a command wait for an unresponsive endpoint once, instead of in each operation: later requests to
// it fail immediately. reportOpen is called once for each such location. A node must not use it, since the endpoint is not tried again.
// REQUIRES: no operation has started.
func (s *Store) EnableCircuitBreakers(reportOpen func(location string)) {
	for _, e := range s.endpoints {
		e.breaker = &circuitBreaker{stallTimes: map[string]time.Time{}, isStalledAlone: map[string]bool{}, reportOpen: func() { reportOpen(e.Location) }}
	}
}

// runAttempt is [transfer.run], unless the endpoint's circuit breaker is open or its link is down.
func (e *endpoint) runAttempt(ctx context.Context, progress *transfer, size int64, attempt func(context.Context) error) error {
	if e.breaker == nil {
		return e.link.runAttempt(ctx, func(ctx context.Context) error { return progress.run(ctx, size, attempt) })
	}
	if err := e.breaker.checkClosed(); err != nil {
		return err
	}
	startTime := time.Now()
	err := progress.run(ctx, size, attempt)
	if ctx.Err() == nil {
		e.breaker.recordResult(startTime, err)
		if progress.readObject != "" {
			e.breaker.recordRead(progress.readObject, startTime, err)
		}
		if size > 0 && errors.Is(err, errStalled) {
			go e.probeListing(context.WithoutCancel(ctx))
		}
	}
	return err
}

// probeListing keeps the breaker closed if only the transfers of one object hang, as on a bad sector.
func (e *endpoint) probeListing(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, baseAttemptTimeout)
	defer cancel()
	if _, _, err := e.Backend.List(ctx, ProbePrefix, ""); err == nil {
		e.breaker.recordResult(time.Now(), nil)
	}
}

func (b *circuitBreaker) checkClosed() error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.err
}

func (b *circuitBreaker) recordResult(startTime time.Time, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	networkError, isNetworkError := errors.AsType[net.Error](err)
	switch isTimeout := isNetworkError && networkError.Timeout(); {
	case !isTimeout && !isDialError(err):
		b.firstTimeout = time.Time{}
	case b.firstTimeout.IsZero():
		b.firstTimeout = time.Now()
	case !startTime.Before(b.firstTimeout) && time.Since(b.firstTimeout) >= baseAttemptTimeout:
		b.openLocked(err)
	}
}

func isDialError(err error) bool {
	operationError, isOperationError := errors.AsType[*net.OpError](err)
	return isOperationError && operationError.Op == "dial"
}

func (b *circuitBreaker) recordRead(name string, startTime time.Time, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch stallTime, hasStalled := b.stallTimes[name]; {
	case err == nil:
		clear(b.stallTimes)
		b.lastReadTime = time.Now()
	case !errors.Is(err, errStalled), b.isStalledAlone[name]:
	case b.lastReadTime.After(startTime) && len(b.isStalledAlone) < maxStalledAloneCount:
		b.isStalledAlone[name] = true
	case !hasStalled:
		b.stallTimes[name] = time.Now()
	case len(b.stallTimes) >= maxStalledObjectCount && !startTime.Before(stallTime):
		b.openLocked(err)
	}
}

func (b *circuitBreaker) openLocked(err error) {
	if b.err == nil {
		b.err = fmt.Errorf("%w: an earlier request failed with: %w", errUnresponsive, err)
		b.reportOpen()
	}
}
