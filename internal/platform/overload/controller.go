// Package overload decides which work a process starts when it is offered more than it can do.
//
// It limits the work that computes to a number of slots, and the cost in flight to a limit that it moves so that admitted work hardly
// queues. So no queue forms in the runtime's scheduler or downstream, which know no tenants. All other work waits in weighted
// max-min fair order, in a short queue that refuses the request that it would serve last. [Controller] holds the decisions and does
// no I/O, and [Limiter] connects it to goroutines and the clock.
package overload

import (
	"container/heap"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/zorvane/zorvane/internal/platform/fairqueue"
)

const (
	// maxRequestShare of Config.MinLimit is the most that one request counts toward the limit, so that no request fills it. Its
	// tenant is charged the whole cost.
	maxRequestShare = 1. / 8
	// waitMargin is Config.MaxWait over the time in which a full queue is served. A tenant gets only its share of that service.
	waitMargin = 6
	// maxRefundCredit is the fraction of Config.Credit up to which a refund can raise the credit that a tenant had at the grant.
	maxRefundCredit = 0.5
	// maxRetryAfter bounds the advice to a refused client.
	maxRetryAfter = 5 * time.Second
)

// Config holds the parameters of a controller. Costs may have any unit.
type Config struct {
	// MinLimit and MaxLimit bound the limit of the cost in flight. MinLimit is positive, and is the initial limit.
	MinLimit, MaxLimit float64
	// SlotCount, unless it is 0, limits the requests between their grant and ReleaseSlot: those that use a processor.
	SlotCount int
	// Credit is the cost, per unit of weight, by which a tenant may exceed its fair share before it waits like those that always do.
	Credit float64
	// History, unless it is 0, is the time constant of a tenant's recent cost, which counts against up to half of its credit. So an
	// overload begins with the tenants in the order of their rates, and not in that of their first few requests.
	History time.Duration
	// TargetDelay is the queueing delay above which the limit falls.
	TargetDelay time.Duration
	// MinQueueCost may always wait, also after a stall has lowered the estimate of the throughput.
	MinQueueCost float64
	// MaxWait bounds the wait for admission. The queue is full once it takes a sixth of that to serve.
	MaxWait time.Duration
}

// computeHeldCost returns what a request of cost counts toward the limit.
func (c *Config) computeHeldCost(cost float64) float64 {
	return min(cost, max(maxRequestShare*c.MinLimit, 1))
}

// Controller admits requests. It is not safe for concurrent use. Each now is the time since one fixed origin.
//
// Invariants:
//  1. A request waits only while every slot is held or the cost in flight is at least the limit, so one tenant can use all of both.
//  2. A tenant's credit raises the limit for it, up to twofold. So a tenant under its fair share waits only for the next free slot.
//  3. A request is refused only after Config.MaxWait, or while the queue is full and would serve it last. So credit also protects
//     a burst from refusal. A tenant's oldest waiting request is not refused early, and does not count toward a full queue.
//  4. A request that is refused on arrival still spends credit. So at the start of an overload tenants run out of credit
//     in the order of their demands.
//  5. For its own tenant, a preemptible request still counts as a held slot, unless that is the last slot.
//  6. No refund puts a tenant before one that has kept its credit.
type Controller struct {
	config     Config
	onDecision func(*Request)
	backlogs   backlogHeap
	queue      *fairqueue.Queue[backlog]
	limit      adaptiveLimit

	// excessCost is the sum over the backlogs.
	inFlightCost, excessCost    float64
	waitingCount, heldSlotCount int
	// holdTime is the mean time from a grant to its release, in seconds, over about one limit of cost.
	holdTime   float64
	grantCount uint64
}

