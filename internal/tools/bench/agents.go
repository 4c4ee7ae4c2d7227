package bench

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvane/zorvane/internal/platform/fairqueue"
)

// AgentModel is how a tenant's clients behave when the cluster takes less than they offer. Both obey Retry-After. A request that
// they drop is recorded as refused, with the time for which it has waited.
type AgentModel string

const (
	// BlockingAgents have enough senders for the tenant's rate at senderLatency. A request keeps its sender through its retries,
	// and is dropped if it gets none in maxSenderWait.
	BlockingAgents AgentModel = "blocking"
	// UnboundedAgents send every request on time, on as many connections as that takes, so nothing slows them. A throttled request
	// is dropped if one second of the tenant's traffic is already being retried, and one without a reply if that much is unfinished.
	UnboundedAgents AgentModel = "unbounded"
)

const (
	senderLatency = 500 * time.Millisecond
	maxSenderWait = 2 * time.Second
	// minAgentRequests is the least number of a tenant's senders, and of its requests that can be retried at once.
	minAgentRequests = 16
)

// agentState is the state of one tenant's clients. It is safe for concurrent use.
type agentState struct {
	// retryingCount counts the unfinished requests that have got a 429, and pendingCount all unfinished ones.
	retryingCount, pendingCount atomic.Int64

	mutex       sync.Mutex // guards the fields below
	senders     *fairqueue.Scheduler
	senderCount int
}

// addRetry counts a request that got its first 429, and reports whether it may be retried.
func (a *agentState) addRetry(model AgentModel, requestRate float64) bool {
	return a.retryingCount.Add(1) <= max(int64(requestRate), minAgentRequests) || model != UnboundedAgents
}

// isBufferFull reports whether the tenant drops a request that got no reply.
func (a *agentState) isBufferFull(model AgentModel, requestRate float64) bool {
	return model == UnboundedAgents && a.pendingCount.Load() > max(int64(requestRate), minAgentRequests)
}

func (a *agentState) acquireSender(ctx context.Context, requestRate float64) (fairqueue.Slot, error) {
	a.mutex.Lock()
	if a.senders == nil {
		a.senders, a.senderCount = fairqueue.NewScheduler(1), 1
	}
	count := max(int(requestRate*senderLatency.Seconds()), minAgentRequests)
	a.senders.AddSlots(count - a.senderCount)
	a.senderCount = count
	a.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, maxSenderWait)
	defer cancel()
	return a.senders.NewJob("", 1).Acquire(ctx)
}
