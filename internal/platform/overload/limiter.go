package overload

import (
	"context"
	"errors"
	"sync"
	"time"
)

// ErrStalled means that a request waited for Config.MaxWait, in which no request of any tenant was admitted.
var ErrStalled = errors.New("admitted work makes no progress")

// RefusalError means that a tenant asks for more than its fair share.
type RefusalError struct {
	// RetryAfter is the time after which the client should try again.
	RetryAfter time.Duration
}

func (*RefusalError) Error() string { return "tenant exceeds its fair share" }

// Limiter is a Controller for goroutines. It is safe for concurrent use.
type Limiter struct {
	createdAt  time.Time
	mutex      sync.Mutex
	controller *Controller
	// dequeued is signaled when a request stops waiting.
	dequeued sync.Cond
}

// NewLimiter returns a limiter with nothing in flight.
func NewLimiter(config Config) *Limiter {
	l := &Limiter{createdAt: time.Now()}
	l.dequeued.L = &l.mutex
	l.controller = NewController(config, func(r *Request) {
		close(r.decided)
		l.dequeued.Broadcast()
	})
	return l
}

// CheckTenant returns the *RefusalError with which Acquire would refuse a request of tenant at once, or nil.
func (l *Limiter) CheckTenant(tenant string) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if retryAfter := l.controller.CheckTenant(tenant); retryAfter > 0 {
		return &RefusalError{retryAfter}
	}
	return nil
}

// Acquire blocks until r is admitted, after which the caller must call Release. It fails with a *RefusalError, with ErrStalled, or
// with the error of ctx.
func (l *Limiter) Acquire(ctx context.Context, r *Request) error {
	now := time.Since(l.createdAt)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch decision, retryAfter := l.controller.Submit(now, r); decision {
	case Granted:
		return nil
	case Refused:
		return &RefusalError{retryAfter}
	case Queued:
	}
	grantCount := l.controller.grantCount
	r.decided = make(chan struct{})
	l.mutex.Unlock()
	select {
	case <-r.decided:
	case <-ctx.Done():
	case <-time.After(l.controller.config.MaxWait):
	}
	l.mutex.Lock()
	if r.retryAfter > 0 {
		return &RefusalError{r.retryAfter}
	}
	if !l.controller.Withdraw(r) {
		return nil
	}
	l.dequeued.Broadcast()
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case l.controller.grantCount == grantCount:
		return ErrStalled
	}
	return &RefusalError{time.Second}
}

// MarkPreemptible is Controller.MarkPreemptible. The caller must then call Yield about every millisecond.
func (l *Limiter) MarkPreemptible(r *Request) {
	now := time.Since(l.createdAt)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.controller.MarkPreemptible(now, r)
}

// Yield blocks while r is preempted, until its calls have blocked for half of Config.MaxWait in total. So r ends in any overload,
// and frees what it holds for the requests that wait for that.
func (l *Limiter) Yield(r *Request) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for r.preemptedTime < l.controller.config.MaxWait/2 && l.controller.IsPreempted(r) {
		preemptedAt := time.Now()
		l.dequeued.Wait()
		r.preemptedTime += time.Since(preemptedAt)
	}
}

// ReleaseSlot is Controller.ReleaseSlot.
func (l *Limiter) ReleaseSlot(r *Request) {
	now := time.Since(l.createdAt)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.controller.ReleaseSlot(now, r)
}

// Release is Controller.Release.
func (l *Limiter) Release(r *Request, actualCost float64) {
	now := time.Since(l.createdAt)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.controller.Release(now, r, actualCost)
}

// ObserveLatency is Controller.ObserveLatency.
func (l *Limiter) ObserveLatency(latency time.Duration) {
	now := time.Since(l.createdAt)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.controller.ObserveLatency(now, latency)
}

// SetLimit is Controller.SetLimit.
func (l *Limiter) SetLimit(limit float64) {
	now := time.Since(l.createdAt)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.controller.SetLimit(now, limit)
}

// GetHeldCost returns what a request of cost counts toward the limit.
func (l *Limiter) GetHeldCost(cost float64) float64 { return l.controller.config.computeHeldCost(cost) }

// GetState is Controller.GetState.
func (l *Limiter) GetState() State {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.controller.GetState()
}

// GetBacklog is Controller.GetBacklog.
func (l *Limiter) GetBacklog(tenant string) (waitingCount int, fairShare float64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.controller.GetBacklog(tenant)
}
