// Package fairqueue shares a fixed number of slots among tenants by start-time fair queueing.
package fairqueue

import (
	"context"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvane/zorvane/internal/cputime"
	"github.com/zorvane/zorvane/internal/failpoint"
)

// minSweepSize is the tenant count below which idle tenants are not removed.
const minSweepSize = 1024

// creditRefillTime is the idle time in which a tenant regains all of its credit.
const creditRefillTime = 5 * time.Second

// Scheduler grants a free slot to the waiting tenant with the lowest virtual
// time, and within that tenant to the job that has been served least, or that has the lowest rank.
//
// Invariants:
//  1. An ordinary slot is free only while no job waits or the pacer holds the busiest tenants back, so a single tenant can use all of them.
//  2. A tenant's virtual time grows by cost/weight. A grant charges an estimate, and the release corrects it.
//  3. A tenant that starts to wait is raised to the scheduler's virtual time less the credit, so idleness earns no more than that.
//  4. A reserved slot, or one beyond those, goes only to a light tenant: one that has at least half of its credit left.
//  5. A tenant regains credit while it is idle, and for its usual share of the load. It regains none during a lasting backlog.
type Scheduler struct {
	mutex         sync.Mutex // guards all fields of the scheduler, its flows and its jobs
	freeCount     int        // negative while reserved slots are held too
	reservedCount int
	credit        float64
	// pacer is nil except in a CPU scheduler. paceTimer dispatches when the pacer allows it.
	pacer          *pacer
	paceTimer      *time.Timer
	history        usageHistory
	readThreadTime func() time.Duration
	getNow         func() time.Time
	virtualTime    float64
	meanCost       float64
	flows          map[string]*flow
	backlogged     []*flow // flows with waiters, in arrival order
	sweepSize      int
}

// flow is the state of one tenant.
type flow struct {
	// weight is that of the tenant's latest job.
	weight      float64
	virtualTime float64
	meanCost    float64
	heldCount   int
	// The times are set only by a CPU scheduler. waitingSince counts only while there are waiters.
	idleSince, waitingSince time.Time
	history                 tenantHistory
	// A grant's cost is covered by pacedCost, which the pacer has allowed for this tenant, and then by ownCredit. Any rest was
	// possible only because others advanced the scheduler's virtual time, and the pacer is charged for it afterwards.
	pacedCost, ownCredit float64
	waiters              []*waiter
}

// getBacklogAge returns how long f has had waiters without a break.
func (f *flow) getBacklogAge(now time.Time) time.Duration {
	if len(f.waiters) == 0 {
		return 0
	}
	return now.Sub(f.waitingSince)
}

type waiter struct {
	job        *Job
	granted    chan Slot
	hasYielded bool
}

// Job is one request or query of a tenant. Several goroutines may acquire slots for it at once.
type Job struct {
	scheduler *Scheduler
	tenant    string
	weight    float64
	served    float64
	// rank is nil unless the job is from NewRankedJob.
	rank *atomic.Int64
	// waiterCount is the job's part of its flow's waiters.
	waiterCount int
	// extraCreditFactor is 0 unless SetCreditFactor has been called.
	extraCreditFactor float64
	isOccasional      bool
}

// Slot is a granted slot. It must be released exactly once.
type Slot struct {
	job       *Job
	flow      *flow
	estimate  float64
	grantTime time.Time
	// threadTime is the CPU time of the holder's thread at the grant, or 0 if it is not measured.
	threadTime  time.Duration
	isLight     bool
	isContended bool
	// The thread of a paced slot is preemptible until restoreThread, if set, is called.
	isPaced       bool
	restoreThread func()
}

// NewScheduler returns a scheduler with slotCount slots, at least one.
func NewScheduler(slotCount int) *Scheduler {
	return &Scheduler{freeCount: max(slotCount, 1), flows: map[string]*flow{}, sweepSize: minSweepSize, getNow: time.Now}
}

// NewCPUScheduler returns a scheduler of computation, whose costs are nanoseconds. A tenant that uses less than the busiest
// ones goes ahead of them for up to credit, and can use reserved slots beyond slotCount, so it waits for none of their slices.
// The busiest tenants are paced so that each of resources keeps some headroom. The goroutine that acquires a slot must release it.
func NewCPUScheduler(slotCount int, credit time.Duration, resources ...MeasureHeadroom) *Scheduler {
	s := NewScheduler(slotCount)
	if !failpoint.IsSet("disable/fair-scheduling") {
		s.reservedCount = CountReservedSlots(s.freeCount)
		s.credit, s.pacer, s.readThreadTime = float64(credit), newPacer(s.freeCount, resources), cputime.ReadThreadTime
	}
	return s
}

