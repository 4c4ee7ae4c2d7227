package quota

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	eventBytes = 425
	// decodeTime separates a request's check from its charge.
	decodeTime = 500 * time.Microsecond
	oneWayTime = 1500 * time.Microsecond
)

type event struct {
	at  time.Duration
	run func()
}

type eventHeap []event

func (h eventHeap) Len() int           { return len(h) }
func (h eventHeap) Less(i, j int) bool { return h[i].at < h[j].at }
func (h eventHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *eventHeap) Push(value any)    { *h = append(*h, value.(event)) }
func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

type counts struct {
	admittedEvents, admittedRequests, refusedRequests, decodedRequests, leaseRequests int
}

// simulation runs the leases of several gateways and one ledger in simulated time.
type simulation struct {
	counts
	now         time.Duration
	events      eventHeap
	random      *rand.Rand
	leases      []lease
	ledger      *ledger
	revision    int64
	isOwnerDown bool
	ownerName   string
}

func newSimulation(gatewayCount int, limits tenant.Limits) *simulation {
	s := &simulation{now: time.Hour, random: rand.New(rand.NewPCG(1, 2)), leases: make([]lease, gatewayCount)}
	s.setLimits(limits)
	return s
}

func (s *simulation) setLimits(limits tenant.Limits) {
	s.revision++
	for index := range s.leases {
		s.leases[index].setQuota(NewQuota(limits.WithDefaults()), s.revision)
	}
}

func (s *simulation) schedule(delay time.Duration, run func()) {
	heap.Push(&s.events, event{at: s.now + delay, run: run})
}

// traffic is a Poisson stream of equal requests over the first gatewayCount gateways. It ignores refusals.
type traffic struct {
	eventsPerSecond float64
	requestEvents   int
	gatewayCount    int
}

func (s *simulation) runTraffic(duration time.Duration, load traffic) counts {
	s.counts = counts{}
	end := s.now + duration
	var arrive func()
	arrive = func() {
		if s.now < end {
			s.sendRequest(s.random.IntN(load.gatewayCount), load.requestEvents)
			s.schedule(time.Duration(s.random.ExpFloat64()*float64(load.requestEvents)/load.eventsPerSecond*1e9), arrive)
		}
	}
	arrive()
	s.runEvents()
	return s.counts
}

func (s *simulation) runEvents() {
	for len(s.events) > 0 {
		next := heap.Pop(&s.events).(event)
		s.now = next.at
		next.run()
	}
}

func (s *simulation) sendRequest(gateway, eventCount int) {
	decide := func(refusal Refusal) {
		if refusal.IsRefused() {
			s.refusedRequests++
		} else {
			s.admittedRequests++
			s.admittedEvents += eventCount
		}
	}
	if refusal := s.leases[gateway].check(s.now); refusal.IsRefused() {
		decide(refusal)
		return
	}
	s.decodedRequests++
	s.schedule(decodeTime, func() {
		isPaid, request := s.leases[gateway].take(s.now, NewCost(eventCount, eventCount*eventBytes), s.getSettings())
		if isPaid {
			decide(Refusal{})
			decide = func(Refusal) {}
		}
		if request != nil {
			s.sendLeaseRequest(gateway, request, decide)
		}
	})
}

func (s *simulation) sendLeaseRequest(gateway int, request *leaseRequest, decide func(Refusal)) {
	if s.isOwnerDown {
		decide(s.leases[gateway].applyFailure(s.now, request, s.getSettings()))
		return
	}
	s.leaseRequests++
	request.Gateway = fmt.Sprint(gateway)
	s.leases[gateway].addressRequest(s.now, request, s.ownerName)
	s.schedule(oneWayTime, func() {
		if s.ledger == nil {
			s.ledger = newLedger(s.now, request)
			s.ledger.ownerID = rand.Uint64()
		}
		grant := s.ledger.grantLease(s.now, request)
		s.schedule(oneWayTime, func() { decide(s.leases[gateway].applyGrant(s.now, request, grant)) })
	})
}

func (s *simulation) getSettings() cluster {
	return cluster{gatewayCount: len(s.leases), reportedByteRate: 8 << 20}
}

