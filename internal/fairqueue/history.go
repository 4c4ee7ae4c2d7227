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
	// Usage is not recorded once a tenant has had waiters without a break for maxRecordedBacklog, since it asks for more than it
	// gets. After maxSteadyBacklog its usual share goes to the pacer's minimum, and it regains no credit.
	// Saturating tenants then share by weight alone, and together they keep the capacity that they usually have.
	maxRecordedBacklog = 250 * time.Millisecond
	maxSteadyBacklog   = 3 * time.Second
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
type usageHistory struct {
	total decayingSum
	// lightCost is the cost that tenants have paid with their own credit so far.
	lightCost float64
}

// tenantHistory is one tenant's part of a usageHistory.
type tenantHistory struct {
	usage decayingSum
	// creditedCost is the lightCost for which the tenant has been given credit.
	creditedCost float64
}

// recordUsage adds a grant of a tenant that has had waiters for backlogAge. creditCost is the part that its own credit paid.
func (h *usageHistory) recordUsage(now time.Time, tenant *tenantHistory, cost, creditCost float64, backlogAge time.Duration) {
	h.lightCost += creditCost
	if backlogAge < maxRecordedBacklog {
		h.total.add(now, cost)
		tenant.usage.add(now, cost)
	}
}

// takeCredit returns the cost that a tenant has regained since the previous call.
func (h *usageHistory) takeCredit(now time.Time, tenant *tenantHistory) float64 {
	lightCost := h.lightCost - tenant.creditedCost
	tenant.creditedCost = h.lightCost
	if lightCost == 0 || failpoint.IsSet("disable/steady-credit") {
		return 0
	}
	return lightCost * min(growthFactor*tenant.usage.add(now, 0)/max(h.total.add(now, 0), 1), maxSteadyShare)
}
