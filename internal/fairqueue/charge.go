package fairqueue

import (
	"math"
	"time"

	"github.com/zorvane/zorvane/internal/failpoint"
)

// SetCreditFactor makes the job use up its tenant's credit factor times as fast while the pacer is active. Credit is exempt from
// pacing, so work that may go on for long should get little of it. Shares without credit are unaffected.
func (j *Job) SetCreditFactor(factor float64) {
	j.scheduler.mutex.Lock()
	defer j.scheduler.mutex.Unlock()
	j.extraCreditFactor = factor - 1
}

// Charge adds CPU time that the job causes without a slot, as for an object read. It delays the tenant's next grants.
func (j *Job) Charge(cost time.Duration) {
	s := j.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if f := s.flows[j.tenant]; f != nil && !failpoint.IsSet("disable/read-charge") {
		f.virtualTime += float64(cost) / j.weight
		j.served += float64(cost)
		s.spendExtraCreditLocked(f, j, float64(cost))
	}
}

func (s *Scheduler) spendExtraCreditLocked(f *flow, job *Job, cost float64) {
	// A busy tenant is often a few slices behind the scheduler's virtual time. That is no credit.
	const exemptFraction = 1. / 16
	if job.extraCreditFactor > 0 && s.pacer != nil && !math.IsInf(s.pacer.rate, 1) && !failpoint.IsSet("disable/credit-factor") {
		remainingCredit := max(s.virtualTime-f.virtualTime-exemptFraction*s.credit, 0)
		f.virtualTime += min(job.extraCreditFactor*cost/job.weight, remainingCredit)
	}
}