// NewJob returns a job of tenant. A weight that is not positive counts as 1. A job needs no cleanup.
func (s *Scheduler) NewJob(tenant string, weight float64) *Job {
	if weight <= 0 {
		weight = 1
	}
	if failpoint.IsSet("disable/fair-scheduling") {
		tenant, weight = "", 1
	}
	return &Job{scheduler: s, tenant: tenant, weight: weight}
}

// WaiterCount returns the number of Acquire calls that are blocked.
func (s *Scheduler) WaiterCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count := 0
	for _, f := range s.backlogged {
		count += len(f.waiters)
	}
	return count
}

// MarkActive tells a CPU scheduler that the job's tenant has work that needs no slot, and that a saturated machine would delay.
func (j *Job) MarkActive() {
	if s := j.scheduler; s.pacer != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.pacer.recordTenant(s.getNow(), j.tenant, true)
	}
}

// Acquire blocks until the job is granted a slot or ctx ends.
func (j *Job) Acquire(ctx context.Context) (Slot, error) { return j.acquire(ctx, false) }

func (j *Job) acquire(ctx context.Context, isSlice bool) (Slot, error) {
	if err := ctx.Err(); err != nil {
		return Slot{}, err
	}
	s := j.scheduler
	s.mutex.Lock()
	f := s.activateFlowLocked(j)
	if isSlice && s.mayOverdrawLocked(f) || len(s.backlogged) == 0 && s.mayGrantLocked(f, j.weight) {
		slot := s.grantLocked(f, j)
		s.mutex.Unlock()
		return slot.start(), nil
	}
	w := s.enqueueLocked(f, j)
	s.dispatchLocked()
	s.mutex.Unlock()
	return s.waitForGrant(ctx, f, w)
}

// start begins the measurement of the slot's cost, in the goroutine that holds it.
func (slot Slot) start() Slot {
	if read := slot.job.scheduler.readThreadTime; read != nil {
		runtime.LockOSThread()
		if slot.isPaced && !failpoint.IsSet("disable/preemption") {
			slot.restoreThread = makeThreadPreemptible()
		}
		slot.threadTime = read()
	}
	slot.grantTime = time.Now()
	return slot
}

// stop returns the nanoseconds for which the slot was held. A CPU scheduler omits those in which the thread did not run:
// pacing would multiply one stall of a light tenant's thread into a long wait.
func (slot Slot) stop() float64 {
	cost := time.Since(slot.grantTime)
	if read := slot.job.scheduler.readThreadTime; read != nil {
		if slot.threadTime > 0 {
			cost = min(cost, read()-slot.threadTime)
		}
		if slot.restoreThread != nil {
			slot.restoreThread()
		}
		runtime.UnlockOSThread()
	}
	return float64(cost)
}

// IsContended reports whether the slot is a light tenant's, and another tenant has had one without being light in the last 3 s.
func (slot Slot) IsContended() bool { return slot.isContended }

// RaiseEstimate charges cost in advance, if that is more than the grant did. Call it before long work, so that the tenant's next
// grant waits for the pacer. It returns the slot to release.
func (slot Slot) RaiseEstimate(cost float64) Slot {
	if added := cost - slot.estimate; added > 0 {
		s := slot.job.scheduler
		s.mutex.Lock()
		defer s.mutex.Unlock()
		slot.flow.virtualTime += added / slot.job.weight
		slot.job.served += added
		slot.estimate = cost
	}
	return slot
}

// Release frees the slot and charges the nanoseconds for which it was held.
func (slot Slot) Release() { slot.ReleaseCost(slot.stop()) }

// ReleaseCost frees the slot and charges cost. All users of one scheduler must use the same unit.
// It is not for the slots of a CPU scheduler.
func (slot Slot) ReleaseCost(cost float64) {
	s := slot.job.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.releaseLocked(slot, cost)
	s.dispatchLocked()
}

