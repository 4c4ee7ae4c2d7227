package fairqueue

import (
	"math"
	"time"

	"github.com/zorvane/zorvane/internal/failpoint"
)

const (
	// A tenant regains growthFactor times its usual share of what the light tenants use, and at most maxSteadyShare of it.
	// So it stays light while it grows with the others, or by itself up to that factor.
	growthFactor   = 2
	maxSteadyShare = 1. / 3
	// historyTime is the time constant of the usual shares.
	historyTime = time.Minute
	// Once a tenant has had waiters without a break for maxRecordedBacklog, it asks for more than it gets, and only what its credit
	// pays is recorded. After maxSteadyBacklog it is saturating: it regains no credit, and its usual share is held as it is and sets
	// the pacer's minimum. Saturating tenants then share by weight alone, and together they keep the capacity that they usually have.
	maxRecordedBacklog = 250 * time.Millisecond
	maxSteadyBacklog   = 3 * time.Second
	// A saturating tenant that got less than drainFactor times its usual share until then has not grown: a stall or an overload
	// delayed it. It gets at least that much from then on, or it would wait for as long as tenants that have grown are beside it.
	drainFactor = 1.5
	// maxSaturatingShare bounds the usual shares of the saturating tenants together.
	maxSaturatingShare = 0.8
)

// decayingSum is a sum in which each term loses weight with the time constant historyTime.
type decayingSum struct {
	value     float64
	updatedAt time.Time
}

// add returns the new value.
func (d *decayingSum) add(now time.Time, term float64) float64 {
	// Decaying in steps saves most calls of Exp.
	if elapsed := now.Sub(d.updatedAt); elapsed >= historyTime/100 {
		d.value, d.updatedAt = d.value*math.Exp(-float64(elapsed)/float64(historyTime)), now
	}
	d.value += term
	return d.value
}

// usageHistory tells a tenant that is large from one that has grown. Weights alone cannot: beside ten noisy tenants, the fair
// share of a CPU scheduler is less than its largest steady tenant needs.
//
// Invariant: usualCost advances at the same rate whichever tenants are saturating. If it followed the light tenants alone, each
// tenant that lost its credit would lower that of the others, and a load that had stalled once would never recover.
type usageHistory struct {
	total decayingSum
	// usualCost is the cost that tenants have paid with their own credit so far, plus the saturating tenants' usual shares.
	usualCost       float64
	saturatingShare float64
}

// tenantHistory is one tenant's part of a usageHistory.
type tenantHistory struct {
	usage decayingSum
	// creditedCost is the usualCost for which the tenant has been given credit.
	creditedCost float64
	// excessCost is what the tenant got beyond a full credit and drainFactor times its usual share, from the start of its backlog
	// until it was saturating.
	excessCost float64
	// drainCost is that share less the fair one since then, and fairTime the scheduler's virtual time up to which it counts.
	drainCost, fairTime float64
}

// recordUsage adds a grant of a tenant that has had waiters for backlogAge. creditCost is the part that its own credit paid.
// The result is what that adds to usualCost.
func (h *usageHistory) recordUsage(now time.Time, tenant *tenantHistory, cost, creditCost float64, backlogAge time.Duration) (usualCost float64) {
	if backlogAge < maxSteadyBacklog {
		tenant.excessCost += cost
	}
	if backlogAge >= maxRecordedBacklog {
		cost = creditCost
	}
	h.total.add(now, cost)
	tenant.usage.add(now, cost)
	usualCost = creditCost / (1 - h.saturatingShare)
	h.usualCost += usualCost
	return usualCost
}

// takeShare returns a tenant's usual share, and the usualCost since the previous call.
func (h *usageHistory) takeShare(now time.Time, tenant *tenantHistory) (share, usualCost float64) {
	usualCost, tenant.creditedCost = h.usualCost-tenant.creditedCost, h.usualCost
	if failpoint.IsSet("disable/steady-credit") {
		return 0, usualCost
	}
	return min(tenant.usage.add(now, 0)/max(h.total.add(now, 0), 1), maxSteadyShare), usualCost
}

// takeCredit returns the cost that a tenant has regained since the previous call.
func (h *usageHistory) takeCredit(now time.Time, tenant *tenantHistory) float64 {
	share, usualCost := h.takeShare(now, tenant)
	tenant.excessCost -= drainFactor * share * usualCost
	return usualCost * min(growthFactor*share, maxSteadyShare)
}

// updateBackloggedLocked gives the tenants that have waiters their credit, and sums the usual shares of the saturating ones.
func (s *Scheduler) updateBackloggedLocked() {
	s.history.saturatingShare = 0
	if len(s.backlogged) == 0 {
		return
	}
	now := s.getNow()
	for _, f := range s.backlogged {
		if f.getBacklogAge(now) >= maxSteadyBacklog {
			s.holdShareLocked(now, f)
		} else if credit := s.history.takeCredit(now, &f.history); credit > 0 {
			s.addCreditLocked(f, credit)
		}
		f.history.fairTime = s.virtualTime
	}
}

// holdShareLocked replaces takeCredit for a saturating tenant.
func (s *Scheduler) holdShareLocked(now time.Time, f *flow) {
	h, tenant := &s.history, &f.history
	share, usualCost := h.takeShare(now, tenant)
	h.total.add(now, share*usualCost)
	tenant.usage.add(now, share*usualCost)
	h.saturatingShare = min(h.saturatingShare+share, maxSaturatingShare)
	if tenant.excessCost > 0 || failpoint.IsSet("disable/drain-share") {
		return
	}
	tenant.drainCost = max(tenant.drainCost+drainFactor*share*usualCost-(s.virtualTime-tenant.fairTime)*f.weight, -s.credit)
	if cost := min(tenant.drainCost, s.credit+(f.virtualTime-s.virtualTime)*f.weight); cost > 0 {
		// It is not the tenant's own credit, which would advance usualCost, but a part of the paced rate.
		f.virtualTime, f.pacedCost = f.virtualTime-cost/f.weight, f.pacedCost+cost
		s.pacer.chargeCost(cost)
	}
	tenant.drainCost = min(tenant.drainCost, 0)
}
