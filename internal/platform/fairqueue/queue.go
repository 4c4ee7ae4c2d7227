// Package fairqueue orders the work of tenants by start-time fair queueing. [Queue] is the order alone, and [Scheduler] uses it
// to share a fixed number of slots.
package fairqueue

import (
	"container/heap"
	"math"
	"time"
)

const (
	// minSweepSize is the tenant count below which unused flows are not removed.
	minSweepSize = 1024
	// creditRefillTime is the time without any waiting tenant in which every tenant regains all of its credit.
	creditRefillTime = 5 * time.Second
)

// Queue finds, in O(log n), the waiting tenant that has been served least for its weight. State is what the caller keeps for each
// tenant. It reads no clock, and is not safe for concurrent use.
//
// Invariants:
//  1. A flow's virtual time grows by cost/weight. The queue's is at least that of every flow at its last grant.
//  2. A flow that starts to wait is at most the credit behind the queue, so an idle flow accumulates no more than that.
//
// So tenants that keep waiting are served in proportion to their weights, and a tenant with a lower demand keeps its credit and
// precedes them: weighted max-min fairness.
type Queue[State any] struct {
	credit, virtualTime, waitingWeight float64
	refilledAt                         time.Duration
	flows                              map[string]*Flow[State]
	waiting                            flowHeap[State]
	sweepSize                          int
	sequence                           uint64
}

// Flow is one tenant's position in a Queue.
type Flow[State any] struct {
	State State

	weight, virtualTime float64
	// sequence orders flows of equal virtual time.
	sequence uint64
	// heapIndex is -1 unless the flow is waiting.
	heapIndex, referenceCount int
	isUsedSinceSweep          bool
}

// NewQueue returns a queue in which a tenant can accumulate credit, a cost per unit of weight.
func NewQueue[State any](credit float64) *Queue[State] {
	return &Queue[State]{credit: credit, flows: map[string]*Flow[State]{}, sweepSize: minSweepSize}
}

// OpenFlow returns the flow of tenant, which the queue keeps at least until the matching call of Close. now is the time since any
// fixed origin. A weight that is not positive counts as 1.
func (q *Queue[State]) OpenFlow(now time.Duration, tenant string, weight float64) *Flow[State] {
	if len(q.waiting) == 0 && now > q.refilledAt {
		q.virtualTime += q.credit * float64(now-q.refilledAt) / float64(creditRefillTime)
	}
	q.refilledAt = max(q.refilledAt, now)
	f := q.flows[tenant]
	if f == nil {
		q.removeUnusedFlows()
		f = &Flow[State]{virtualTime: math.Inf(-1), heapIndex: -1}
		q.flows[tenant] = f
	}
	if weight <= 0 {
		weight = 1
	}
	if f.heapIndex >= 0 {
		q.waitingWeight += weight - f.weight
	} else {
		f.virtualTime = max(f.virtualTime, q.virtualTime-q.credit)
	}
	f.weight, f.referenceCount, f.isUsedSinceSweep = weight, f.referenceCount+1, true
	return f
}

// Close ends one use of the flow.
func (f *Flow[State]) Close() { f.referenceCount-- }

// GetWeight returns the weight of the latest OpenFlow.
func (f *Flow[State]) GetWeight() float64 { return f.weight }

// PredictVirtualTime returns the virtual time of the flow after a charge of cost. Of two waiting flows, the one with the lower
// result would finish that cost first.
func (f *Flow[State]) PredictVirtualTime(cost float64) float64 { return f.virtualTime + cost/f.weight }

// FindFlow returns the flow of tenant, or nil.
func (q *Queue[State]) FindFlow(tenant string) *Flow[State] { return q.flows[tenant] }

// removeUnusedFlows bounds the map in amortized constant time.
func (q *Queue[State]) removeUnusedFlows() {
	if len(q.flows) < q.sweepSize {
		return
	}
	for tenant, f := range q.flows {
		if f.referenceCount == 0 && !f.isUsedSinceSweep {
			delete(q.flows, tenant)
		}
		f.isUsedSinceSweep = false
	}
	q.sweepSize = max(minSweepSize, 2*len(q.flows))
}

// SetWaiting adds f to the flows from which GetFirst chooses, or removes it.
func (q *Queue[State]) SetWaiting(f *Flow[State], isWaiting bool) {
	switch {
	case isWaiting && f.heapIndex < 0:
		q.sequence++
		f.sequence = q.sequence
		heap.Push(&q.waiting, f)
		q.waitingWeight += f.weight
	case !isWaiting && f.heapIndex >= 0:
		heap.Remove(&q.waiting, f.heapIndex)
		if q.waitingWeight -= f.weight; len(q.waiting) == 0 {
			q.waitingWeight = 0 // Rounding errors must not accumulate.
		}
	}
}

// GetFirst returns the waiting flow with the lowest virtual time, or nil.
func (q *Queue[State]) GetFirst() *Flow[State] {
	if len(q.waiting) == 0 {
		return nil
	}
	return q.waiting[0]
}

// GetWaitingWeight returns the sum of the weights of the waiting flows.
func (q *Queue[State]) GetWaitingWeight() float64 { return q.waitingWeight }

// RecordGrant charges f the estimated cost of work that starts.
func (q *Queue[State]) RecordGrant(f *Flow[State], cost float64) {
	q.virtualTime = max(q.virtualTime, f.virtualTime)
	q.ChargeCost(f, cost)
}

// ChargeCost adds cost, which is negative if it corrects an estimate that was too high.
func (q *Queue[State]) ChargeCost(f *Flow[State], cost float64) {
	if f.virtualTime += cost / f.weight; f.heapIndex >= 0 {
		heap.Fix(&q.waiting, f.heapIndex)
	}
}

// RefundCost takes back cost, as far as that leaves f a credit of at most maxCredit. The queue's virtual time may have
// followed the charge, and has then moved the idle flows too. So a whole refund could put f before all of them.
func (q *Queue[State]) RefundCost(f *Flow[State], cost, maxCredit float64) {
	q.ChargeCost(f, -min(cost, max(f.virtualTime-q.virtualTime+maxCredit, 0)*f.weight))
}

// GetCreditFraction returns the part of its credit that f has left, from 0 to 1. No waiting flow has more than the first.
func (q *Queue[State]) GetCreditFraction(f *Flow[State]) float64 {
	if q.credit == 0 {
		return 0
	}
	return min(max((q.virtualTime-f.virtualTime)/q.credit, 0), 1)
}

// flowHeap implements heap.Interface.
type flowHeap[State any] []*Flow[State]

func (h *flowHeap[State]) Len() int { return len(*h) }

func (h *flowHeap[State]) Less(i, j int) bool {
	a, b := (*h)[i], (*h)[j]
	return a.virtualTime < b.virtualTime || a.virtualTime == b.virtualTime && a.sequence < b.sequence
}

func (h *flowHeap[State]) Swap(i, j int) {
	flows := *h
	flows[i], flows[j] = flows[j], flows[i]
	flows[i].heapIndex, flows[j].heapIndex = i, j
}

func (h *flowHeap[State]) Push(element any) {
	f := element.(*Flow[State])
	f.heapIndex, *h = len(*h), append(*h, f)
}

func (h *flowHeap[State]) Pop() any {
	lastIndex := len(*h) - 1
	f := (*h)[lastIndex]
	f.heapIndex, (*h)[lastIndex] = -1, nil
	*h = (*h)[:lastIndex]
	return f
}