// Yield charges the time for which the slot was held and competes for a slot
// again, in one step, so that the job keeps its turn if it is still the most
// deserving. After an error no slot is held.
func (slot Slot) Yield(ctx context.Context) (Slot, error) {
	if err := ctx.Err(); err != nil {
		slot.Release()
		return Slot{}, err
	}
	s, cost := slot.job.scheduler, slot.stop()
	s.mutex.Lock()
	s.releaseLocked(slot, cost)
	w := s.enqueueLocked(slot.flow, slot.job)
	w.hasYielded = !failpoint.IsSet("disable/yielded-rank")
	if !failpoint.IsSet("disable/fair-scheduling") {
		// Going before the job's other goroutines finishes one piece of work at a time, whose memory is in the processor's cache.
		waiters := slot.flow.waiters
		first := slices.IndexFunc(waiters, func(other *waiter) bool { return other.job == slot.job })
		copy(waiters[first+1:], waiters[first:])
		waiters[first] = w
	}
	s.dispatchLocked()
	s.mutex.Unlock()
	return s.waitForGrant(ctx, slot.flow, w)
}

func (s *Scheduler) waitForGrant(ctx context.Context, f *flow, w *waiter) (Slot, error) {
	select {
	case slot := <-w.granted:
		return slot.start(), nil
	case <-ctx.Done():
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.Index(f.waiters, w); index >= 0 {
		s.dequeueLocked(f, index)
	} else {
		s.releaseLocked(<-w.granted, 0)
		s.dispatchLocked()
	}
	return Slot{}, ctx.Err()
}

func (s *Scheduler) activateFlowLocked(job *Job) *flow {
	f := s.flows[job.tenant]
	if f == nil {
		s.removeIdleFlowsLocked()
		f = &flow{meanCost: s.meanCost, virtualTime: math.Inf(-1), ownCredit: s.credit, history: tenantHistory{creditedCost: s.history.usualCost}}
		s.flows[job.tenant] = f
	}
	f.weight = job.weight
	if len(f.waiters) == 0 {
		credit := 0.0
		if s.pacer != nil {
			now := s.getNow()
			credit = s.history.takeCredit(now, &f.history)
			if !f.idleSince.IsZero() {
				credit += s.credit * float64(now.Sub(f.idleSince)) / float64(creditRefillTime)
			}
		}
		s.addCreditLocked(f, credit)
		f.idleSince = time.Time{}
	}
	return f
}

// addCreditLocked also limits the credit that f already has.
func (s *Scheduler) addCreditLocked(f *flow, credit float64) {
	f.virtualTime = max(f.virtualTime-credit/f.weight, s.virtualTime-s.credit/f.weight)
	f.ownCredit = min(f.ownCredit+credit, s.credit)
}

func (s *Scheduler) isLightLocked(f *flow) bool {
	return f.virtualTime <= s.virtualTime-s.credit/f.weight/2
}

// mayGrantLocked reports whether f can have a slot now, when the tenants that ask for one have totalWeight. If only the pacer
// objects, it sets the timer.
func (s *Scheduler) mayGrantLocked(f *flow, totalWeight float64) bool {
	switch {
	case s.pacer == nil:
		return s.freeCount > 0
	case s.freeCount <= 0:
		return s.freeCount+s.reservedCount > 0 && s.isLightLocked(f)
	case f.virtualTime <= s.virtualTime:
		return true
	}
	allowed, delay := s.pacer.allowCost(s.getNow(), (f.virtualTime-s.virtualTime)*totalWeight)
	if len(s.backlogged) == 0 {
		f.pacedCost += allowed
	}
	for _, waiting := range s.backlogged {
		waiting.pacedCost += allowed * waiting.weight / totalWeight
	}
	if delay == 0 {
		return true
	}
	s.virtualTime += allowed / totalWeight
	if s.paceTimer == nil {
		s.paceTimer = time.AfterFunc(delay, func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.paceTimer = nil
			s.dispatchLocked()
		})
	}
	return false
}

// removeIdleFlowsLocked bounds the map in amortized constant time. A removed
// tenant is forgiven at most the cost of its last grants. A CPU scheduler keeps the tenants that have a history.
func (s *Scheduler) removeIdleFlowsLocked() {
	if len(s.flows) < s.sweepSize {
		return
	}
	now := s.getNow()
	for tenant, f := range s.flows {
		if f.heldCount == 0 && len(f.waiters) == 0 && (s.pacer == nil || now.Sub(f.idleSince) > historyTime) {
			delete(s.flows, tenant)
		}
	}
	s.sweepSize = max(minSweepSize, 2*len(s.flows))
}

