package fairqueue

import (
	"math"
	"time"

	"github.com/zorvane/zorvane/internal/cputime"
	"github.com/zorvane/zorvane/internal/failpoint"
)

const (
	// The busy tenants together are never paced below minUsageRatio times what the light tenants use. That is more than the
	// largest tenant of the reference workload uses, so a load that is evenly too high still reaches the peak.
	minUsageRatio = 0.33
	// An elastic ratio falls linearly to minElasticFactor of that as the headroom falls to -elasticHeadroom, and returns like minFactor.
	minElasticFactor, elasticHeadroom = 0.2, 0.1
	// Nor below minSlotFraction of the slots, up to maxMinSlots. That bounds the loss when something else keeps the machine busy.
	minSlotFraction = 0.04
	maxMinSlots     = 0.4
	// The rate is updated after each paceInterval, or after each idleInterval while every tenant is light.
	paceInterval = 50 * time.Millisecond
	idleInterval = 250 * time.Millisecond
	// An update changes the rate by a gain times the headroom. A percentile of latency is decided by the worst moments, so
	// the rate falls faster than it rises, and rises slowest in the recoveryPeriod after an overload.
	increaseGain   = 0.15
	recoveryGain   = 0.04
	recoveryPeriod = 5 * time.Second
	// maxDecrease is the largest fraction of the rate that one update takes.
	maxDecrease = 0.5
	// Below a headroom of -1, the minimums shrink with its square, to minCollapseFactor. The light tenants alone may then be too many.
	// The factor returns to 1 with the time constant collapseTime, so that the backlog drains first.
	minCollapseFactor = 0.05
	collapseTime      = 400 * time.Millisecond
	decreaseGain      = 2.5
	// maxRateRatio bounds the rate by the one in use, so that a spike starts slowly and a decrease has an immediate effect.
	maxRateRatio = 1.5
	// lightTime is the time constant of the light tenants' usage. It is short, so that the minimum follows a load that grows evenly.
	lightTime = 150 * time.Millisecond
	// usageTime is the time constant with which the highest recent usage is forgotten.
	usageTime = 500 * time.Millisecond
	// The rate is at least the slot count times the square of headroom/ampleHeadroom, so a spike on an idle machine is not slowed.
	ampleHeadroom = 0.5
	// baselineDelay covers the work that requests cause after their replies, such as uploads.
	baselineDelay = 3 * time.Second
	// paceBurst covers the lateness of timers.
	paceBurst = 8 * time.Millisecond
	// sharingPeriod is how long after its last grant a tenant counts as active.
	sharingPeriod = 3 * time.Second
	// A machine has headroom while minSpareFraction of it is idle, and the square root of its processor count times spareFactor.
	minSpareFraction = 0.15
	spareFactor      = 0.45
)

// MeasureHeadroom returns the fraction of a resource that could still be used without delaying anyone, at most 1, over the
// time since the previous call. It is negative if the resource is overloaded. isBaseline means that pacing has had nothing left to
// take from the busy tenants for a while, so that what is measured now is the resource's usual state.
type MeasureHeadroom func(isBaseline bool) float64

// NewCPUHeadroom returns the headroom of the processors that this process may run on.
func NewCPUHeadroom() MeasureHeadroom {
	var meter cputime.Meter
	return func(bool) float64 {
		spareFraction, processorCount := meter.MeasureSpare()
		// For the same wait, a small machine needs a larger fraction of idle time.
		return spareFraction - max(minSpareFraction, spareFactor/math.Sqrt(max(float64(processorCount), 2)))
	}
}

// pacer limits the slots that a scheduler's busy tenants use together, by limiting how fast its virtual time advances. Fair
// queueing orders the work inside one process only. Without a limit, a tenant that fills every slot saturates the machine or the
// queue, and other tenants wait in each process that their requests pass through.
//
// Invariant: tenants are paced only while a light one is active, and never below the minimums above.
type pacer struct {
	resources           []MeasureHeadroom
	slotCount, minSlots float64
	// rate is in slots. It is +Inf while nothing is paced.
	rate      float64
	minFactor float64
	allowance float64
	filledAt  time.Time

	// elasticFactor multiplies minUsageRatio. It stays 1 unless isElastic is set.
	elasticFactor float64
	isElastic     bool

	// busyCost is what the pacer has allowed since updatedAt, and minCost what the light tenants' usage entitles the others to.
	busyCost, minCost float64
	updatedAt         time.Time
	// entitledSlots is a moving average of the rate of minCost, and busySlots the highest recent usage of the busy tenants.
	entitledSlots, busySlots float64
	// aboveMinimumAt is when the busy tenants last used clearly more than their minimum.
	aboveMinimumAt, overloadedAt time.Time

	lastTenant, lastBusyTenant string
	sharedAt, lightAt, busyAt  time.Time
}