// Request is one unit of work. The caller sets the exported fields before Submit.
type Request struct {
	Tenant       string
	Weight, Cost float64
	// Rank orders the waiting requests of one tenant, lowest first. Those of equal rank are in order of arrival.
	Rank int64

	flow *flow
	// heldCost is what the request counts toward the limit.
	heldCost  float64
	stage     stage
	grantedAt time.Duration
	// creditAtGrant is the credit that the tenant had before it was charged.
	creditAtGrant float64
	// retryAfter is positive if the request was refused while it waited.
	retryAfter time.Duration
	// decided and preemptedTime are used only by a Limiter.
	decided       chan struct{}
	preemptedTime time.Duration
}

type stage uint8

const (
	inactive stage = iota
	waiting
	// A request in the stage computing is in flight too, and holds a slot.
	computing
	// A request in the stage preemptible is in flight too, and computes without a slot.
	preemptible
	inFlight
)

// Decision is the outcome of Submit.
type Decision uint8

// A request that is Granted, at once or later, must be released. One that is Queued must be withdrawn after Config.MaxWait.
const (
	Granted Decision = iota
	Queued
	Refused
)

// NewController returns a controller that calls onDecision when it grants or refuses a queued request. onDecision must not call
// the controller.
func NewController(config Config, onDecision func(*Request)) *Controller {
	return &Controller{
		config: config, onDecision: onDecision, queue: fairqueue.NewQueue[backlog](config.Credit),
		limit: newAdaptiveLimit(&config), holdTime: config.TargetDelay.Seconds(),
	}
}

// CheckTenant refuses a request of tenant before its cost is known, if Submit would. It takes that of the tenant's newest waiting
// request. It returns 0, or the time after which the client should try again.
func (c *Controller) CheckTenant(tenant string) (retryAfter time.Duration) {
	if !c.isQueueFull() {
		return 0
	}
	f := c.queue.FindFlow(tenant)
	if f == nil || len(f.State.requests) == 0 || f.PredictVirtualTime(f.State.cost+f.State.getNewest().heldCost) < c.backlogs[0].State.finishTime {
		return 0
	}
	c.queue.ChargeCost(f, min(f.State.getNewest().Cost, c.queue.GetCreditFraction(f)*c.config.Credit*f.GetWeight()))
	c.updateBacklog(f, 0)
	return f.State.advanceRetryAfter()
}

// estimateThroughput returns the cost per second that is served while requests wait, by Little's law.
func (c *Controller) estimateThroughput() float64 {
	return c.inFlightCost / c.holdTime
}

func (c *Controller) isQueueFull() bool {
	return c.waitingCount > 0 && c.excessCost > max(c.config.MinQueueCost, c.estimateThroughput()*(c.config.MaxWait/waitMargin).Seconds())
}

// displaceRequests refuses the newest requests of the backlogs that finish last, until cost has left the queue or the last is that of f.
func (c *Controller) displaceRequests(f *flow, cost float64) {
	for cost > 0 && c.backlogs[0] != f && len(c.backlogs[0].State.requests) > 1 {
		r := c.backlogs[0].State.getNewest()
		cost, r.retryAfter = cost-r.heldCost, r.flow.State.advanceRetryAfter()
		c.Withdraw(r)
		c.onDecision(r)
	}
}

// Submit decides on a request. retryAfter is set if it is Refused.
func (c *Controller) Submit(now time.Duration, r *Request) (decision Decision, retryAfter time.Duration) {
	if retryAfter := c.CheckTenant(r.Tenant); retryAfter > 0 {
		return Refused, retryAfter
	}
	r.flow, r.heldCost = c.queue.OpenFlow(now, r.Tenant, r.Weight), c.config.computeHeldCost(r.Cost)
	r.retryAfter = 0
	if c.config.History > 0 {
		c.chargeRecentCost(now, r)
	}
	// While a slot is free, every waiting tenant is beyond its limit, so a tenant within its own has more credit and would precede them.
	if c.checkCapacity(r.flow) {
		c.grantRequest(now, r)
		return Granted, 0
	}
	if c.isQueueFull() {
		c.displaceRequests(r.flow, r.heldCost)
	}
	r.stage = waiting
	c.enqueueRequest(r)
	return Queued, 0
}

