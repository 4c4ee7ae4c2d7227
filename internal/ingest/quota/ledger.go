package quota

import (
	"time"

	"github.com/zorvane/zorvane/internal/tenant"
)

// leaseRequest asks a tenant's owner for tokens.
type leaseRequest struct {
	Tenant  tenant.Ref
	Gateway string
	// Quota is the tenant's quota at metastore revision Revision. The owner keeps the newest one that it has seen.
	Quota    Quota
	Revision int64
	// Cost is the charge of a request that waits for the answer, or zero. Held is the part that the gateway has tokens for.
	Cost Amount
	Held Amount
	// Prefetch is what the gateway asks for beyond Cost.
	Prefetch Amount
	// Rate is the rate that the gateway admits.
	Rate Amount
	// RefusalAge is set in the first request to another owner, if the previous one refused the tenant that long ago.
	RefusalAge time.Duration
}

// leaseGrant answers a leaseRequest.
type leaseGrant struct {
	// Refusal is zero if Cost was paid.
	Refusal Refusal
	// Tokens is the granted part of Prefetch.
	Tokens Amount
	// OthersRate is the rate that all other gateways admit.
	OthersRate Amount
}

// reportLifetime is how long a gateway's reported rate counts in full before it decays. It exceeds reportInterval.
const reportLifetime = time.Second

// ledger is the owner's state for one tenant: the one bucket from which every gateway's tokens come. It does no I/O.
//
// Invariant: over any period T the ledger grants at most Burst + Rate*T tokens, plus the excess of one request over Burst.
type ledger struct {
	bucket   bucket
	revision int64
	rates    map[string]rateMeter // By gateway name.
}

func newLedger(now time.Duration, request *leaseRequest) *ledger {
	return &ledger{bucket: newBucket(now, request.Quota), revision: request.Revision, rates: map[string]rateMeter{}}
}

func (l *ledger) grantLease(now time.Duration, request *leaseRequest) leaseGrant {
	if request.Revision > l.revision {
		l.revision = request.Revision
		l.bucket.setQuota(now, request.Quota)
	}
	l.rates[request.Gateway] = rateMeter{rate: request.Rate, updatedAt: now + reportLifetime}

	grant := leaseGrant{OthersRate: l.sumRates(now).subtract(request.Rate).atLeast(Amount{})}
	l.bucket.refill(now)
	if request.RefusalAge > 0 {
		// The previous owner's bucket was empty, so a change of owner must not bring a new burst.
		l.bucket.balance = l.bucket.balance.atMost(l.bucket.quota.Rate.scale(request.RefusalAge.Seconds()))
	}
	if request.Cost != (Amount{}) {
		grant.Refusal = l.bucket.take(now, request.Cost, request.Held)
	}
	if !grant.Refusal.IsRefused() {
		// Half of the balance stays for the other gateways.
		grant.Tokens = request.Prefetch.atMost(l.bucket.balance.scale(0.5)).atLeast(Amount{})
		l.bucket.balance = l.bucket.balance.subtract(grant.Tokens)
	}
	return grant
}

// sumRates returns the rate that the whole cluster admits.
func (l *ledger) sumRates(now time.Duration) Amount {
	var sum Amount
	for _, meter := range l.rates {
		sum = sum.add(meter.getRate(now))
	}
	return sum
}

// isIdle reports whether the ledger can be dropped, because it is unused and a new one would have the same balance.
func (l *ledger) isIdle(now time.Duration) bool {
	for gateway, meter := range l.rates {
		if now-meter.updatedAt > idleTimeout {
			delete(l.rates, gateway)
		}
	}
	l.bucket.refill(now)
	return len(l.rates) == 0 && l.bucket.balance.covers(l.bucket.quota.Burst)
}
