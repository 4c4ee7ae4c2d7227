package fairqueue

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvane/zorvane/internal/platform/cputime"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
)

// Scheduler grants a free slot to the first tenant of a Queue, and within that tenant to the job that has been served least, or
// that has the lowest rank.
//
// Invariants:
//  1. An ordinary slot is free only while no job waits, so a single tenant can use all of them.
//  2. A grant charges the tenant's mean cost, and the release corrects it.
//  3. A reserved slot, or one beyond those, goes only to a tenant with burst credit: at least half of its credit is left.
type Scheduler struct {
	mutex         sync.Mutex // guards all fields of the scheduler, its flows and its jobs
	queue         *Queue[tenantState]
	freeCount     int // negative while reserved slots are held too
	reservedCount int
	waiterCount   int
	meanCost      float64
	createdAt     time.Time
	// isCostCPUTime omits from a slot's cost the time in which its holder did not run.
	isCostCPUTime bool
}

type tenantState struct {
	// meanCost is 0 until the first release.
	meanCost float64
	waiters  []*waiter
}

type flow = Flow[tenantState]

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
	// untakenCost is the cost of the slots that were released since the last TakeCost.
	untakenCost float64
	// rank is nil unless the job is from NewRankedJob.
	rank *atomic.Int64
	// waiterCount is the job's part of its flow's waiters.
	waiterCount int
}

// Slot is a granted slot. It must be released exactly once.
type Slot struct {
	job       *Job
	flow      *Flow[tenantState]
	estimate  float64
	grantTime time.Time
	stopwatch cputime.Stopwatch
}

// NewScheduler returns a scheduler with slotCount slots, at least one.
func NewScheduler(slotCount int) *Scheduler {
	return &Scheduler{freeCount: max(slotCount, 1), queue: NewQueue[tenantState](0), createdAt: time.Now()}
}

// NewCPUScheduler returns a scheduler of computation, whose costs are nanoseconds. A tenant that uses less than the busiest
// ones goes ahead of them for up to credit times its weight, and can use reserved slots beyond slotCount, so it waits for none of
// their slices. The goroutine that acquires a slot must release it.
func NewCPUScheduler(slotCount int, credit time.Duration) *Scheduler {
	s := NewScheduler(slotCount)
	if !failpoint.IsSet("disable/fair-scheduling") {
		s.reservedCount, s.queue, s.isCostCPUTime = CountReservedSlots(s.freeCount), NewQueue[tenantState](float64(credit)), true
	}
	return s
}

// NewJob returns a job of tenant. A weight that is not positive counts as 1. A job needs no cleanup.
func (s *Scheduler) NewJob(tenant string, weight float64) *Job {
	if failpoint.IsSet("disable/fair-scheduling") {
		tenant, weight = "", 1
	}
	return &Job{scheduler: s, tenant: tenant, weight: weight}
}

// AddSlots changes the number of ordinary slots by count. Slots that are removed while they are held disappear at their release.
func (s *Scheduler) AddSlots(count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.freeCount += count
	s.dispatchLocked()
}

// CountWaiters returns the number of Acquire calls that are blocked.
func (s *Scheduler) CountWaiters() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.waiterCount
}

// HasBurstCredit reports whether the job's tenant has at least half of its credit in a CPU scheduler.
func (j *Job) HasBurstCredit() bool {
	s := j.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	f := s.queue.FindFlow(j.tenant)
	return f == nil || s.hasBurstCreditLocked(f)
}

// TakeCost returns the cost of the job's slots that were released since the last call.
func (j *Job) TakeCost() (cost float64) {
	j.scheduler.mutex.Lock()
	defer j.scheduler.mutex.Unlock()
	cost, j.untakenCost = j.untakenCost, 0
	return cost
}

// Acquire blocks until the job is granted a slot or ctx ends.
func (j *Job) Acquire(ctx context.Context) (Slot, error) { return j.acquire(ctx, false) }

