package fairqueue

import (
	"math"
	"time"
)

const (
	// spareTarget is the fraction of the machine that the busiest tenants leave free while other tenants are active.
	spareTarget = 0.15
	// minSlotFraction is the part of the slots below which no tenant is paced. It is more than the largest tenant of the
	// reference workload uses, and bounds the loss when something else keeps the machine busy.
	minSlotFraction = 0.2
	// In each paceInterval, the rate changes by paceGain times the difference from spareTarget.
	paceInterval = 50 * time.Millisecond
	paceGain     = 1.5
	// paceBurst covers the lateness of timers.
	paceBurst = 5 * time.Millisecond
	// sharingPeriod is how long after its last grant a tenant counts as active.
	sharingPeriod = 3 * time.Second
)

// pacer limits the rate at which a scheduler's virtual time advances, and so what its busiest tenants use. Fair queueing orders
// the work inside one process only. Without a limit, a tenant that fills every slot saturates the machine, and other tenants
// wait for a processor in each process that their requests pass through. A pacer does no I/O.
//
// Invariant: a tenant is paced only while another is active, and never below minSlotFraction of the slots.
type pacer struct {
	slotCount float64
	// rate is in virtual time per unit of time: slots for a tenant of weight 1. It is +Inf while nothing is paced.
	rate      float64
	allowance float64
	filledAt  time.Time

	// advanced is the virtual time since updatedAt.
	advanced  float64
	updatedAt time.Time

	lastTenant string
	sharedAt   time.Time
}

func (p *pacer) recordTenant(now time.Time, tenant string) {
	if tenant != p.lastTenant {
		if p.lastTenant != "" {
			p.sharedAt = now
		}
		p.lastTenant = tenant
	}
}

// getDelay returns the time until the virtual time may advance again.
func (p *pacer) getDelay(now time.Time) time.Duration {
	if math.IsInf(p.rate, 1) {
		return 0
	}
	p.allowance, p.filledAt = min(p.allowance+p.rate*float64(now.Sub(p.filledAt)), p.rate*float64(paceBurst)), now
	return time.Duration(max(-p.allowance/p.rate, 0))
}

// recordAdvance charges virtual time that a tenant of weight has added. measureSpare is called at most once per paceInterval,
// and not for a load that cannot be paced.
func (p *pacer) recordAdvance(now time.Time, amount, weight float64, measureSpare func() float64) {
	p.advanced += amount
	if !math.IsInf(p.rate, 1) {
		// The bound keeps a tenant of tiny weight from putting the others in debt.
		p.allowance = max(p.allowance-amount, -p.rate*float64(2*paceInterval))
	}
	elapsed := now.Sub(p.updatedAt)
	if elapsed < paceInterval {
		return
	}
	usedRate, minRate := p.advanced/float64(elapsed), minSlotFraction*p.slotCount/weight
	p.advanced, p.updatedAt = 0, now
	if now.Sub(p.sharedAt) > sharingPeriod || usedRate < minRate/4 {
		p.rate = math.Inf(1)
		return
	}
	factor := 1 + paceGain*(measureSpare()-spareTarget)
	if factor < 1 {
		p.rate = min(p.rate, usedRate)
	}
	// A rate far above the one in use would take long to have an effect.
	p.rate = max(min(p.rate*factor, 2*usedRate), minRate)
}
