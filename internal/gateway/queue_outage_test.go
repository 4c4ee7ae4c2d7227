package gateway

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/queue"
)

// unreachableQueue fails the status of every partition while isDown is set.
type unreachableQueue struct {
	queue.Client
	isDown atomic.Bool
}

func (q *unreachableQueue) Status(ctx context.Context, partition uint32) (queue.Status, error) {
	if q.isDown.Load() {
		return queue.Status{}, errors.New("no queue node answers")
	}
	return q.Client.Status(ctx, partition)
}

func TestGatewayIsUnreadyOnlyIfAnotherCanIngest(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	queues := []*unreachableQueue{{Client: c.records}, {Client: c.records}}
	for _, c.queue = range []queue.Client{queues[0], queues[1]} {
		c.startGateways(1)
	}
	waitForStatuses := func(first, second int) {
		c.waitUntil(func() bool {
			return c.gateways[0].send(t, http.MethodGet, "/readyz", "", nil).status == first && c.gateways[1].send(t, http.MethodGet, "/readyz", "", nil).status == second
		})
	}
	waitForStatuses(http.StatusOK, http.StatusOK)
	queues[0].isDown.Store(true)
	waitForStatuses(http.StatusServiceUnavailable, http.StatusOK)
	queues[1].isDown.Store(true)
	waitForStatuses(http.StatusOK, http.StatusOK)
	require.ErrorContains(t, c.gateways[0].checkNodeReady(t.Context()), "ingest is not ready")
}