func (j *Job) acquire(ctx context.Context, isSlice bool) (Slot, error) {
	if err := ctx.Err(); err != nil {
		return Slot{}, err
	}
	s := j.scheduler
	now := time.Since(s.createdAt)
	s.mutex.Lock()
	f := s.queue.OpenFlow(now, j.tenant, j.weight)
	if isSlice && s.mayOversubscribeLocked(f) || s.waiterCount == 0 && s.mayGrantLocked(f) {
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
	if slot.job.scheduler.isCostCPUTime {
		slot.stopwatch = cputime.StartStopwatch()
	}
	slot.grantTime = time.Now()
	return slot
}

// stop returns the time for which the slot was held.
func (slot Slot) stop() time.Duration {
	if slot.job.scheduler.isCostCPUTime {
		return slot.stopwatch.Stop()
	}
	return time.Since(slot.grantTime)
}

// Release frees the slot, charges the nanoseconds for which it was held, and returns them.
func (slot Slot) Release() time.Duration {
	cost := slot.stop()
	slot.ReleaseCost(float64(cost))
	return cost
}

// ReleaseCost frees the slot and charges cost. All users of one scheduler must use the same unit.
// It is not for the slots of a CPU scheduler.
func (slot Slot) ReleaseCost(cost float64) {
	s := slot.job.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.releaseLocked(slot, cost)
	slot.flow.Close()
	s.dispatchLocked()
}

// Yield charges the time for which the slot was held and competes for a slot
// again, in one step, so that the job gets the next grant if it is still first
// in the queue. After an error no slot is held.
func (slot Slot) Yield(ctx context.Context) (Slot, error) {
	if err := ctx.Err(); err != nil {
		slot.Release()
		return Slot{}, err
	}
	s, cost := slot.job.scheduler, slot.stop()
	s.mutex.Lock()
	s.releaseLocked(slot, float64(cost))
	w := s.enqueueLocked(slot.flow, slot.job)
	w.hasYielded = !failpoint.IsSet("disable/yielded-rank")
	if !failpoint.IsSet("disable/fair-scheduling") {
		// Going before the job's other goroutines finishes one piece of work at a time, whose memory is in the processor's cache.
		waiters := slot.flow.State.waiters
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
	if index := slices.Index(f.State.waiters, w); index >= 0 {
		s.dequeueLocked(f, index)
	} else {
		s.releaseLocked(<-w.granted, 0)
		s.dispatchLocked()
	}
	f.Close()
	return Slot{}, ctx.Err()
}

func (s *Scheduler) hasBurstCreditLocked(f *flow) bool { return s.queue.GetCreditFraction(f) >= 0.5 }

func (s *Scheduler) mayGrantLocked(f *flow) bool {
	return s.freeCount > 0 || s.freeCount+s.reservedCount > 0 && s.hasBurstCreditLocked(f)
}

func (s *Scheduler) enqueueLocked(f *flow, job *Job) *waiter {
	w := &waiter{job: job, granted: make(chan Slot, 1)}
	f.State.waiters = append(f.State.waiters, w)
	s.queue.SetWaiting(f, true)
	job.waiterCount++
	s.waiterCount++
	return w
}

func (s *Scheduler) dequeueLocked(f *flow, index int) {
	waiters := f.State.waiters
	waiters[index].job.waiterCount--
	s.waiterCount--
	// The waiters before index move, not those after it: a tenant may have thousands, and the oldest leave first.
	copy(waiters[1:], waiters[:index])
	waiters[0], f.State.waiters = nil, waiters[1:]
	s.queue.SetWaiting(f, len(waiters) > 1)
}

func (s *Scheduler) grantLocked(f *flow, job *Job) Slot {
	if f.State.meanCost == 0 {
		f.State.meanCost = s.meanCost
	}
	slot := Slot{job: job, flow: f, estimate: f.State.meanCost}
	s.freeCount--
	s.queue.RecordGrant(f, slot.estimate)
	job.served += slot.estimate
	return slot
}

func (s *Scheduler) releaseLocked(slot Slot, cost float64) {
	const smoothing = 0.125
	s.freeCount++
	s.queue.ChargeCost(slot.flow, cost-slot.estimate)
	slot.job.served += cost - slot.estimate
	slot.job.untakenCost += cost
	slot.flow.State.meanCost += smoothing * (cost - slot.flow.State.meanCost)
	s.meanCost += smoothing * (cost - s.meanCost)
}

func (s *Scheduler) dispatchLocked() {
	for f := s.queue.GetFirst(); f != nil && s.mayGrantLocked(f); f = s.queue.GetFirst() {
		waiters, nextIndex := f.State.waiters, 0
		if waiters[0].job.waiterCount < len(waiters) && !failpoint.IsSet("disable/fair-scheduling") {
			for index, w := range waiters {
				if w.precedesLocked(waiters[nextIndex]) {
					nextIndex = index
				}
			}
		}
		w := waiters[nextIndex]
		s.dequeueLocked(f, nextIndex)
		w.granted <- s.grantLocked(f, w.job)
	}
}
