package exec

import (
	"unsafe"

	"github.com/zorvane/zorvane/internal/apierror"
	"github.com/zorvane/zorvane/internal/query/value"
)

const (
	// reservationUnit is the granularity of calls to a Budget.
	reservationUnit = 32 << 10
	// copyStepSize is the number of bytes that a growing slice copies between chances to yield.
	copyStepSize = 256 << 10
)

// Budget is a memory limit that several executors may share. Implementations are safe for concurrent use.
type Budget interface {
	// Reserve charges byteCount to the budget, or returns the error that ends the query.
	Reserve(byteCount int64) error
	// Release returns byteCount to the budget.
	Release(byteCount int64)
}

// newTextLimitError is the error for text that 32-bit offsets cannot address. Only a Budget of more than 4 GiB admits so much.
func newTextLimitError(subject string) error {
	return apierror.New(apierror.Invalid, "query_memory_limit", "%s need more than the limit of 4 GiB", subject)
}

// account is one executor's share of a Budget. It keeps used <= reserved.
type account struct {
	budget         Budget
	used, reserved int64
}

// charge adds byteCount, which is negative for freed memory. It aborts at the limit.
func (a *account) charge(byteCount int) {
	if a.used += int64(byteCount); a.used > a.reserved && a.budget != nil {
		amount := a.used - a.reserved + reservationUnit
		abortOnError(a.budget.Reserve(amount))
		a.reserved += amount
	}
}

// releaseUnused returns what is reserved but no longer used.
func (a *account) releaseUnused() {
	if excess := a.reserved - a.used; excess > reservationUnit || excess > 0 && a.used == 0 {
		a.budget.Release(excess)
		a.reserved = a.used
	}
}

func getSize[T any]() int { return int(unsafe.Sizeof(*new(T))) }

// extendSlice returns items with at least length elements; new ones are zero. Capacity is charged before it is allocated.
func extendSlice[T any](r *runtime, items []T, length int) []T {
	if length <= cap(items) {
		return items[:max(length, len(items))]
	}
	capacity := max(length, 2*cap(items), 8)
	r.memory.charge((capacity - cap(items)) * getSize[T]())
	extended := make([]T, length, capacity)
	for start, step := 0, max(1, copyStepSize/getSize[T]()); start < len(items); start += step {
		r.meter.Charge(copy(extended[start:], items[start:min(start+step, len(items))]) * getSize[T]())
	}
	return extended
}

// truncateSlice returns the first length items, and zeroes the rest so that extendSlice can reuse them.
func truncateSlice[T any](items []T, length int) []T {
	clear(items[length:])
	return items[:length]
}

// appendCharged is append with the accounting of extendSlice.
func appendCharged[T any](r *runtime, items []T, item T) []T {
	if len(items) == cap(items) {
		items = extendSlice(r, items, len(items)+1)[:len(items)]
	}
	return append(items, item)
}

// slab is a bump allocator. When it grows, earlier allocations stay in the old buffer and keep their offsets.
type slab[T any] struct {
	buffer []T
	used   int
}

// allocate returns count elements with arbitrary content.
func allocate[T any](owner *arena, s *slab[T], count int) []T {
	owner.charge(count * getSize[T]())
	if s.used += count; s.used > len(s.buffer) {
		s.buffer = make([]T, s.used+s.used/2)
	}
	return s.buffer[s.used-count : s.used : s.used]
}

// arena holds temporary slices, and frees them in stack order.
type arena struct {
	memory    *account
	byteCount int
	bytes     slab[uint8]
	codes     slab[uint32]
	ints      slab[int64]
	floats    slab[float64]
	values    slab[value.Value]
	keys      slab[weightedKey]
}

// arenaMark is a state to which an arena can return. The zero value is the empty arena.
type arenaMark struct{ byteCount, bytes, codes, ints, floats, values, keys int }

func (a *arena) newBytes(count int) []uint8              { return allocate(a, &a.bytes, count) }
func (a *arena) newCodes(count int) []uint32             { return allocate(a, &a.codes, count) }
func (a *arena) newInts(count int) []int64               { return allocate(a, &a.ints, count) }
func (a *arena) newFloats(count int) []float64           { return allocate(a, &a.floats, count) }
func (a *arena) newValues(count int) []value.Value       { return allocate(a, &a.values, count) }
func (a *arena) newWeightedKeys(count int) []weightedKey { return allocate(a, &a.keys, count) }

// charge accounts for memory that lives as long as the arena's current allocations.
func (a *arena) charge(byteCount int) {
	a.byteCount += byteCount
	a.memory.charge(byteCount)
}

func (a *arena) getMark() arenaMark {
	return arenaMark{a.byteCount, a.bytes.used, a.codes.used, a.ints.used, a.floats.used, a.values.used, a.keys.used}
}

// releaseTo frees everything allocated since mark.
func (a *arena) releaseTo(mark arenaMark) {
	a.memory.used -= int64(a.byteCount - mark.byteCount)
	clear(a.values.buffer[mark.values:a.values.used])
	a.byteCount, a.bytes.used, a.codes.used = mark.byteCount, mark.bytes, mark.codes
	a.ints.used, a.floats.used, a.values.used, a.keys.used = mark.ints, mark.floats, mark.values, mark.keys
}

func (a *arena) getCapacity() int {
	return len(a.bytes.buffer) + 4*len(a.codes.buffer) + 8*(len(a.ints.buffer)+len(a.floats.buffer)) + 16*len(a.keys.buffer) +
		getSize[value.Value]()*len(a.values.buffer)
}
