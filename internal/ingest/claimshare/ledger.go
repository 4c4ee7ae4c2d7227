// Package claimshare holds each tenant to its share of the claims WALs.
//
// Writers make claims long after the acknowledgement if they lag, so the gateway that admits a request charges its claims to the
// tenant. Charges are appended to the claim log, expire with it, and are summed by its deduplicators. So they outlive any gateway,
// and no request waits for them. ledger.go decides and does no I/O; sync.go connects it to the queue and the deduplicators.
package claimshare

import (
	"math"
	"sync"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/tenant"
)

// capacityFractions is the part of the claims WALs that each kind may fill. Event keys thus leave a quarter to requests, and content
// keys, which no tenant has chosen, take nothing from event IDs. With the default budget, one tenant's share holds its default quota of event IDs.
var capacityFractions = [dedupclient.KindCount]float64{dedupclient.KindRequest: 1, dedupclient.KindEventID: 0.54, dedupclient.KindContentKey: 0.21}

const (
	// maxChargeCount bounds the unexpired charges: a gateway charges a tenant only once it owes the capacity divided by this.
	// The stored size covers the remainders.
	maxChargeCount    = 1 << 17
	maxChargesPerCall = 16 << 10
	// unknownTotalsFactor divides the shares while a gateway has never had the totals, since they may be used up.
	unknownTotalsFactor = 8
)

// usage counts claims by incarnation.
type usage struct {
	byTenant map[uint64]dedupclient.ClaimCounts
	total    dedupclient.ClaimCounts
}

func (u *usage) add(incarnation uint64, kind dedupclient.ClaimKind, claimCount int64) {
	if u.byTenant == nil {
		u.byTenant = map[uint64]dedupclient.ClaimCounts{}
	}
	counts := u.byTenant[incarnation]
	counts[kind] += claimCount
	u.total[kind] += claimCount
	if u.byTenant[incarnation] = counts; counts == (dedupclient.ClaimCounts{}) {
		delete(u.byTenant, incarnation)
	}
}

// Ledger is one gateway's knowledge of the tenants' claims. The zero value admits everything until its capacity is measured.
// It is safe for concurrent use.
//
// Invariant: a claim that this gateway admits is counted in exactly one of an account's reservation, an account's remainder,
// unlogged and logged, except that it can be in the last two while the outcome of its charge is unknown.
type Ledger struct {
	mutex sync.Mutex
	// capacity and storedCount are the budget and the size of the claims WALs, in claims.
	capacity, storedCount     int64
	tenantCount, gatewayCount int
	// logged is the deduplicators' last answer, and has a nil map before the first. isStale is set while they do not answer.
	logged  usage
	isStale bool
	// unlogged has the charges of this gateway that logged may lack. batch has those that are being sent.
	unlogged      usage
	batch         []dedupclient.Claim
	reservedTotal dedupclient.ClaimCounts
}

// Account is a tenant's state in one [Ledger], whose mutex guards it.
type Account struct {
	reserved dedupclient.ClaimCounts
	// remainder is too small for a charge.
	remainder dedupclient.ClaimCounts
}

// Reservation holds the claims of one request, from their admission until its outcome is known.
type Reservation struct {
	ledger  *Ledger
	account *Account
	owner   *tenant.Tenant
	counts  dedupclient.ClaimCounts
}

// NewReservation returns an empty reservation. The caller must call its Release.
func (l *Ledger) NewReservation(owner *tenant.Tenant, account *Account) Reservation {
	return Reservation{ledger: l, account: account, owner: owner}
}

// Add reserves claimCount claims if they fit in the tenant's share, and reports whether they do.
func (r *Reservation) Add(kind dedupclient.ClaimKind, claimCount int) bool {
	if claimCount == 0 {
		return true
	}
	l, addedCount := r.ledger, int64(claimCount)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.capacity > 0 && !l.admitsLocked(r.owner, r.account, kind, addedCount) {
		return false
	}
	r.counts[kind] += addedCount
	r.account.reserved[kind] += addedCount
	l.reservedTotal[kind] += addedCount
	return true
}

