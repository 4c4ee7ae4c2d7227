package body

import (
	"errors"
	"sync/atomic"
)

// ErrOverBudget means that a tenant already holds its share of the budget.
var ErrOverBudget = errors.New("tenant holds its share of the memory budget")

// Budget bounds the memory that requests in flight hold. It is safe for concurrent use.
//
// Invariant: a tenant gets more memory only if it then holds no more than is left free. One tenant alone can use half of
// the limit and n tenants 1/(n+1) each, so a tenant that holds little finds memory without waiting for anyone.
type Budget struct {
	limitBytes int64
	usedBytes  atomic.Int64
}

// NewBudget returns a budget of limitBytes.
func NewBudget(limitBytes int64) *Budget {
	return &Budget{limitBytes: limitBytes}
}

// GetUsedBytes returns the memory that all tenants hold.
func (b *Budget) GetUsedBytes() int64 {
	return b.usedBytes.Load()
}

// NewReservation returns an empty reservation. All reservations of one tenant must share tenantBytes.
func (b *Budget) NewReservation(tenantBytes *atomic.Int64) Reservation {
	return Reservation{budget: b, tenantBytes: tenantBytes}
}

// Reservation is the memory that one request holds. It is not safe for concurrent use.
type Reservation struct {
	budget      *Budget
	tenantBytes *atomic.Int64
	byteCount   int64
}

// Grow adds byteCount to the reservation, or returns ErrOverBudget.
func (r *Reservation) Grow(byteCount int) error {
	tenantBytes, usedBytes := r.add(int64(byteCount))
	if tenantBytes > r.budget.limitBytes-usedBytes {
		r.add(-int64(byteCount))
		return ErrOverBudget
	}
	return nil
}

// Shrink returns byteCount to the budget.
func (r *Reservation) Shrink(byteCount int) {
	r.add(-int64(byteCount))
}

// Release returns the whole reservation to the budget.
func (r *Reservation) Release() {
	r.add(-r.byteCount)
}

func (r *Reservation) add(byteCount int64) (tenantBytes, usedBytes int64) {
	r.byteCount += byteCount
	return r.tenantBytes.Add(byteCount), r.budget.usedBytes.Add(byteCount)
}
