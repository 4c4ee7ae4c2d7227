package vector

// CountingBudget sums its reservations, so that they can be released at once. It is not safe for concurrent use.
type CountingBudget struct {
	Budget
	// ByteCount is what ReleaseAll releases.
	ByteCount int64
}

// Reserve implements Budget.
func (b *CountingBudget) Reserve(byteCount int64) error {
	err := b.Budget.Reserve(byteCount)
	if err == nil {
		b.ByteCount += byteCount
	}
	return err
}

// ReleaseAll releases all reservations.
func (b *CountingBudget) ReleaseAll() {
	b.Release(b.ByteCount)
	b.ByteCount = 0
}
