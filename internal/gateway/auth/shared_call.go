package auth

import (
	"context"
	"sync"
	"time"
)

// SharedCall bounds the work that requests without a valid credential can cause: concurrent callers share one run of a
// function, and runs start at least MinInterval apart.
//
// Invariant: a caller gets a nil error only from a run that started after its call.
type SharedCall struct {
	Run         func() error
	MinInterval time.Duration
	// FailureLifetime is how long a run's error is returned to new callers at once.
	FailureLifetime time.Duration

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

// Call returns the result of the next run.
func (c *SharedCall) Call(ctx context.Context) error {
	c.mutex.Lock()
	if err := c.lastErr; err != nil && time.Since(c.failedAt) < c.FailureLifetime {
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

func (c *SharedCall) startRun(run *sharedRun) {
	defer close(run.done)
	c.runMutex.Lock()
	defer c.runMutex.Unlock()
	time.Sleep(c.MinInterval - time.Since(c.startedAt))
	c.startedAt = time.Now()
	c.mutex.Lock()
	c.next = nil
	c.mutex.Unlock()

	run.err = c.Run()

	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastErr, c.failedAt = run.err, time.Now()
}
