package fairqueue

import "context"

// HeldSlot is the slot of one goroutine's long task, which gives it up at times. It is not safe for concurrent use.
type HeldSlot struct {
	job    *Job
	slot   Slot
	isHeld bool
}

// NewHeldSlot returns a HeldSlot that holds no slot yet.
func (j *Job) NewHeldSlot() *HeldSlot { return &HeldSlot{job: j} }

// Yield lets the tenants that have been served less run first. It holds a slot unless it returns an error.
func (h *HeldSlot) Yield(ctx context.Context) (err error) {
	if h.isHeld {
		h.slot, err = h.slot.Yield(ctx)
	} else {
		h.slot, err = h.job.Acquire(ctx)
	}
	h.isHeld = err == nil
	return err
}

// WaitWithoutSlot releases the slot, calls wait, and acquires one again unless wait fails.
func (h *HeldSlot) WaitWithoutSlot(ctx context.Context, wait func() error) error {
	h.Release()
	if err := wait(); err != nil {
		return err
	}
	return h.Yield(ctx)
}

// Release frees the slot, if one is held.
func (h *HeldSlot) Release() {
	if h.isHeld {
		h.isHeld = false
		h.slot.Release()
	}
}
