package quota

import (
	"math/rand/v2"
	"time"

	"github.com/zorvane/zorvane/internal/tenant"
)

// leaseRequest asks a tenant's owner for tokens.
type leaseRequest struct {
	Tenant tenant.Ref
	// Gateway is empty if the request only reports the balance of another ledger.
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
	// UsedBurst is the part of the burst that is not refilled yet since the gateway's last grant, which had the OwnerID GrantorID.
	// The grantor itself ignores it, since it lacks the refill of a round trip.
	UsedBurst Amount
	GrantorID uint64
	// DebtID is not zero if the request only reports that another ledger has the negative balance -Debt.
	DebtID uint64
	Debt   Amount
}

// leaseGrant answers a leaseRequest.
type leaseGrant struct {
	// Refusal is zero if Cost was paid.
	Refusal Refusal
	// Tokens is the granted part of Prefetch.
	Tokens Amount
	// OthersRate is the rate that all other gateways admit.
	OthersRate Amount
	// UsedBurst is what the bucket lacks after this grant, without any debt. It is zero if the ledger has another quota.
	UsedBurst Amount
	// OwnerID is [ledger.ownerID].
	OwnerID uint64
	// DebtReply is set only in the answer to a debt report. It is the receiver's own report, whose Debt may be zero.
	DebtReply *leaseRequest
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
	// debtID identifies the last request over the burst. A ledger applies each debt once, because a report is late by its latency.
	debtID uint64
	// ownerID identifies the owner's process, since a restart keeps its name and loses its ledgers.
	ownerID uint64
	// grantorID is the ownerID of the ledger that last granted the tokens which this one lacks, or 0 if that is unknown.
	grantorID uint64
}

func newLedger(now time.Duration, request *leaseRequest) *ledger {
	return &ledger{bucket: newBucket(now, request.Quota), revision: request.Revision, rates: map[string]rateMeter{}}
}

func (l *ledger) updateQuota(now time.Duration, request *leaseRequest) {
	if request.Revision > l.revision {
		l.revision = request.Revision
		l.bucket.setQuota(now, request.Quota)
	}
}

func (l *ledger) grantLease(now time.Duration, request *leaseRequest) leaseGrant {
	l.updateQuota(now, request)
	if request.DebtID != 0 {
		l.applyDebtReport(now, request)
		return leaseGrant{DebtReply: l.describeDebt(now, request.Tenant)}
	}
	if request.Gateway != "" {
		l.rates[request.Gateway] = rateMeter{rate: request.Rate, updatedAt: now + reportLifetime}
	}

	grant := leaseGrant{OwnerID: l.ownerID, OthersRate: l.sumRates(now).subtract(request.Rate).atLeast(Amount{})}
	l.bucket.refill(now)
	if request.RefusalAge > 0 {
		// The previous owner's bucket was empty, so a change of owner must not bring a new burst.
		l.bucket.balance = l.bucket.balance.atMost(l.bucket.quota.Rate.scale(request.RefusalAge.Seconds()))
	}
	isSameQuota := request.Quota == l.bucket.quota
	if remaining := request.Quota.Burst.subtract(request.UsedBurst); isSameQuota && request.GrantorID != l.ownerID && !remaining.covers(l.bucket.balance) {
		l.bucket.balance, l.grantorID = l.bucket.balance.atMost(remaining), request.GrantorID
	}
	if request.Gateway != "" {
		l.grantorID = l.ownerID
	}
	if request.Cost != (Amount{}) {
		grant.Refusal = l.bucket.take(now, request.Cost, request.Held)
	}
	if !grant.Refusal.IsRefused() {
		if !l.bucket.quota.Burst.covers(request.Cost) {
			l.debtID = rand.Uint64() | 1
		}
		// Half of the balance stays for the other gateways.
		grant.Tokens = request.Prefetch.atMost(l.bucket.balance.scale(0.5)).atLeast(Amount{})
		l.bucket.balance = l.bucket.balance.subtract(grant.Tokens)
	}
	if isSameQuota {
		grant.UsedBurst = request.Quota.Burst.subtract(l.bucket.balance.atLeast(Amount{}))
	}
	return grant
}

// isSignificant reports whether amount, in some resource, takes over a second to refill and is over a tenth of the burst.
func (l *ledger) isSignificant(amount Amount) bool {
	return !l.bucket.quota.Rate.atLeast(l.bucket.quota.Burst.scale(evenLeaseFraction + demandLeaseFraction)).covers(amount)
}

// isDepleted reports whether a new ledger would let the tenant exceed its quota noticeably.
func (l *ledger) isDepleted() bool {
	return l.isSignificant(l.bucket.quota.Burst.subtract(l.bucket.balance))
}

// newReport returns the request that lowers another ledger to this one's balance, or nil unless that is depleted.
func (l *ledger) newReport(now time.Duration, ref tenant.Ref) *leaseRequest {
	if l.bucket.refill(now); !l.isDepleted() {
		return nil
	}
	if report := l.newDebtReport(now, ref); report != nil {
		return report
	}
	usedBurst := l.bucket.quota.Burst.subtract(l.bucket.balance.atLeast(Amount{}))
	return &leaseRequest{Tenant: ref, Quota: l.bucket.quota, Revision: l.revision, UsedBurst: usedBurst, GrantorID: l.grantorID}
}

// newDebtReport returns nil unless the ledger has a debt that takes over a second to pay off.
func (l *ledger) newDebtReport(now time.Duration, ref tenant.Ref) *leaseRequest {
	if l.debtID == 0 {
		return nil
	}
	report := l.describeDebt(now, ref)
	if l.bucket.quota.Rate.covers(report.Debt) {
		return nil
	}
	return report
}

func (l *ledger) describeDebt(now time.Duration, ref tenant.Ref) *leaseRequest {
	l.bucket.refill(now)
	debt := l.bucket.balance.scale(-1).atLeast(Amount{})
	return &leaseRequest{Tenant: ref, Quota: l.bucket.quota, Revision: l.revision, DebtID: l.debtID, Debt: debt}
}

func (l *ledger) applyDebtReport(now time.Duration, report *leaseRequest) {
	if report.DebtID == l.debtID || report.Quota != l.bucket.quota {
		return
	}
	l.debtID = report.DebtID
	l.bucket.refill(now)
	for resource, debt := range report.Debt {
		if debt > 0 {
			l.bucket.balance[resource] = min(l.bucket.balance[resource], -debt)
		}
	}
}

// applyDebtReply lowers the debt to what another ledger has left of it. That ledger may have paid it under a quota that this one never saw.
func (l *ledger) applyDebtReply(now time.Duration, reply *leaseRequest) {
	l.updateQuota(now, reply)
	if reply.DebtID == l.debtID && reply.Quota == l.bucket.quota {
		l.bucket.refill(now)
		l.bucket.balance = l.bucket.balance.atLeast(reply.Debt.scale(-1))
	}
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