func TestOverQuotaTenantIsHeldAtItsQuota(t *testing.T) {
	for _, test := range []struct {
		limits tenant.Limits
		load   traffic
	}{
		{tenant.Limits{IngestEventsPerSecond: 20_000}, traffic{3e6, 250, 1}},
		{tenant.Limits{IngestEventsPerSecond: 20_000}, traffic{3e6, 250, 2}},
		{tenant.Limits{IngestEventsPerSecond: 20_000}, traffic{3e6, 250, 30}},
		{tenant.Limits{IngestEventsPerSecond: 20_000}, traffic{30_000, 250, 30}},
		{tenant.Limits{IngestEventsPerSecond: 1_000_000}, traffic{3e6, 250, 30}},
		{tenant.Limits{IngestEventsPerSecond: 1000}, traffic{10_000, 1, 30}},
		{tenant.Limits{IngestEventsPerSecond: 1000, IngestBurstEvents: 100}, traffic{500_000, 250, 30}},
		{tenant.Limits{IngestEventsPerSecond: 20_000, IngestBurstEvents: 1000}, traffic{1e6, 250, 2}},
		{tenant.Limits{IngestBytesPerSecond: 20_000 * eventBytes}, traffic{1e6, 250, 30}},
	} {
		s := newSimulation(30, test.limits)
		s.runTraffic(8*time.Second, test.load)
		result := s.runTraffic(10*time.Second, test.load)
		quota := NewQuota(test.limits.WithDefaults())
		expected := 10 * min(quota.Rate[Events], quota.Rate[Bytes]/eventBytes)
		t.Logf("quota %.0f/s, %+v: %.3f of the quota, %+v", expected/10, test.load, float64(result.admittedEvents)/expected, result)
		require.InEpsilon(t, expected, result.admittedEvents, 0.05, "%+v", test)
	}
}

func TestInitialBurstIsNotMultipliedByGateways(t *testing.T) {
	s := newSimulation(30, tenant.Limits{IngestEventsPerSecond: 20_000})
	s.runTraffic(20*time.Second, traffic{10_000, 250, 30}) // Leaves every lease and the ledger full.
	result := s.runTraffic(time.Second, traffic{3e6, 250, 30})
	require.InEpsilon(t, 40_000+20_000, result.admittedEvents, 0.1)
}

func TestTenantUnderQuotaIsNeverRefused(t *testing.T) {
	for _, test := range []struct {
		quota int64
		load  traffic
	}{
		{20_000, traffic{17_000, 250, 1}},
		{20_000, traffic{17_000, 250, 30}},
		{20_000, traffic{5000, 2500, 30}}, // One request is larger than quota/30.
		{100, traffic{80, 1, 30}},
		{5_000_000, traffic{3e6, 250, 30}},
		{5_000_000, traffic{500, 250, 30}},
	} {
		result := newSimulation(30, tenant.Limits{IngestEventsPerSecond: test.quota}).runTraffic(20*time.Second, test.load)
		t.Logf("%+v: %+v", test, result)
		require.Zero(t, result.refusedRequests, "%+v", test)
	}
}

func TestMostRequestsNeedNoLeaseRequestAndMostRefusalsNoDecoding(t *testing.T) {
	underQuota := newSimulation(30, tenant.Limits{}).runTraffic(10*time.Second, traffic{3e6, 250, 30})
	require.Less(t, underQuota.leaseRequests, underQuota.admittedRequests/20)

	overQuota := newSimulation(2, tenant.Limits{IngestEventsPerSecond: 20_000}).runTraffic(10*time.Second, traffic{3e6, 250, 2})
	require.Less(t, overQuota.decodedRequests, overQuota.refusedRequests/20)
}

func TestRequestLargerThanBurstNeedsFullBucketAndIsPaidOff(t *testing.T) {
	s := newSimulation(2, tenant.Limits{IngestEventsPerSecond: 100, IngestBurstEvents: 100})
	isAdmitted := func(delay time.Duration, gateway, eventCount int) bool {
		s.counts = counts{}
		s.schedule(delay, func() { s.sendRequest(gateway, eventCount) })
		s.runEvents()
		return s.admittedRequests == 1
	}
	require.True(t, isAdmitted(0, 0, 50))
	require.False(t, isAdmitted(0, 1, 1000))
	require.True(t, isAdmitted(time.Second, 1, 1000))
	require.False(t, isAdmitted(0, 1, 10))
	require.False(t, isAdmitted(8*time.Second, 0, 10))
	require.True(t, isAdmitted(2*time.Second, 0, 10))
}

func TestChangedQuotaAppliesAtOnce(t *testing.T) {
	load := traffic{200_000, 250, 4}
	s := newSimulation(4, tenant.Limits{})
	require.Zero(t, s.runTraffic(5*time.Second, load).refusedRequests)

	s.setLimits(tenant.Limits{IngestEventsPerSecond: 10_000})
	require.InEpsilon(t, 20_000+10_000, s.runTraffic(time.Second, load).admittedEvents, 0.1)
	require.InEpsilon(t, 50_000, s.runTraffic(5*time.Second, load).admittedEvents, 0.05)

	s.setLimits(tenant.Limits{IngestEventsPerSecond: 300_000})
	require.Zero(t, s.runTraffic(5*time.Second, load).refusedRequests)
}

func TestGatewayWithOldQuotaDoesNotRestoreIt(t *testing.T) {
	s := newSimulation(2, tenant.Limits{IngestEventsPerSecond: 100_000})
	s.leases[0].setQuota(NewQuota(tenant.Limits{IngestEventsPerSecond: 10_000}.WithDefaults()), 2)
	load := traffic{200_000, 250, 2}
	s.runTraffic(time.Second, load)
	require.InEpsilon(t, 50_000, s.runTraffic(5*time.Second, load).admittedEvents, 0.05)
}

