package quota

import "time"

const (
	// Gateways together hold at most evenLeaseFraction of the burst, divided evenly, plus demandLeaseFraction of it, divided
	// by admitted rate. Held tokens add to the burst, so the sum is the error of the protocol.
	evenLeaseFraction   = 0.05
	demandLeaseFraction = 0.05
	// minRequestInterval bounds the rate of prefetches, and of refused lease requests, for one tenant on one gateway.
	minRequestInterval = 20 * time.Millisecond
	// prefetchHorizon is how long tokens must last at the admitted rate for a lease to need no prefetch, whatever its target.
	prefetchHorizon = 5 * time.Second
	// maxRefusalAge bounds how long a refusal is repeated without asking the owner again.
	maxRefusalAge = time.Second
	// reportInterval is how often a gateway with a high rate reports it, even if it needs no tokens.
	reportInterval = 500 * time.Millisecond
	// throttledPeriod is how long after its last refusal a tenant counts as over its quota.
	throttledPeriod = 2 * time.Second
	// idleTimeout is how long rate reports, and unused tokens beyond the even share, are kept.
	idleTimeout = time.Minute
)

// cluster holds the settings that all leases of a gateway share.
type cluster struct {
	gatewayCount int
	// reportedByteRate is the cluster-wide byte rate from which the owner must know a tenant's rate.
	reportedByteRate float64
}

// lease is one gateway's state for one tenant. It does no I/O: the caller sends each leaseRequest that it returns, and then
// passes the outcome to applyGrant or applyFailure.
//
// Invariants:
//  1. While the owner answers, every admitted request is paid for with tokens from the owner's ledger, or with the even share
//     that each lease starts with. That equals tokens which were leased long ago, and spares a small tenant a call from each gateway.
//  2. While the owner answers, a request is refused only if the ledger refused it, or refused another and the time that it
//     named has not passed. An empty lease is never a reason, so a gateway that has not seen the tenant refuses nothing.
type lease struct {
	quota    Quota
	revision int64
	tokens   Amount
	// hasInitialTokens is set once tokens has received the even share of quota.
	hasInitialTokens bool
	// uncheckedTokens is the part of tokens for which check has not passed a request yet. A request is charged only after it has
	// waited and been decoded, so the same tokens would otherwise pass every request that arrives meanwhile.
	uncheckedTokens Amount
	admitted        rateMeter
	// othersRate is what the other gateways admitted at the time of the last grant.
	othersRate Amount

	// usedBurst is from the last grant, which the owner grantorID made at grantedAt.
	usedBurst Amount
	grantorID uint64
	grantedAt time.Duration

	// ownerName is the gateway that was last asked.
	ownerName     string
	isPrefetching bool
	requestedAt   time.Duration

	// Until retryAt, requests that tokens cannot pay for get refusal, whose Wait counts from refusedAt.
	refusal     Refusal
	refusedCost Amount
	refusedAt   time.Duration
	retryAt     time.Duration

	// fallback pays for requests while the owner does not answer. It is nil until that first happens.
	fallback *bucket
}

// setQuota applies the quota of a newer metastore revision. Tokens and refusals of a different quota are dropped.
func (l *lease) setQuota(quota Quota, revision int64) {
	if quota != l.quota && revision >= l.revision {
		*l = lease{quota: quota, revision: revision, admitted: l.admitted, othersRate: l.othersRate, isPrefetching: l.isPrefetching}
	}
	l.revision = max(l.revision, revision) // The ledger may have seen another quota between two equal ones.
}

// check predicts, before a request's cost is known, whether it would be refused. It assumes the cost of the last refused
// request. While the tenant is throttled it passes requests at twice the quota at most, so few are decoded in vain.
func (l *lease) check(now time.Duration) Refusal {
	if !l.isThrottled(now) {
		return Refusal{}
	}
	if l.uncheckedTokens = l.uncheckedTokens.atMost(l.tokens); l.uncheckedTokens.covers(l.refusedCost) {
		l.uncheckedTokens = l.uncheckedTokens.subtract(l.refusedCost)
		return Refusal{}
	}
	if now < l.retryAt {
		return l.repeatRefusal(now)
	}
	resource := l.refusal.Resource
	l.retryAt = now + limitInterval(l.refusedCost[resource]/l.quota.Rate[resource]/2)
	return Refusal{}
}

// take pays for cost from the lease. If isPaid is false, the returned request decides. Otherwise the request, if not nil,
// is a prefetch to send in the background.
func (l *lease) take(now time.Duration, cost Amount, settings cluster) (isPaid bool, request *leaseRequest) {
	if !l.hasInitialTokens {
		l.tokens, l.hasInitialTokens = l.tokens.atLeast(l.getEvenShare(settings)), true
	} else if now-l.admitted.updatedAt > idleTimeout {
		l.tokens = l.tokens.atMost(l.getEvenShare(settings))
	}
	held := l.tokens.atMost(cost)
	l.tokens = l.tokens.subtract(held)
	if held != cost {
		request = l.newRequest(now, settings)
		request.Cost, request.Held = cost, held
		return false, request
	}
	l.admitted.record(now, cost)
	if l.isPrefetching || now-l.requestedAt < minRequestInterval {
		return true, nil
	}
	isLow := !l.tokens.covers(l.getTarget(now, settings).scale(0.5).atMost(l.admitted.rate.scale(prefetchHorizon.Seconds())))
	// The second term keeps othersRate current, so that it falls when the tenant's traffic through other gateways ends.
	isHighRate := l.admitted.rate[PlacementBytes]*float64(2*settings.gatewayCount) > settings.reportedByteRate ||
		l.othersRate[PlacementBytes] > settings.reportedByteRate/2
	if isLow || isHighRate && now-l.requestedAt >= reportInterval {
		return true, l.newRequest(now, settings)
	}
	return true, nil
}

