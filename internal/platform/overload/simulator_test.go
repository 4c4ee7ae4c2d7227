package overload

import (
	"container/heap"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"
)

// testConfig is that of a gateway with four processors, in requests of the reference workload.
var testConfig = Config{MinLimit: 150, MaxLimit: 10_000, Credit: 140, History: time.Minute, MinQueueCost: 1200, TargetDelay: 20 * time.Millisecond, MaxWait: 2 * time.Second}

const (
	capacity = 4000.0 // requests per second
	// refusalCost is the part of a request's service time that a refusal takes.
	refusalCost    = 0.01
	maxAttempts    = 3
	commitInterval = 15 * time.Millisecond
)

// simulator runs a controller in front of one first-in first-out server, whose replies leave in group commits. So only the
// controller isolates tenants. The server is the gateway's processor if the controller has a slot for it, and otherwise downstream.
type simulator struct {
	controller *Controller
	random     *rand.Rand
	now        time.Duration
	events     eventHeap
	// serviceRate is in cost per second. The server is busy until idleAt, and a reply takes replyDelay after its commit.
	serviceRate        float64
	idleAt, replyDelay time.Duration
	calls              map[*Request]*call
	maxWaitingCount    int
}

type simulatedTenant struct {
	name         string
	weight, cost float64
	// rate is in cost per second. A test may change it at any time.
	rate  float64
	calls []*call
}

// call is a request with its retries. finishedAt is 0 unless it has succeeded.
type call struct {
	scheduledAt, finishedAt time.Duration
	refusalCount            int
	refuseAttempt           func(retryAfter time.Duration)
}

type event struct {
	at  time.Duration
	run func()
}

type eventHeap []event

func (h *eventHeap) Len() int           { return len(*h) }
func (h *eventHeap) Less(i, j int) bool { return (*h)[i].at < (*h)[j].at }
func (h *eventHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *eventHeap) Push(element any)   { *h = append(*h, element.(event)) }

func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

func newSimulator(seed uint64, slotCount int) *simulator {
	s := &simulator{random: rand.New(rand.NewPCG(seed, 0)), serviceRate: capacity, replyDelay: 10 * time.Millisecond, calls: map[*Request]*call{}}
	config := testConfig
	config.SlotCount = slotCount
	s.controller = NewController(config, func(r *Request) {
		if r.retryAfter > 0 {
			s.calls[r].refuseAttempt(r.retryAfter)
		} else {
			s.serveRequest(r)
		}
	})
	return s
}

func (s *simulator) scheduleEvent(delay time.Duration, run func()) {
	heap.Push(&s.events, event{s.now + delay, run})
}

// runFor returns the period that it has simulated.
func (s *simulator) runFor(duration time.Duration) period {
	p := period{s.now, s.now + duration}
	for len(s.events) > 0 && s.events[0].at < p.end {
		next := heap.Pop(&s.events).(event)
		s.now = next.at
		next.run()
	}
	s.now = p.end
	return p
}

func toDuration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

// startArrivals starts the Poisson arrivals of tenants, which have one cost, and whose rates keep their ratios.
func (s *simulator) startArrivals(tenants ...*simulatedTenant) {
	var cumulativeRatios []float64
	totalRatio := 0.0
	for _, t := range tenants {
		totalRatio += t.rate / tenants[0].rate
		cumulativeRatios = append(cumulativeRatios, totalRatio)
	}
	var sendNext func()
	sendNext = func() {
		index, _ := slices.BinarySearch(cumulativeRatios, s.random.Float64()*totalRatio)
		t, c := tenants[index], &call{scheduledAt: s.now}
		t.calls = append(t.calls, c)
		s.sendAttempt(t, c)
		s.scheduleEvent(toDuration(s.random.ExpFloat64()*t.cost/(totalRatio*tenants[0].rate)), sendNext)
	}
	sendNext()
}

func (s *simulator) addTenant(name string, weight, cost, rate float64) *simulatedTenant {
	t := &simulatedTenant{name: name, weight: weight, cost: cost, rate: rate}
	s.startArrivals(t)
	return t
}