func TestLastRateIsKeptWithoutOwner(t *testing.T) {
	for _, gatewayCount := range []int{1, 2, 30} {
		load := traffic{1e6, 250, gatewayCount}
		s := newSimulation(30, tenant.Limits{IngestEventsPerSecond: 50_000})
		s.runTraffic(15*time.Second, load)
		s.isOwnerDown = true
		result := s.runTraffic(10*time.Second, load)
		t.Logf("%d gateways: %.3f of the quota without the owner", gatewayCount, float64(result.admittedEvents)/500_000)
		require.InEpsilon(t, 500_000, result.admittedEvents, 0.1, "%d gateways", gatewayCount)

		s.isOwnerDown = false
		require.InEpsilon(t, 500_000+100_000, s.runTraffic(10*time.Second, load).admittedEvents, 0.1, "%d gateways", gatewayCount)
	}
}

func TestTenantUnderQuotaIsNotRefusedWithoutOwner(t *testing.T) {
	for _, warmUp := range []time.Duration{0, 10 * time.Second} {
		s := newSimulation(30, tenant.Limits{IngestEventsPerSecond: 20_000})
		s.runTraffic(warmUp, traffic{12_000, 250, 2})
		s.isOwnerDown = true
		require.Zero(t, s.runTraffic(20*time.Second, traffic{12_000, 250, 30}).refusedRequests, "warm-up %v", warmUp)
	}
}

func TestChangeOfOwnerBringsNoBurstAndNoFalseRefusal(t *testing.T) {
	s := newSimulation(4, tenant.Limits{IngestEventsPerSecond: 20_000})
	replaceOwner := func() { s.ledger, s.ownerName = nil, s.ownerName+"+" }
	s.runTraffic(10*time.Second, traffic{17_000, 250, 4})
	replaceOwner()
	require.Zero(t, s.runTraffic(10*time.Second, traffic{17_000, 250, 1}).refusedRequests)

	s.runTraffic(5*time.Second, traffic{1e6, 250, 4})
	admittedEvents := 0
	for range 10 {
		replaceOwner()
		admittedEvents += s.runTraffic(time.Second, traffic{1e6, 250, 4}).admittedEvents
	}
	require.InEpsilon(t, 200_000, admittedEvents, 0.1)
}

func TestChangeOfOwnerKeepsAPartlyUsedBurst(t *testing.T) {
	s := newSimulation(1, tenant.Limits{IngestEventsPerSecond: 100, IngestBurstEvents: 1000})
	isAdmitted := func(eventCount int) bool {
		s.counts = counts{}
		s.sendRequest(0, eventCount)
		s.runEvents()
		return s.admittedRequests == 1
	}
	replaceOwner := func() { s.ledger, s.ownerName = nil, s.ownerName+"+" }
	require.True(t, isAdmitted(600))
	replaceOwner()
	require.True(t, isAdmitted(300))
	replaceOwner()
	s.now += 3 * time.Second
	require.True(t, isAdmitted(390), "the bucket refills while it has no owner")
	replaceOwner()
	require.False(t, isAdmitted(100))

	s.setLimits(tenant.Limits{IngestEventsPerSecond: 200, IngestBurstEvents: 2000})
	replaceOwner()
	require.True(t, isAdmitted(2000), "the use of another quota does not count")
}

func TestLedgerWithDebtIsNotIdle(t *testing.T) {
	quota := NewQuota(tenant.Limits{IngestEventsPerSecond: 1}.WithDefaults())
	request := &leaseRequest{Quota: quota, Cost: NewCost(1000, 0)}
	state := newLedger(0, request)
	require.False(t, state.grantLease(0, request).Refusal.IsRefused())
	require.False(t, state.isIdle(500*time.Second))
	require.True(t, state.isIdle(1001*time.Second))
}

func TestSmallTenantNeedsNoLeaseRequest(t *testing.T) {
	s := newSimulation(40, tenant.DefaultLimits())
	result := s.runTraffic(12*time.Hour, traffic{eventsPerSecond: 2, requestEvents: 120, gatewayCount: 40})
	require.Greater(t, result.admittedRequests, 600)
	require.Zero(t, result.refusedRequests)
	require.Zero(t, result.leaseRequests)
}

func TestIdleGatewaysDoNotRenewTheirInitialTokens(t *testing.T) {
	const rate, burst, duration = 1, 100_000, 24 * time.Hour
	s := newSimulation(10, tenant.Limits{IngestEventsPerSecond: rate, IngestBurstEvents: burst})
	result := s.runTraffic(duration, traffic{eventsPerSecond: 20, requestEvents: 400, gatewayCount: 10})
	require.LessOrEqual(t, float64(result.admittedEvents), rate*duration.Seconds()+1.1*burst)
}