func newPacer(slotCount int, resources []MeasureHeadroom) *pacer {
	count := float64(slotCount)
	return &pacer{resources: resources, slotCount: count, minSlots: min(minSlotFraction*count, maxMinSlots), rate: math.Inf(1), minFactor: 1, elasticFactor: 1}
}

// SetElasticMinimum makes a CPU scheduler lower the busy tenants' minimum rate while there is no headroom. Call it before the first
// job. It suits work that causes as much again in other processes, as a decode does.
func (s *Scheduler) SetElasticMinimum() {
	if s.pacer != nil {
		s.pacer.isElastic = true
	}
}

func (p *pacer) recordTenant(now time.Time, tenant string, isLight bool) {
	if tenant != p.lastTenant {
		if p.lastTenant != "" {
			p.sharedAt = now
		}
		p.lastTenant = tenant
	}
	if isLight {
		p.lightAt = now
	} else {
		p.lastBusyTenant, p.busyAt = tenant, now
	}
	if now.Sub(p.updatedAt) >= idleInterval {
		p.updateRate(now)
	}
}

func (p *pacer) hasOtherBusyTenant(now time.Time, tenant string) bool {
	return now.Sub(p.busyAt) < sharingPeriod && tenant != p.lastBusyTenant
}

// allowCost returns the part of cost that the busy tenants may use now. If that is not all of it, delay is the time until the
// next call.
func (p *pacer) allowCost(now time.Time, cost float64) (allowed float64, delay time.Duration) {
	// Processes that update at the same times see the same headroom, and so keep equal rates. Otherwise a heavy tenant's requests
	// collect at the slowest gateway, and the others give its share away.
	if now.Sub(p.updatedAt) >= paceInterval/2 && !now.Truncate(paceInterval).Equal(p.updatedAt.Truncate(paceInterval)) {
		p.updateRate(now)
	}
	allowed = cost
	if !math.IsInf(p.rate, 1) {
		p.allowance = min(p.allowance+p.rate*float64(now.Sub(p.filledAt)), p.rate*float64(paceBurst))
		allowed = min(cost, max(p.allowance, 0))
		p.allowance, p.filledAt = p.allowance-allowed, now
		delay = time.Duration(math.Ceil(min((cost-allowed)/p.rate, float64(paceBurst/2))))
	}
	p.busyCost += allowed
	return allowed, delay
}

// chargeCost counts cost that was used without a call of allowCost.
func (p *pacer) chargeCost(cost float64) {
	p.busyCost += cost
	if !math.IsInf(p.rate, 1) {
		p.allowance = max(p.allowance-cost, -p.rate*float64(paceInterval))
	}
}

func (p *pacer) updateRate(now time.Time) {
	elapsed := float64(now.Sub(p.updatedAt))
	p.entitledSlots += (p.minCost/elapsed - p.entitledSlots) * min(elapsed/float64(lightTime), 1)
	p.busySlots = max(p.busyCost/elapsed, p.busySlots*math.Exp(-elapsed/float64(usageTime)))
	p.busyCost, p.minCost, p.updatedAt = 0, 0, now
	minRate := max(p.minSlots, p.entitledSlots)
	if p.busySlots > maxRateRatio*minRate {
		p.aboveMinimumAt = now
	}
	if now.Sub(p.sharedAt) > sharingPeriod || now.Sub(p.lightAt) > sharingPeriod || failpoint.IsSet("disable/pacing") {
		p.rate = math.Inf(1)
		return
	}
	headroom := 1.0
	for _, measure := range p.resources {
		headroom = min(headroom, measure(now.Sub(p.aboveMinimumAt) > baselineDelay))
	}
	p.minFactor = min(p.minFactor*math.Exp(elapsed/float64(collapseTime)), 1)
	if p.isElastic && !failpoint.IsSet("disable/elastic-minimum") {
		p.elasticFactor = max(min(p.elasticFactor*math.Exp(elapsed/float64(collapseTime)), 1, 1+headroom/elasticHeadroom), minElasticFactor)
	}
	if headroom < 0 {
		p.rate, p.overloadedAt = min(p.rate, p.busySlots)*(1-min(-decreaseGain*headroom, maxDecrease)), now
		p.minFactor = max(min(p.minFactor, 1/(headroom*headroom)), minCollapseFactor)
	} else {
		gain := increaseGain
		if now.Sub(p.overloadedAt) < recoveryPeriod {
			gain = recoveryGain
		}
		p.rate = min(p.rate, p.slotCount)
		// A step that grows more slowly than the rate makes the rates of the processes that share a resource converge.
		p.rate = min(p.rate+gain*headroom*math.Sqrt(p.rate*p.slotCount), maxRateRatio*p.busySlots)
	}
	ampleRatio := max(headroom, 0) / ampleHeadroom
	p.rate = max(p.rate, minRate*p.minFactor, p.slotCount*ampleRatio*ampleRatio)
}
