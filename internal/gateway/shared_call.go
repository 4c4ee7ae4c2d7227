package gateway

import (
	"context"
	"sync"
	"time"
)

// sharedCall bounds the work that requests without a valid credential can cause: concurrent callers share one run of a
// function, and runs start at least minInterval apart.
//
// Invariant: a caller gets a nil error only from a run that started after its call.
type sharedCall struct {
	run         func() error
	minInterval time.Duration
	// failureLifetime is how long a run's error is returned to new callers at once.
	failureLifetime time.Duration

	// runMutex serializes the runs and guards startedAt.
	runMutex  sync.Mutex
	startedAt time.Time

	mutex    sync.Mutex
	next     *sharedRun // Has callers and has not started.
	lastErr  error
	failedAt time.Time
}

type sharedRun struct {
	done chan struct{}
	err  error
}

func (c *sharedCall) call(ctx context.Context) error {
	c.mutex.Lock()
	if err := c.lastErr; err != nil && time.Since(c.failedAt) < c.failureLifetime {
		c.mutex.Unlock()
		return err
	}
	if c.next == nil {
		c.next = &sharedRun{done: make(chan struct{})}
		go c.startRun(c.next)
	}
	run := c.next
	c.mutex.Unlock()
	select {
	case <-run.done:
		return run.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (c *sharedCall) startRun(run *sharedRun) {
	defer close(run.done)
	c.runMutex.Lock()
	defer c.runMutex.Unlock()
	time.Sleep(c.minInterval - time.Since(c.startedAt))
	c.startedAt = time.Now()
	c.mutex.Lock()
	c.next = nil
	c.mutex.Unlock()

	run.err = c.run()

	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastErr, c.failedAt = run.err, time.Now()
}
