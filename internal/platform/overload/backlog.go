package overload

import (
	"time"

	"github.com/zorvane/zorvane/internal/platform/fairqueue"
)

// backlog is the waiting requests of one tenant, in order of rank and then oldest first.
type backlog struct {
	requests []*Request
	// cost is that of requests, and excessCost that of all but the oldest.
	cost, excessCost float64
	// finishTime is the virtual time at which the newest request would end. It is -Inf if that is the only one.
	finishTime float64
	// heapIndex is the position in a backlogHeap while there are requests.
	heapIndex int
	// retryAfter is that of the tenant's last refusal.
	retryAfter time.Duration
	// preemptibleCount counts the tenant's requests in the stage preemptible.
	preemptibleCount int
	// recentCost is the cost of the tenant's submitted requests, decayed to submittedAt.
	recentCost  float64
	submittedAt time.Duration
}

type flow = fairqueue.Flow[backlog]

func (b *backlog) getNewest() *Request { return b.requests[len(b.requests)-1] }

// advanceRetryAfter returns the advice for a refusal. It spreads a tenant's retries over up to maxRetryAfter.
func (b *backlog) advanceRetryAfter() time.Duration {
	b.retryAfter = b.retryAfter%maxRetryAfter + time.Second
	return b.retryAfter
}

// backlogHeap implements heap.Interface. The flow whose backlog would finish last is first.
type backlogHeap []*flow

func (h *backlogHeap) Len() int { return len(*h) }

func (h *backlogHeap) Less(i, j int) bool { return (*h)[i].State.finishTime > (*h)[j].State.finishTime }

func (h *backlogHeap) Swap(i, j int) {
	flows := *h
	flows[i], flows[j] = flows[j], flows[i]
	flows[i].State.heapIndex, flows[j].State.heapIndex = i, j
}

func (h *backlogHeap) Push(element any) {
	f := element.(*flow)
	f.State.heapIndex, *h = len(*h), append(*h, f)
}

func (h *backlogHeap) Pop() any {
	lastIndex := len(*h) - 1
	f := (*h)[lastIndex]
	(*h)[lastIndex], *h = nil, (*h)[:lastIndex]
	return f
}
