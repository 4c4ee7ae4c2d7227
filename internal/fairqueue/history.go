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
}

// recordUsage adds a grant of a tenant that has had waiters for backlogAge. creditCost is the part that its own credit paid.
// The result is what that adds to usualCost.
func (h *usageHistory) recordUsage(now time.Time, tenant *tenantHistory, cost, creditCost float64, backlogAge time.Duration) (usualCost float64) {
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
	return usualCost * min(growthFactor*share, maxSteadyShare)
}

// holdShare replaces takeCredit for a saturating tenant. It returns the tenant's usual share.
func (h *usageHistory) holdShare(now time.Time, tenant *tenantHistory) float64 {
	share, usualCost := h.takeShare(now, tenant)
	h.total.add(now, share*usualCost)
	tenant.usage.add(now, share*usualCost)
	return share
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
			s.history.saturatingShare = min(s.history.saturatingShare+s.history.holdShare(now, &f.history), maxSaturatingShare)
		} else if credit := s.history.takeCredit(now, &f.history); credit > 0 {
			s.addCreditLocked(f, credit)
		}
	}
}