// newRequest returns a request that tops the lease up to its target, unless another request in flight does.
func (l *lease) newRequest(now time.Duration, settings cluster) *leaseRequest {
	request := &leaseRequest{Quota: l.quota, Revision: l.revision, Rate: l.admitted.getRate(now)}
	if !l.isPrefetching {
		request.Prefetch = l.getTarget(now, settings).subtract(l.tokens).atLeast(Amount{})
		l.isPrefetching = request.Prefetch != Amount{}
	}
	l.requestedAt = now
	return request
}

// addressRequest prepares request for the owner with the given name.
func (l *lease) addressRequest(now time.Duration, request *leaseRequest, ownerName string) {
	if ownerName != l.ownerName && l.isThrottled(now) {
		request.RefusalAge = max(now-l.refusedAt, 1)
	}
	request.UsedBurst, request.GrantorID = Amount{}, l.grantorID
	if request.Quota == l.quota {
		request.UsedBurst = l.usedBurst.subtract(l.quota.Rate.scale((now - l.grantedAt).Seconds())).atLeast(Amount{})
	}
	l.ownerName = ownerName
}

func (l *lease) getEvenShare(settings cluster) Amount {
	return l.quota.Burst.scale(evenLeaseFraction / float64(settings.gatewayCount))
}

// getTarget returns the number of tokens that this gateway should hold.
func (l *lease) getTarget(now time.Duration, settings cluster) Amount {
	ownRate := l.admitted.getRate(now)[Bytes]
	demandShare := ownRate / (ownRate + l.othersRate[Bytes] + 1)
	return l.getEvenShare(settings).add(l.quota.Burst.scale(demandLeaseFraction * demandShare))
}

// applyGrant records the owner's answer to request, and returns the decision on request.Cost.
func (l *lease) applyGrant(now time.Duration, request *leaseRequest, grant leaseGrant) Refusal {
	l.finishRequest(request)
	l.othersRate = grant.OthersRate
	if request.Quota == l.quota {
		l.tokens, l.uncheckedTokens = l.tokens.add(grant.Tokens), l.uncheckedTokens.atMost(l.tokens).add(grant.Tokens)
		l.usedBurst, l.grantorID, l.grantedAt = grant.UsedBurst, grant.OwnerID, now
	}
	return l.recordDecision(now, request, grant.Refusal)
}

// applyFailure records that no owner answered request, and decides on request.Cost without one. The gateway then
// admits the part of the quota that the other gateways did not use at the time of the last grant.
func (l *lease) applyFailure(now time.Duration, request *leaseRequest, settings cluster) Refusal {
	l.finishRequest(request)
	if request.Cost == (Amount{}) {
		return Refusal{}
	}
	var quota Quota
	for resource, rate := range l.quota.Rate {
		share := max(1-l.othersRate[resource]/rate, evenLeaseFraction/float64(settings.gatewayCount))
		quota.Rate[resource], quota.Burst[resource] = rate*share, l.quota.Burst[resource]*share
	}
	isNew := l.fallback == nil
	if isNew {
		l.fallback = new(newBucket(now, quota))
	}
	if l.isThrottled(now) && (isNew || l.refusedAt > l.fallback.updatedAt) {
		// The last refusal came from the ledger, so the tenant has no burst left.
		*l.fallback = bucket{quota: quota, updatedAt: now}
	}
	l.fallback.setQuota(now, quota)
	return l.recordDecision(now, request, l.fallback.take(now, request.Cost, request.Held))
}

func (l *lease) finishRequest(request *leaseRequest) {
	if request.Prefetch != (Amount{}) {
		l.isPrefetching = false
	}
}

func (l *lease) recordDecision(now time.Duration, request *leaseRequest, refusal Refusal) Refusal {
	if !refusal.IsRefused() {
		l.admitted.record(now, request.Cost)
		return refusal
	}
	if request.Quota == l.quota {
		l.tokens = l.tokens.add(request.Held)
		l.refusal, l.refusedCost, l.refusedAt = refusal, request.Cost, now
		// Waiting lets tokens accumulate for one larger grant. It must not let the bucket overflow.
		batchWait := limitInterval(l.quota.Burst[refusal.Resource] / l.quota.Rate[refusal.Resource] / 8)
		l.retryAt = now + min(max(refusal.Wait, batchWait), maxRefusalAge)
	}
	return refusal
}

func (l *lease) isThrottled(now time.Duration) bool {
	return l.refusal.IsRefused() && now-l.refusedAt < throttledPeriod
}

func (l *lease) repeatRefusal(now time.Duration) Refusal {
	return Refusal{Resource: l.refusal.Resource, Wait: max(l.refusedAt+l.refusal.Wait, l.retryAt) - now}
}

// limitInterval converts seconds to a duration of at most minRequestInterval.
func limitInterval(seconds float64) time.Duration {
	return time.Duration(min(seconds, minRequestInterval.Seconds()) * float64(time.Second))
}
