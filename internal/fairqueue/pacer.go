package fairqueue

import (
	"math"
	"time"

	"github.com/zorvane/zorvane/internal/cputime"
	"github.com/zorvane/zorvane/internal/failpoint"
)

const (
	// No tenant is paced below minUsageRatio times what the light tenants use together. That is more than the largest tenant of the
	// reference workload uses, so a load that is evenly too high still reaches the peak.
	minUsageRatio = 0.25
	// Nor below minSlotFraction of the slots, up to maxMinSlots. That bounds the loss when something else keeps the machine busy.
	minSlotFraction, maxMinSlots = 0.04, 0.4
	// In each paceInterval, the rate changes by paceGain times the headroom.
	paceInterval = 50 * time.Millisecond
	paceGain     = 1.5
	// peakDecay is what remains of the highest recent rate after each paceInterval.
	peakDecay = 0.85
	// Pacing ends when there is ampleHeadroom, and no resource was overloaded for recoveryPeriod.
	ampleHeadroom  = 0.1
	recoveryPeriod = 2 * time.Second
	// paceBurst covers the lateness of timers.
	paceBurst = 8 * time.Millisecond
	// sharingPeriod is how long after its last grant a tenant counts as active.
	sharingPeriod = 3 * time.Second
)

// MeasureHeadroom returns the fraction of a resource that could still be used without delaying anyone, from -0.5 to 1, over the
// time since the previous call. It is negative if the resource is overloaded.
type MeasureHeadroom func() float64

// NewCPUHeadroom returns the headroom of the processors that this process may run on.
func NewCPUHeadroom() MeasureHeadroom {
	var meter cputime.Meter
	return func() float64 {
		spareFraction, processorCount := meter.MeasureSpare()
		// For the same wait, a small machine needs a larger fraction of idle time.
		return spareFraction - max(0.15, 0.45/math.Sqrt(max(float64(processorCount), 2)))
	}
}

// pacer limits the rate at which a scheduler's virtual time advances, and so what its busiest tenants use. Fair queueing orders
// the work inside one process only. Without a limit, a tenant that fills every slot saturates the machine or the queue, and other
// tenants wait in each process that their requests pass through.
//
// Invariant: a tenant is paced only while another is active, and never below the minimums above.
type pacer struct {
	resources []MeasureHeadroom
	minSlots  float64
	// rate is in virtual time per unit of time: slots for a tenant of weight 1. It is +Inf while nothing is paced.
	rate      float64
	allowance float64
	filledAt  time.Time

	// advanced is the virtual time since updatedAt, and lightCost what the light tenants used.
	advanced, lightCost float64
	updatedAt           time.Time
	// lightSlots is a moving average of the light tenants' usage.
	lightSlots   float64
	peakRate     float64
	overloadedAt time.Time

	lastTenant string
	sharedAt   time.Time
}

func newPacer(slotCount int, resources []MeasureHeadroom) *pacer {
	return &pacer{resources: resources, minSlots: min(minSlotFraction*float64(slotCount), maxMinSlots), rate: math.Inf(1)}
}

func (p *pacer) recordTenant(now time.Time, tenant string) {
	if tenant != p.lastTenant {
		if p.lastTenant != "" {
			p.sharedAt = now
		}
		p.lastTenant = tenant
	}
}

// advance returns the part of amount by which the virtual time may advance now for a tenant of weight. If that is not all of
// it, delay is the time until the next call.
func (p *pacer) advance(now time.Time, amount, weight float64) (allowed float64, delay time.Duration) {
	if now.Sub(p.updatedAt) >= paceInterval {
		p.updateRate(now, weight)
	}
	allowed = amount
	if !math.IsInf(p.rate, 1) {
		p.allowance = min(p.allowance+p.rate*float64(now.Sub(p.filledAt)), p.rate*float64(paceBurst))
		allowed = min(amount, p.allowance)
		p.allowance, p.filledAt = p.allowance-allowed, now
		delay = time.Duration(math.Ceil(min((amount-allowed)/p.rate, float64(paceBurst/2))))
	}
	p.advanced += allowed
	return allowed, delay
}

func (p *pacer) updateRate(now time.Time, weight float64) {
	elapsed := float64(now.Sub(p.updatedAt))
	p.lightSlots += (p.lightCost/elapsed - p.lightSlots) * min(elapsed/float64(time.Second), 1)
	usedRate, minRate := p.advanced/elapsed, max(p.minSlots, minUsageRatio*p.lightSlots)/weight
	p.advanced, p.lightCost, p.updatedAt = 0, 0, now
	if now.Sub(p.sharedAt) > sharingPeriod || failpoint.IsSet("disable/pacing") {
		p.rate = math.Inf(1)
		return
	}
	headroom := 1.0
	for _, measure := range p.resources {
		headroom = min(headroom, measure())
	}
	p.peakRate = max(usedRate, p.peakRate*peakDecay)
	if headroom < 0 {
		p.rate, p.overloadedAt = min(p.rate, p.peakRate), now
	}
	if now.Sub(p.overloadedAt) > recoveryPeriod && (headroom > ampleHeadroom || math.IsInf(p.rate, 1)) {
		p.rate = math.Inf(1)
		return
	}
	// A rate far above the one in use would take long to have an effect.
	p.rate = max(min(p.rate*(1+paceGain*headroom), 2*p.peakRate), minRate)
}
