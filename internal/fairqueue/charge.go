package fairqueue

import (
	"context"
	"math"
	"time"

	"github.com/zorvane/zorvane/internal/failpoint"
)

func (s *Scheduler) isPacingLocked() bool { return s.pacer != nil && !math.IsInf(s.pacer.rate, 1) }

// computeCreditLocked returns the credit of f without a margin, since a busy tenant too is often a few slices per slot behind
// the scheduler's virtual time. A remainder below a microsecond is a rounding error.
func (s *Scheduler) computeCreditLocked(f *flow) float64 {
	margin := min(s.credit/16, s.pacer.slotCount*float64(8*time.Millisecond))
	if credit := (s.virtualTime-f.virtualTime)*f.weight - margin; credit > float64(time.Microsecond) {
		return credit
	}
	return 0
}

// SetCreditFactor makes the job use up its tenant's credit factor times as fast while the pacer is active. Credit is exempt from
// pacing, so work that may go on for long should get little of it. Shares without credit are unaffected.
func (j *Job) SetCreditFactor(factor float64) {
	j.scheduler.mutex.Lock()
	defer j.scheduler.mutex.Unlock()
	j.extraCreditFactor = factor - 1
}

// SetOccasional keeps the job out of its tenant's usual share, or with false includes it again. Three tenants that start to saturate
// an idle scheduler together would otherwise have a third each, regain all the credit that they spend, and ignore their weights.
func (j *Job) SetOccasional(isOccasional bool) {
	j.scheduler.mutex.Lock()
	defer j.scheduler.mutex.Unlock()
	j.isOccasional = isOccasional && !failpoint.IsSet("disable/occasional-jobs")
}

// HasCredit reports whether the job's tenant still goes ahead of the busy ones. It is true except in a CPU scheduler.
func (j *Job) HasCredit() bool {
	s := j.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	f := s.flows[j.tenant]
	return s.pacer == nil || f == nil || s.computeCreditLocked(f) > 0
}

// Charge adds CPU time that the job is about to cause without a slot, as for an object read. While the pacer is active and the job's
// tenant has no credit, it first waits for the tenant's turn; otherwise many such costs would start before any had an effect.
// It fails only if ctx ends.
func (j *Job) Charge(ctx context.Context, cost time.Duration) error {
	s := j.scheduler
	if s.pacer == nil || failpoint.IsSet("disable/read-charge") {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	f := s.activateFlowLocked(j)
	if s.isPacingLocked() && s.computeCreditLocked(f) == 0 {
		s.mutex.Unlock()
		slot, err := j.Acquire(ctx)
		if s.mutex.Lock(); err != nil {
			return err
		}
		f = slot.flow
		s.releaseLocked(slot, slot.stop())
		defer s.dispatchLocked()
	}
	f.virtualTime += float64(cost) / j.weight
	j.served += float64(cost)
	s.spendExtraCreditLocked(f, j, float64(cost))
	if f.heldCount == 0 && len(f.waiters) == 0 {
		f.idleSince = s.getNow()
	}
	return nil
}

func (s *Scheduler) spendExtraCreditLocked(f *flow, job *Job, cost float64) {
	if job.extraCreditFactor > 0 && s.isPacingLocked() && !failpoint.IsSet("disable/credit-factor") {
		f.virtualTime += min(job.extraCreditFactor*cost, s.computeCreditLocked(f)) / f.weight
	}
}
