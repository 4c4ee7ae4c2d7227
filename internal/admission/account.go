package admission

import (
	"sync"

	"github.com/zorvane/zorvane/internal/failpoint"
	"github.com/zorvane/zorvane/internal/tenant"
)

// Account admits one tenant's requests on one gateway. It is safe for concurrent use.
type Account struct {
	limiter *Limiter
	ref     tenant.Ref

	mutex sync.Mutex
	lease lease
	// owner is the tenant's owner in membership.
	membership *membership
	owner      *peer
}

// NewAccount returns an account with no tokens. Keep it for as long as the tenant exists.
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
	a.mutex.Lock()
	if current := a.limiter.membership.Load(); current != a.membership {
		a.membership, a.owner = current, current.findOwner(a.ref)
	}
	owner, settings := a.owner, a.membership.settings
	if failpoint.IsSet("disable/admission") {
		a.lease.tokens = a.lease.tokens.add(cost)
	}
	isPaid, request := a.lease.take(a.limiter.getNow(), cost, settings)
	a.mutex.Unlock()

	switch {
	case !isPaid:
		return a.sendRequest(owner, request, settings)
	case request != nil:
		go a.sendRequest(owner, request, settings)
	}
	return Refusal{}
}

// GetRates returns the tenant's admitted rate on this gateway, and on all gateways as far as this one knows.
func (a *Account) GetRates() (localRate, clusterRate Amount) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	localRate = a.lease.admitted.getRate(a.limiter.getNow())
	return localRate, localRate.add(a.lease.othersRate)
}

func (a *Account) sendRequest(owner *peer, request *leaseRequest, settings cluster) Refusal {
	request.Tenant, request.Gateway = a.ref, a.limiter.name
	grant, err := a.limiter.requestLease(owner, request)

	a.mutex.Lock()
	defer a.mutex.Unlock()
	if err != nil {
		if request.Cost != (Amount{}) {
			a.limiter.fallbackCount.Add(1)
		}
		return a.lease.applyFailure(a.limiter.getNow(), request, settings)
	}
	return a.lease.applyGrant(a.limiter.getNow(), request, grant)
}
