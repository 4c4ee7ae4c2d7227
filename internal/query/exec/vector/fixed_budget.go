package vector

import "sync/atomic"

// fixedBudget is a Budget with a constant limit.
type fixedBudget struct {
	remainingBytes atomic.Int64
	limitError     error
}

// NewFixedBudget returns a Budget of limitBytes, past which Reserve returns limitError.
func NewFixedBudget(limitBytes int64, limitError error) Budget {
	b := &fixedBudget{limitError: limitError}
	b.remainingBytes.Store(limitBytes)
	return b
}

func (b *fixedBudget) Reserve(byteCount int64) error {
	if b.remainingBytes.Add(-byteCount) < 0 {
		b.remainingBytes.Add(byteCount)
		return b.limitError
	}
	return nil
}

func (b *fixedBudget) Release(byteCount int64) { b.remainingBytes.Add(byteCount) }