// chargeRecentCost lowers the credit of the tenant of r to what its recent cost leaves, and adds r to that cost.
func (c *Controller) chargeRecentCost(now time.Duration, r *Request) {
	f, state := r.flow, &r.flow.State
	state.recentCost *= math.Exp(-float64(max(now-state.submittedAt, 0)) / float64(c.config.History))
	if len(state.requests) == 0 {
		maxCredit := max(c.config.Credit-state.recentCost/f.GetWeight(), c.config.Credit/2)
		c.queue.ChargeCost(f, max(c.queue.GetCreditFraction(f)*c.config.Credit-maxCredit, 0)*f.GetWeight())
	}
	state.recentCost, state.submittedAt = state.recentCost+r.Cost, now
}

// Withdraw removes a queued request. It returns false, and does nothing, if the request has been granted or refused.
func (c *Controller) Withdraw(r *Request) bool {
	if r.stage != waiting {
		return false
	}
	r.stage = inactive
	c.dequeueRequest(r)
	r.flow.Close()
	return true
}

// ReleaseSlot ends the computation of a request, and frees its slot if it holds one. The request stays in flight.
func (c *Controller) ReleaseSlot(now time.Duration, r *Request) {
	switch r.stage {
	case computing:
		c.heldSlotCount--
	case preemptible:
		r.flow.State.preemptibleCount--
	case inactive, waiting, inFlight:
		return
	}
	r.stage = inFlight
	c.grantWaiting(now)
}

// MarkPreemptible frees the slot of a granted request whose computation is long, so that no other request waits for its end.
// Until ReleaseSlot, that computation should pause while IsPreempted.
func (c *Controller) MarkPreemptible(now time.Duration, r *Request) {
	r.stage, c.heldSlotCount = preemptible, c.heldSlotCount-1
	r.flow.State.preemptibleCount++
	c.grantWaiting(now)
}

// IsPreempted reports whether r is preemptible, its tenant has no credit, and a tenant that has been served less waits for a slot.
func (c *Controller) IsPreempted(r *Request) bool {
	first := c.queue.GetFirst()
	return r.stage == preemptible && first != nil && !c.isAtLimit(first) &&
		c.queue.GetCreditFraction(r.flow) == 0 && first.PredictVirtualTime(0) < r.flow.PredictVirtualTime(0)
}

// Release ends a request, if it is in flight. actualCost replaces the cost for which its tenant was charged.
func (c *Controller) Release(now time.Duration, r *Request, actualCost float64) {
	if c.ReleaseSlot(now, r); r.stage != inFlight {
		return
	}
	r.stage = inactive
	c.holdTime += r.heldCost / max(c.limit.value, c.inFlightCost) * (max(now-r.grantedAt, time.Microsecond).Seconds() - c.holdTime)
	c.inFlightCost -= r.heldCost
	if actualCost < r.Cost {
		c.queue.RefundCost(r.flow, r.Cost-actualCost, max(r.creditAtGrant-actualCost/r.flow.GetWeight(), maxRefundCredit*c.config.Credit))
	} else {
		c.queue.ChargeCost(r.flow, actualCost-r.Cost)
	}
	if len(r.flow.State.requests) > 0 {
		c.updateBacklog(r.flow, 0)
	}
	r.flow.Close()
	c.grantWaiting(now)
}

// ObserveLatency adds a sample of the signal: the latency of admitted work that would take about the same time if nothing queued.
func (c *Controller) ObserveLatency(now, latency time.Duration) {
	c.limit.observeLatency(&c.config, now, latency)
	c.grantWaiting(now)
}

// SetLimit sets the limit, within the bounds of the Config. It is for a caller that does not use ObserveLatency.
func (c *Controller) SetLimit(now time.Duration, limit float64) {
	c.limit.value = min(max(limit, c.config.MinLimit), c.config.MaxLimit)
	c.grantWaiting(now)
}

