package coordinator

import (
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
)

// querySlots limits the running queries of one tenant.
//
// Invariant: a query waits only while runningCount >= concurrency, and queries start in order of arrival.
type querySlots struct {
	mutex        sync.Mutex // guards the fields below
	concurrency  int
	runningCount int
	waiting      list.List // of chan struct{}, which is closed when the query may start
}

func (s *querySlots) isIdle() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.runningCount == 0
}

// admit waits until the query may start. After a nil result the caller must call finish.
func (s *querySlots) admit(ctx context.Context, concurrency, maxWaitingCount int) error {
	s.mutex.Lock()
	s.concurrency = concurrency
	s.startWaitingLocked()
	if s.runningCount < concurrency || failpoint.IsSet("disable/admission") {
		s.runningCount++
		s.mutex.Unlock()
		return nil
	}
	if waitingCount := s.waiting.Len(); waitingCount >= maxWaitingCount {
		s.mutex.Unlock()
		return apierror.New(apierror.Throttled, CodeConcurrencyLimit,
			"the tenant has %d queries running (query_concurrency) and %d waiting", concurrency, waitingCount)
	}
	admitted := make(chan struct{})
	element := s.waiting.PushBack(admitted)
	s.mutex.Unlock()

	var err error
	select {
	case <-admitted:
		return nil
	case <-ctx.Done():
		err = ctx.Err()
	case <-time.After(maxQueueTime):
		err = apierror.New(apierror.Throttled, CodeConcurrencyLimit,
			"the query waited %v behind the tenant's %d running queries (query_concurrency)", maxQueueTime, concurrency)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	select {
	case <-admitted:
		s.runningCount--
		s.startWaitingLocked()
	default:
		s.waiting.Remove(element)
	}
	return err
}

func (s *querySlots) finish() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.runningCount--
	s.startWaitingLocked()
}

// lendSlot frees the caller's slot while it only waits. reacquire does not wait, so it can exceed the concurrency for a moment.
func (s *querySlots) lendSlot() (reacquire func()) {
	s.finish()
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.runningCount++
	}
}

func (s *querySlots) startWaitingLocked() {
	for s.runningCount < s.concurrency && s.waiting.Len() > 0 {
		if admitted, ok := s.waiting.Remove(s.waiting.Front()).(chan struct{}); ok {
			close(admitted)
		}
		s.runningCount++
	}
}
