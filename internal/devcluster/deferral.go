package devcluster

import (
	"context"
	"time"

	"github.com/zorvane/zorvane/internal/cputime"
	"github.com/zorvane/zorvane/internal/failpoint"
	"github.com/zorvane/zorvane/internal/retry"
)

const (
	deferralInterval = 250 * time.Millisecond
	// The fractions are those of cputime.Meter, so the batch roles are deferred only while they can get a fifth of the machine.
	minDeferralSpare    = 0.10
	resumeDeferralSpare = 0.15
	// With maxDeferralSpareCount spare processors, a waking thread finds an idle one anyway, and deferral would only slow the writers.
	maxDeferralSpareCount = 5
	// deferralProbeCount consecutive measurements change the state.
	deferralProbeCount = 4
	// A deferred thread gets about a third of a processor on a busy machine, and a writer encodes in one thread. So a writer is not
	// deferred while it has been runnable in deferralProbeCount more probes than restWeight times those in which it was not.
	restWeight = 2
)

// deferralPolicy decides when the batch roles are deferred: when they run only on processors that nothing else needs. A nice value
// alone does not give that. The kernel then queues a waking thread behind theirs, and a request wakes about ten (journal/pacing.md).
//
// Invariant: deferral ends about a second after the machine has become saturated, whatever saturates it. A deferred thread
// beside busy ones gets under 1% of a processor, which would cost a writer its lease.
type deferralPolicy struct {
	isDeferred bool
	probeCount int
}

// observeSpare returns whether the batch roles are deferred after an interval in which spareFraction of processorCount was spare.
func (p *deferralPolicy) observeSpare(spareFraction float64, processorCount int) bool {
	minSpare := resumeDeferralSpare
	if p.isDeferred {
		minSpare = minDeferralSpare
	}
	if isUseful := spareFraction >= minSpare && spareFraction*float64(processorCount) < maxDeferralSpareCount; isUseful == p.isDeferred {
		p.probeCount = 0
	} else if p.probeCount++; p.probeCount == deferralProbeCount {
		p.isDeferred, p.probeCount = !p.isDeferred, 0
	}
	return p.isDeferred
}

// lagDetector tells that a process does not keep up with its work.
type lagDetector struct{ score int }

// observeProbe returns whether the process lags after a probe that found it runnable or not.
func (d *lagDetector) observeProbe(isRunnable bool) (isLagging bool) {
	if isRunnable {
		d.score = min(d.score+1, 2*deferralProbeCount)
	} else {
		d.score = max(d.score-restWeight, 0)
	}
	return d.score >= deferralProbeCount
}

// deferBatchRoles applies a deferralPolicy until ctx ends. It does nothing without the privilege to end a deferral.
func (s *supervisor) deferBatchRoles(ctx context.Context) {
	if err := checkDeferralPrivilege(); err != nil || failpoint.IsSet("disable/deferral") {
		s.logger.Debug("writers and compactors keep a fixed priority", "error", err)
		return
	}
	var meter cputime.Meter
	var policy deferralPolicy
	defer s.setBatchRolesDeferred(false)
	for retry.Sleep(ctx, deferralInterval) {
		spareFraction, processorCount := meter.MeasureSpare()
		// The call is repeated in each interval, because it misses new processes, and threads that start during it.
		s.setBatchRolesDeferred(policy.observeSpare(spareFraction, processorCount) && processorCount > 0)
	}
}

func (s *supervisor) setBatchRolesDeferred(isDeferred bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, p := range s.processes {
		if p.role.class.isBatch && p.isRunning {
			isLagging := p.role.class == pipelineClass && p.lag.observeProbe(isDeferred && isProcessRunnable(p.PID))
			setProcessDeferred(p.PID, isDeferred && !isLagging)
		}
	}
}