// admitsLocked requires room both in the budget of kind and in the WALs as a whole, which also hold claims that no charge counts.
func (l *Ledger) admitsLocked(owner *tenant.Tenant, account *Account, kind dedupclient.ClaimKind, addedCount int64) bool {
	factor := l.getUnloggedFactorLocked()
	heldCount := l.logged.byTenant[owner.Incarnation][kind] + factor*l.unlogged.byTenant[owner.Incarnation][kind] + account.reserved[kind]
	var totals dedupclient.ClaimCounts
	var chargedCount int64
	for index := range totals {
		totals[index] = l.logged.total[index] + factor*l.unlogged.total[index] + l.reservedTotal[index]
		chargedCount += totals[index]
	}
	overall := tenant.Budget{Capacity: l.capacity, Used: max(chargedCount, l.storedCount), TenantCount: l.tenantCount}
	ofKind := tenant.Budget{Capacity: int64(float64(l.capacity) * capacityFractions[kind]), Used: totals[kind], TenantCount: l.tenantCount}
	return overall.Admits(owner.Limits.Weight, heldCount, addedCount) && ofKind.Admits(owner.Limits.Weight, heldCount, addedCount)
}

// getUnloggedFactorLocked returns how many claims each unlogged one stands for. While the deduplicators do not answer, every other
// gateway may admit as many as this one.
func (l *Ledger) getUnloggedFactorLocked() int64 {
	switch gatewayCount := int64(max(l.gatewayCount, 1)); {
	case l.logged.byTenant == nil:
		return gatewayCount * unknownTotalsFactor
	case l.isStale:
		return gatewayCount
	default:
		return 1
	}
}

// Charge charges the reserved claims to the tenant, once the queue has the request. The reservation is then empty.
func (r *Reservation) Charge() { r.endReservation(true) }

// Release returns the reserved claims to the tenant's share.
func (r *Reservation) Release() { r.endReservation(false) }

func (r *Reservation) endReservation(isCharged bool) {
	if r.counts == (dedupclient.ClaimCounts{}) {
		return
	}
	l := r.ledger
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for kind, claimCount := range r.counts {
		r.account.reserved[kind] -= claimCount
		l.reservedTotal[kind] -= claimCount
		if !isCharged || claimCount == 0 {
			continue
		}
		remainder := &r.account.remainder[kind]
		if *remainder += claimCount; l.capacity > 0 && *remainder >= l.capacity/maxChargeCount {
			l.unlogged.add(r.owner.Incarnation, dedupclient.ClaimKind(kind), *remainder)
			*remainder = 0
		}
	}
	r.counts = dedupclient.ClaimCounts{}
}

// prepareBatch returns the charges to send. It returns the same ones until they are answered, so that none counts twice.
func (l *Ledger) prepareBatch() []dedupclient.Claim {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.batch) > 0 {
		return l.batch
	}
	for incarnation, counts := range l.unlogged.byTenant {
		for kind, claimCount := range counts {
			if claimCount > 0 && len(l.batch) < maxChargesPerCall {
				charge := dedupclient.Charge{Incarnation: incarnation, Kind: dedupclient.ClaimKind(kind), ClaimCount: uint32(min(claimCount, math.MaxUint32))}
				l.batch = append(l.batch, charge.NewClaim())
			}
		}
	}
	return l.batch
}

// applyTotals records the answer to the last batch.
func (l *Ledger) applyTotals(totals map[uint64]dedupclient.ClaimCounts) {
	logged := usage{byTenant: make(map[uint64]dedupclient.ClaimCounts, len(totals))}
	for incarnation, counts := range totals {
		logged.byTenant[incarnation] = counts
		for kind, claimCount := range counts {
			logged.total[kind] += claimCount
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index := range l.batch {
		charge, _ := dedupclient.DecodeCharge(&l.batch[index])
		l.unlogged.add(charge.Incarnation, charge.Kind, -int64(charge.ClaimCount))
	}
	l.logged, l.batch, l.isStale = logged, nil, false
}

// applyFailure records that the last batch got no answer.
func (l *Ledger) applyFailure() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isStale = true
}

func (l *Ledger) setCounts(tenantCount, gatewayCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.tenantCount, l.gatewayCount = tenantCount, gatewayCount
}

// applyMeasurement records the capacity, and the use of the fullest claims WAL. It ignores a use of 100%, which can also mean that
// another program has filled the disks. The queue then refuses appends, and no tenant should lose its keys after the recovery.
func (l *Ledger) applyMeasurement(capacity, usedPercent int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.capacity = capacity; usedPercent < 100 {
		l.storedCount = capacity * usedPercent / 100
	}
}

func (l *Ledger) isHalfFree() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.storedCount <= l.capacity/2
}
