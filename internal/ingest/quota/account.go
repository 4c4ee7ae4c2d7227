package quota

import (
	"sync"

	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/tenant"
)

// Account admits one tenant's requests on one gateway. It is safe for concurrent use.
type Account struct {
	limiter *Limiter
	ref     tenant.Ref

	mutex sync.Mutex
	lease lease
}

// NewAccount returns an account with its initial tokens. Keep it for as long as the tenant exists.
func (l *Limiter) NewAccount(ref tenant.Ref) *Account {
	return &Account{limiter: l, ref: ref}
}

// Check refuses a request before its body is read if the tenant is known to be over its quota. It does no I/O and charges
// nothing. limits are the tenant's limits at the metastore revision given.
func (a *Account) Check(limits *tenant.Limits, revision int64) Refusal {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.lease.setQuota(NewQuota(*limits), revision)
	return a.lease.check(a.limiter.getNow())
}

// Charge admits or refuses a decoded request that passed Check. It waits for the owner if the lease cannot pay.
func (a *Account) Charge(cost Amount) Refusal {
	current := a.limiter.membership.Load()
	a.mutex.Lock()
	if failpoint.IsSet("disable/admission") {
		a.lease.tokens = a.lease.tokens.add(cost)
	}
	isPaid, request := a.lease.take(a.limiter.getNow(), cost, current.settings)
	a.mutex.Unlock()

	switch {
	case !isPaid:
		return a.sendRequest(current, request)
	case request != nil:
		go a.sendRequest(current, request)
	}
	return Refusal{}
}

// GetRates returns the tenant's admitted rate on this gateway, and this gateway's estimate of the rate on all gateways.
func (a *Account) GetRates() (localRate, clusterRate Amount) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	localRate = a.lease.admitted.getRate(a.limiter.getNow())
	return localRate, localRate.add(a.lease.othersRate)
}

// GetReportedRate returns the tenant's admitted rate on this gateway, or zero if it is idle. The moving average alone only
// approaches zero, which reads as traffic that is falling.
func (a *Account) GetReportedRate() Amount {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	now := a.limiter.getNow()
	if now-a.lease.admitted.updatedAt > 2*rateTimeConstant {
		return Amount{}
	}
	return a.lease.admitted.getRate(now)
}

// sendRequest asks the first that answers of the tenant's owner in current and its successors.
func (a *Account) sendRequest(current *membership, request *leaseRequest) Refusal {
	owners := current.findOwners(a.ref)
	request.Tenant, request.Gateway = a.ref, a.limiter.name
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for rank, owner := range owners {
		// This gateway may be the one that is cut off, and then a full bucket would add to what the others admit.
		if rank >= bucketCopyCount && owner.Name == a.limiter.name && a.lease.othersRate != (Amount{}) && !a.limiter.hasRemoteLeases(a.ref) {
			break
		}
		if !a.limiter.checkReachable(owner) {
			continue
		}
		a.lease.addressRequest(a.limiter.getNow(), request, owner.Name)
		a.mutex.Unlock()
		grant, err := a.limiter.requestLease(owner, request)
		a.mutex.Lock()
		if err == nil {
			return a.lease.applyGrant(a.limiter.getNow(), request, grant)
		}
	}
	if request.Cost != (Amount{}) {
		a.limiter.fallbackCount.Add(1)
	}
	return a.lease.applyFailure(a.limiter.getNow(), request, current.settings)
}