// addPopulation adds count tenants whose rates follow Zipf's law with exponent, and add up to totalRate.
func (s *simulator) addPopulation(count int, exponent, totalRate float64) (tenants []*simulatedTenant) {
	sum := 0.0
	for index := range count {
		tenants = append(tenants, &simulatedTenant{name: strconv.Itoa(index), weight: 1, cost: 1, rate: math.Pow(float64(index+1), -exponent)})
		sum += tenants[index].rate
	}
	scaleRates(tenants, totalRate/sum)
	s.startArrivals(tenants...)
	return tenants
}

func scaleRates(tenants []*simulatedTenant, factor float64) {
	for _, t := range tenants {
		t.rate *= factor
	}
}

func (s *simulator) sendAttempt(t *simulatedTenant, c *call) {
	r := &Request{Tenant: t.name, Weight: t.weight, Cost: t.cost}
	s.calls[r] = c
	c.refuseAttempt = func(retryAfter time.Duration) {
		delete(s.calls, r)
		s.occupyServer(refusalCost)
		if c.refusalCount++; c.refusalCount < maxAttempts {
			s.scheduleEvent(retryAfter, func() { s.sendAttempt(t, c) })
		}
	}
	switch decision, retryAfter := s.controller.Submit(s.now, r); decision {
	case Granted:
		s.serveRequest(r)
	case Refused:
		c.refuseAttempt(retryAfter)
	case Queued:
		s.maxWaitingCount = max(s.maxWaitingCount, s.controller.waitingCount)
		s.scheduleEvent(testConfig.MaxWait, func() {
			if s.controller.Withdraw(r) {
				c.refuseAttempt(time.Second)
			}
		})
	}
}

func (s *simulator) occupyServer(cost float64) {
	s.idleAt = max(s.idleAt, s.now) + toDuration(cost/s.serviceRate)
}

func (s *simulator) serveRequest(r *Request) {
	s.occupyServer(r.Cost)
	s.scheduleEvent(s.idleAt-s.now, func() { s.controller.ReleaseSlot(s.now, r) })
	latency := s.idleAt.Truncate(commitInterval) + commitInterval + s.replyDelay - s.now
	s.scheduleEvent(latency, func() {
		s.calls[r].finishedAt = s.now
		delete(s.calls, r)
		s.controller.ObserveLatency(s.now, latency)
		s.controller.Release(s.now, r, r.Cost)
	})
}

type period struct{ start, end time.Duration }

// summary has the goodput of a period as a fraction of capacity, and describes the calls that were scheduled in it.
type summary struct {
	goodput      float64
	p99          time.Duration
	refusalCount int
}

// summarize counts a call that has not succeeded with its latency so far.
func (s *simulator) summarize(p period, tenants ...*simulatedTenant) (result summary) {
	latencies := []time.Duration{0}
	for _, t := range tenants {
		for _, c := range t.calls {
			if c.finishedAt > p.start && c.finishedAt <= p.end {
				result.goodput += t.cost / (p.end - p.start).Seconds() / capacity
			}
			if c.scheduledAt >= p.start && c.scheduledAt < p.end {
				finishedAt := c.finishedAt
				if finishedAt == 0 {
					finishedAt = s.now
				}
				latencies, result.refusalCount = append(latencies, finishedAt-c.scheduledAt), result.refusalCount+c.refusalCount
			}
		}
	}
	slices.Sort(latencies)
	result.p99 = latencies[len(latencies)*99/100]
	return result
}

// listUnderFairShare returns the tenants that a max-min division of totalRate satisfies. tenants are in order of falling rate.
func listUnderFairShare(tenants []*simulatedTenant, totalRate float64) []*simulatedTenant {
	for index, t := range slices.Backward(tenants) {
		if t.rate*float64(index+1) > totalRate {
			return tenants[index+1:]
		}
		totalRate -= t.rate
	}
	return tenants
}
