package client

import (
	"context"
	"fmt"

	"golang.org/x/sync/semaphore"

	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/wire"
)

const (
	// tenantWindowBytes bounds a tenant's unanswered appends on a connection, and so the bytes that
	// it can put ahead of another tenant's append in sockets and WALs.
	tenantWindowBytes = 1 << 20
	// fragmentWindowBytes bounds the unanswered fragments of all tenants together, which also count against their tenants' windows.
	// So small appends wait for no more bytes of large records when many tenants send them.
	fragmentWindowBytes = 1 << 20
)

// windowCredit is the room that a request holds in the windows until it is answered.
type windowCredit struct {
	window                     *tenantWindow // nil if the request holds none
	tenantBytes, fragmentBytes int64
}

type tenantWindow struct {
	*semaphore.Weighted
	tenant    uint64
	userCount int
}

// sendInWindow is sendRequest after a wait for room in the windows.
func (c *connection) sendInWindow(ctx context.Context, request *wire.Request) (<-chan wire.Reply, error) {
	c.mutex.Lock()
	window := c.windows[request.Tenant]
	if window == nil {
		window = &tenantWindow{Weighted: semaphore.NewWeighted(tenantWindowBytes), tenant: request.Tenant}
		c.windows[request.Tenant] = window
	}
	window.userCount++
	c.mutex.Unlock()
	credit := windowCredit{window: window}
	if err := c.acquireCredit(ctx, request, &credit); err != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.releaseCreditLocked(credit)
		return nil, fmt.Errorf("%w: %w", queue.ErrOverloaded, err)
	}
	return c.sendRequest(request, credit)
}

// acquireCredit records in credit what it has acquired, also after an error.
func (c *connection) acquireCredit(ctx context.Context, request *wire.Request, credit *windowCredit) error {
	size := int64(len(request.Payload))
	if err := credit.window.Acquire(ctx, size); err != nil {
		return err
	}
	credit.tenantBytes = size
	if request.Operation == wire.OperationFragment {
		if err := c.fragmentWindow.Acquire(ctx, size); err != nil {
			return err
		}
		credit.fragmentBytes = size
	}
	return nil
}

func (c *connection) releaseCreditLocked(credit windowCredit) {
	if window := credit.window; window != nil {
		c.fragmentWindow.Release(credit.fragmentBytes)
		window.Release(credit.tenantBytes)
		if window.userCount--; window.userCount == 0 {
			delete(c.windows, window.tenant)
		}
	}
}