func (c *Controller) isAtLimit(f *flow) bool {
	return c.inFlightCost >= c.limit.value*(1+c.queue.GetCreditFraction(f))
}

// checkCapacity reports whether a request of f may start, and records if the limit is why it may not.
func (c *Controller) checkCapacity(f *flow) bool {
	if c.isAtLimit(f) {
		c.limit.isReached = true
		return false
	}
	return c.config.SlotCount == 0 || c.heldSlotCount < max(c.config.SlotCount-f.State.preemptibleCount, 1)
}

func (c *Controller) grantRequest(now time.Duration, r *Request) {
	c.inFlightCost, c.grantCount = c.inFlightCost+r.heldCost, c.grantCount+1
	r.stage, r.grantedAt, c.heldSlotCount = computing, now, c.heldSlotCount+1
	r.creditAtGrant = c.queue.GetCreditFraction(r.flow) * c.config.Credit
	c.queue.RecordGrant(r.flow, r.Cost)
}

func (c *Controller) grantWaiting(now time.Duration) {
	for f := c.queue.GetFirst(); f != nil && c.checkCapacity(f); f = c.queue.GetFirst() {
		r := f.State.requests[0]
		c.grantRequest(now, r)
		c.dequeueRequest(r)
		c.onDecision(r)
	}
}

func (c *Controller) enqueueRequest(r *Request) {
	state := &r.flow.State
	index := sort.Search(len(state.requests), func(index int) bool { return state.requests[index].Rank > r.Rank })
	if state.requests = slices.Insert(state.requests, index, r); len(state.requests) == 1 {
		heap.Push(&c.backlogs, r.flow)
		c.queue.SetWaiting(r.flow, true)
	}
	c.waitingCount++
	c.updateBacklog(r.flow, r.heldCost)
}

func (c *Controller) dequeueRequest(r *Request) {
	state := &r.flow.State
	// The requests before r move, not those after it, because the oldest leave first.
	copy(state.requests[1:], state.requests[:slices.Index(state.requests, r)])
	state.requests[0], state.requests = nil, state.requests[1:]
	c.waitingCount--
	c.updateBacklog(r.flow, -r.heldCost)
	if len(state.requests) == 0 {
		heap.Remove(&c.backlogs, state.heapIndex)
		c.queue.SetWaiting(r.flow, false)
	}
}

// updateBacklog follows a change of the requests of f by addedCost, or of its virtual time. REQUIRES: f is in c.backlogs.
func (c *Controller) updateBacklog(f *flow, addedCost float64) {
	state := &f.State
	c.excessCost -= state.excessCost
	state.cost, state.excessCost, state.finishTime = state.cost+addedCost, 0, math.Inf(-1)
	if len(state.requests) > 1 {
		state.excessCost, state.finishTime = state.cost-state.requests[0].heldCost, f.PredictVirtualTime(state.cost)
	}
	c.excessCost += state.excessCost
	heap.Fix(&c.backlogs, state.heapIndex)
}

// State describes a controller.
type State struct {
	Limit, InFlightCost float64
	WaitingCount        int
	// Delay is the latest value of the signal.
	Delay time.Duration
	// FairShare is the cost per second that a waiting tenant of weight 1 gets. It is 0 if none waits.
	FairShare float64
}

// GetState returns the state of the controller.
func (c *Controller) GetState() State {
	state := State{Limit: c.limit.value, InFlightCost: c.inFlightCost, WaitingCount: c.waitingCount, Delay: c.limit.delay}
	if c.waitingCount > 0 {
		state.FairShare = c.estimateThroughput() / c.queue.GetWaitingWeight()
	}
	return state
}

// GetBacklog returns the number of tenant's waiting requests and, if there are any, the cost per second that it gets.
func (c *Controller) GetBacklog(tenant string) (waitingCount int, fairShare float64) {
	f := c.queue.FindFlow(tenant)
	if f == nil || len(f.State.requests) == 0 {
		return 0, 0
	}
	return len(f.State.requests), f.GetWeight() * c.GetState().FairShare
}
