package queryapi

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/zorvane/zorvane/internal/gateway/body"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/tenant"
)

const codeReplyMemoryExhausted = "reply_memory_exhausted"

// The bytes that a reply holds for each byte of a query's result.
const (
	// forwardedFactor is for rows that are sent as the coordinator rendered them.
	forwardedFactor = 1
	// reencodedFactor is for httpapi.WriteJSON: the rows, their decoded form, the encoder's buffer and its copy.
	reencodedFactor = 4
)

// replyBudget bounds the memory of results between their arrival from a coordinator and the end of their delivery, which
// takes as long as the client does. Tenants share it by the rule of [body.Budget].
type replyBudget struct {
	*body.Budget
	flagName       string
	limitMiB       int64
	getTenantBytes func(*tenant.Tenant) *atomic.Int64
}

func newReplyBudget(flagName string, limitMiB int64, getTenantBytes func(*tenant.Tenant) *atomic.Int64) *replyBudget {
	return &replyBudget{Budget: body.NewBudget(limitMiB << 20), flagName: flagName, limitMiB: limitMiB, getTenantBytes: getTenantBytes}
}

// newMemory returns an empty reservation, which the caller must release.
func (b *replyBudget) newMemory(owner *tenant.Tenant, factor int) *replyMemory {
	return &replyMemory{budget: b, owner: owner, factor: factor, reservation: b.NewReservation(b.getTenantBytes(owner))}
}

// replyMemory is the reservation for one result at a time. It is safe for concurrent use, because a query can be sent to a
// second coordinator before the first has answered.
//
// Invariant: a result is read from the network only after reserve has accepted its size.
type replyMemory struct {
	budget *replyBudget
	owner  *tenant.Tenant
	factor int

	mutex       sync.Mutex // Guards the fields below.
	reservation body.Reservation
	resultBytes int
	isReleased  bool
}

// reserve grows the reservation to hold a result of resultBytes.
func (m *replyMemory) reserve(resultBytes int) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	budget := m.budget
	switch maxBytes := budget.limitMiB << 20 / int64(2*m.factor); {
	case m.isReleased:
		return context.Canceled
	case resultBytes <= m.resultBytes:
		return nil
	case int64(resultBytes) > maxBytes:
		return apierror.New(apierror.Invalid, rpc.CodeResultTooLarge, "the result has %d bytes, and the gateway's %s of %d allows %d; request less data",
			resultBytes, budget.flagName, budget.limitMiB, maxBytes)
	case m.reservation.Grow((resultBytes-m.resultBytes)*m.factor) != nil:
		return apierror.New(apierror.Throttled, codeReplyMemoryExhausted,
			"tenant %q holds %d bytes of undelivered replies, and a result of %d bytes exceeds its share of the gateway's %s of %d",
			m.owner.ID, budget.getTenantBytes(m.owner).Load(), resultBytes, budget.flagName, budget.limitMiB)
	}
	m.resultBytes = resultBytes
	return nil
}

// shrinkTo reduces the reservation to at most that of a result of resultBytes.
func (m *replyMemory) shrinkTo(resultBytes int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if excessBytes := m.resultBytes - resultBytes; excessBytes > 0 {
		m.reservation.Shrink(excessBytes * m.factor)
		m.resultBytes = resultBytes
	}
}

// release returns the memory. Later calls of reserve fail.
func (m *replyMemory) release() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.reservation.Release()
	m.resultBytes, m.isReleased = 0, true
}
