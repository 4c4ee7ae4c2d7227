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
// Invariant: a query waits only while runningCount >= concurrency, and queries start in order of arrival. Those of alert rules go first,
// and have one more slot, so that they never wait for other queries. Their gateway sends up to half of concurrency at once.
type querySlots struct {
	mutex        sync.Mutex // guards the fields below
	concurrency  int
	runningCount int
	// waiting and waitingAlerts hold a chan struct{} for each query, which is closed when it may start.
	waiting, waitingAlerts list.List
}

func (s *querySlots) isIdle() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.runningCount == 0
}

// admit waits until the query may start. After a nil result the caller must call finish.
func (s *querySlots) admit(ctx context.Context, concurrency, maxWaitingCount int) error {
	return s.admitToQueue(ctx, &s.waiting, concurrency, maxWaitingCount)
}

// admitAlert is admit for a query of an alert rule.
func (s *querySlots) admitAlert(ctx context.Context, concurrency, maxWaitingCount int) error {
	return s.admitToQueue(ctx, &s.waitingAlerts, concurrency, maxWaitingCount)
}

func (s *querySlots) hasSlotLocked(queue *list.List) bool {
	return s.runningCount < s.concurrency || s.runningCount == s.concurrency && queue == &s.waitingAlerts
}

func (s *querySlots) admitToQueue(ctx context.Context, queue *list.List, concurrency, maxWaitingCount int) error {
	s.mutex.Lock()
	s.concurrency = concurrency
	s.startWaitingLocked()
	if s.hasSlotLocked(queue) || failpoint.IsSet("disable/admission") {
		s.runningCount++
		s.mutex.Unlock()
		return nil
	}
	if waitingCount := queue.Len(); waitingCount >= maxWaitingCount {
		s.mutex.Unlock()
		return apierror.New(apierror.Throttled, CodeConcurrencyLimit,
			"the tenant has %d queries running (query_concurrency) and %d waiting", concurrency, waitingCount)
	}
	admitted := make(chan struct{})
	element := queue.PushBack(admitted)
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
		queue.Remove(element)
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
	for _, queue := range []*list.List{&s.waitingAlerts, &s.waiting} {
		for s.hasSlotLocked(queue) && queue.Len() > 0 {
			if admitted, ok := queue.Remove(queue.Front()).(chan struct{}); ok {
				close(admitted)
			}
			s.runningCount++
		}
	}
}