func (s *Scheduler) enqueueLocked(f *flow, job *Job) *waiter {
	if len(f.waiters) == 0 {
		if s.pacer != nil {
			f.idleSince, f.waitingSince, f.history.excessCost = time.Time{}, s.getNow(), -s.credit
		}
		s.backlogged = append(s.backlogged, f)
	}
	w := &waiter{job: job, granted: make(chan Slot, 1)}
	f.waiters = append(f.waiters, w)
	job.waiterCount++
	return w
}

func (s *Scheduler) dequeueLocked(f *flow, index int) {
	f.waiters[index].job.waiterCount--
	// The waiters before index move, not those after it: a tenant may have thousands, and the oldest leave first.
	copy(f.waiters[1:], f.waiters[:index])
	f.waiters[0], f.waiters = nil, f.waiters[1:]
	if len(f.waiters) == 0 {
		flowIndex := slices.Index(s.backlogged, f)
		s.backlogged = slices.Delete(s.backlogged, flowIndex, flowIndex+1)
	}
}

func (s *Scheduler) grantLocked(f *flow, job *Job) Slot {
	s.freeCount--
	slot := Slot{job: job, flow: f, estimate: f.meanCost, isLight: s.isLightLocked(f)}
	if s.pacer != nil {
		now := s.getNow()
		s.pacer.recordTenant(now, job.tenant, slot.isLight)
		slot.isPaced = !slot.isLight && s.isPacingLocked()
		slot.isContended = slot.isLight && s.pacer.hasOtherBusyTenant(now, job.tenant)
	}
	s.virtualTime = max(s.virtualTime, f.virtualTime)
	f.heldCount++
	f.virtualTime += f.meanCost / job.weight
	job.served += f.meanCost
	return slot
}

func (s *Scheduler) releaseLocked(slot Slot, cost float64) {
	const smoothing = 0.125
	f := slot.flow
	s.freeCount++
	f.heldCount--
	if s.pacer != nil {
		now := s.getNow()
		pacedCost := min(cost, f.pacedCost)
		creditCost := min(cost-pacedCost, f.ownCredit)
		f.pacedCost, f.ownCredit = f.pacedCost-pacedCost, f.ownCredit-creditCost
		usualCost := 0.0
		if !slot.job.isOccasional {
			usualCost = s.history.recordUsage(now, &f.history, cost, creditCost, f.getBacklogAge(now))
		}
		if slot.isLight {
			s.pacer.minCost += max(minUsageRatio*s.pacer.elasticFactor*creditCost, growthFactor*s.history.saturatingShare*usualCost)
		}
		// What put the tenant ahead of the scheduler's virtual time is paid when that catches up.
		s.pacer.chargeCost(max(cost-pacedCost-creditCost-max(f.virtualTime-s.virtualTime, 0)*f.weight, 0))
		if f.heldCount == 0 && len(f.waiters) == 0 {
			f.idleSince = now
		}
	}
	f.virtualTime += (cost - slot.estimate) / slot.job.weight
	slot.job.served += cost - slot.estimate
	s.spendExtraCreditLocked(f, slot.job, cost)
	f.meanCost += smoothing * (cost - f.meanCost)
	s.meanCost += smoothing * (cost - s.meanCost)
}

// precedesLocked orders light tenants first, since only they can take a reserved slot.
func (s *Scheduler) precedesLocked(a, b *flow) bool {
	if isLight := s.isLightLocked(a); isLight != s.isLightLocked(b) {
		return isLight
	}
	return a.virtualTime < b.virtualTime
}

func (s *Scheduler) dispatchLocked() {
	if s.pacer != nil {
		s.updateBackloggedLocked()
	}
	for s.freeCount+s.reservedCount > 0 && len(s.backlogged) > 0 {
		next, totalWeight := s.backlogged[0], 0.0
		for _, f := range s.backlogged {
			totalWeight += f.weight
			if s.precedesLocked(f, next) {
				next = f
			}
		}
		if !s.mayGrantLocked(next, totalWeight) {
			return
		}
		nextIndex := 0
		if next.waiters[0].job.waiterCount < len(next.waiters) && !failpoint.IsSet("disable/fair-scheduling") {
			for index, w := range next.waiters {
				if w.precedesLocked(next.waiters[nextIndex]) {
					nextIndex = index
				}
			}
		}
		w := next.waiters[nextIndex]
		s.dequeueLocked(next, nextIndex)
		w.granted <- s.grantLocked(next, w.job)
	}
}
