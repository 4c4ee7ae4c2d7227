package fairqueue

import "context"

// AcquireSlice is Acquire for work that calls [Slot.Yield] about every millisecond. A light tenant that has no waiters gets its
// first slice at once, even if no slot is free.
//
// The caller is already running, so such a grant costs no context switch. A queued one holds its slot until the kernel has woken
// a thread, which on a busy machine takes ten times as long as a small query computes, and small queries then form a convoy.
func (j *Job) AcquireSlice(ctx context.Context) (Slot, error) { return j.acquire(ctx, true) }
