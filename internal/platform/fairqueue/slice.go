package fairqueue

import "context"

// maxOversubscription bounds the grants beyond all slots. Each holds a thread, and so many accumulate only while the process is stalled.
const maxOversubscription = 16

// AcquireSlice is Acquire for work that ends or calls [Slot.Yield] about every millisecond. A tenant with burst credit and no waiters
// gets its first slice at once, even if no slot is free.
//
// The caller is already running, so such a grant costs no context switch. A queued one holds its slot until the kernel has woken
// a thread, which on a busy machine takes ten times as long as a small query computes, and small queries then form a convoy.
func (j *Job) AcquireSlice(ctx context.Context) (Slot, error) { return j.acquire(ctx, true) }

func (s *Scheduler) mayOversubscribeLocked(f *flow) bool {
	return len(f.State.waiters) == 0 && s.hasBurstCreditLocked(f) && s.freeCount+s.reservedCount+maxOversubscription > 0
}
