package vector

import (
	"unsafe"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/value"
)

const (
	// reservationUnit is the granularity of calls to a Budget.
	reservationUnit = 32 << 10
	// CopyStepSize is the number of bytes that a growing slice copies between chances to yield.
	CopyStepSize = 256 << 10
)

// Budget is a memory limit that several executors may share. Implementations are safe for concurrent use.
type Budget interface {
	// Reserve charges byteCount to the budget, or returns the error that ends the query.
	Reserve(byteCount int64) error
	// Release returns byteCount to the budget.
	Release(byteCount int64)
}

// NewTextLimitError is the error for text that 32-bit offsets cannot address. Only a Budget of more than 4 GiB admits so much.
func NewTextLimitError(subject string) error {
	return apierror.New(apierror.Invalid, "query_memory_limit", "%s need more than the limit of 4 GiB", subject)
}

// account is one executor's share of a Budget. It keeps used <= reserved.
type account struct {
	budget         Budget
	Used, reserved int64
}

// Charge adds byteCount, which is negative for freed memory. It aborts at the limit.
func (a *account) Charge(byteCount int) {
	if a.Used += int64(byteCount); a.Used > a.reserved && a.budget != nil {
		amount := a.Used - a.reserved + reservationUnit
		AbortOnError(a.budget.Reserve(amount))
		a.reserved += amount
	}
}

// ReleaseUnused returns what is reserved but no longer used.
func (a *account) ReleaseUnused() {
	if excess := a.reserved - a.Used; excess > reservationUnit || excess > 0 && a.Used == 0 {
		a.budget.Release(excess)
		a.reserved = a.Used
	}
}

// GetSize returns the size of a T in bytes.
func GetSize[T any]() int { return int(unsafe.Sizeof(*new(T))) }

// ExtendSlice returns items with at least length elements; new ones are zero. Capacity is charged before it is allocated.
func ExtendSlice[T any](r *Runtime, items []T, length int) []T {
	if length <= cap(items) {
		return items[:max(length, len(items))]
	}
	capacity := max(length, 2*cap(items), 8)
	r.Memory.Charge((capacity - cap(items)) * GetSize[T]())
	extended := make([]T, length, capacity)
	for start, step := 0, max(1, CopyStepSize/GetSize[T]()); start < len(items); start += step {
		r.Meter.Charge(copy(extended[start:], items[start:min(start+step, len(items))]) * GetSize[T]())
	}
	writePages(r, extended[len(items):])
	return extended
}

// writePages stores a zero in each page of items. A counter or a bucket is read before it is written, so a new page would fault
// twice, and the second fault interrupts every processor to replace the kernel's zero page.
func writePages[T any](r *Runtime, items []T) {
	const pageSize = 4 << 10
	if len(items)*GetSize[T]() < pageSize {
		return
	}
	for index := 0; index < len(items); index += max(1, pageSize/GetSize[T]()) {
		items[index] = *new(T)
		r.Meter.Charge(pageSize)
	}
}

// TruncateSlice returns the first length items, and zeroes the rest so that ExtendSlice can reuse them.
func TruncateSlice[T any](items []T, length int) []T {
	clear(items[length:])
	return items[:length]
}

// AppendCharged is append with the accounting of ExtendSlice.
func AppendCharged[T any](r *Runtime, items []T, item T) []T {
	if len(items) == cap(items) {
		items = ExtendSlice(r, items, len(items)+1)[:len(items)]
	}
	return append(items, item)
}

// slab is a bump allocator. When it grows, earlier allocations stay in the old buffer and keep their offsets.
type slab[T any] struct {
	buffer []T
	used   int
}

// allocate returns count elements with arbitrary content.
func allocate[T any](owner *Arena, s *slab[T], count int) []T {
	owner.Charge(count * GetSize[T]())
	if s.used += count; s.used > len(s.buffer) {
		s.buffer = make([]T, s.used+s.used/2)
	}
	return s.buffer[s.used-count : s.used : s.used]
}

// Arena holds temporary slices, and frees them in stack order.
type Arena struct {
	memory    *account
	byteCount int
	slabs
}

// slabs is the storage of an Arena.
type slabs struct {
	bytes  slab[uint8]
	codes  slab[uint32]
	ints   slab[int64]
	floats slab[float64]
	values slab[value.Value]
	keys   slab[WeightedKey]
}

// ArenaMark is a state to which an arena can return. The zero value is the empty arena.
// ArenaMark is a state of an Arena to which [Arena.ReleaseTo] returns.
type ArenaMark struct{ byteCount, bytes, codes, ints, floats, values, keys int }

// NewBytes returns count bytes with arbitrary contents.
func (a *Arena) NewBytes(count int) []uint8 { return allocate(a, &a.bytes, count) }

// NewCodes returns count codes with arbitrary contents.
func (a *Arena) NewCodes(count int) []uint32 { return allocate(a, &a.codes, count) }

// NewInts returns count integers with arbitrary contents.
func (a *Arena) NewInts(count int) []int64 { return allocate(a, &a.ints, count) }

// NewFloats returns count floats with arbitrary contents.
func (a *Arena) NewFloats(count int) []float64 { return allocate(a, &a.floats, count) }

// NewValues returns count values with arbitrary contents.
func (a *Arena) NewValues(count int) []value.Value { return allocate(a, &a.values, count) }

// NewWeightedKeys returns count keys with arbitrary contents.
func (a *Arena) NewWeightedKeys(count int) []WeightedKey { return allocate(a, &a.keys, count) }

// Charge accounts for memory that lives as long as the arena's current allocations.
func (a *Arena) Charge(byteCount int) {
	a.byteCount += byteCount
	a.memory.Charge(byteCount)
}

// GetMark returns the current state of a.
func (a *Arena) GetMark() ArenaMark {
	return ArenaMark{a.byteCount, a.bytes.used, a.codes.used, a.ints.used, a.floats.used, a.values.used, a.keys.used}
}

// ReleaseTo frees everything allocated since mark.
func (a *Arena) ReleaseTo(mark ArenaMark) {
	a.memory.Used -= int64(a.byteCount - mark.byteCount)
	clear(a.values.buffer[mark.values:a.values.used])
	a.byteCount, a.bytes.used, a.codes.used = mark.byteCount, mark.bytes, mark.codes
	a.ints.used, a.floats.used, a.values.used, a.keys.used = mark.ints, mark.floats, mark.values, mark.keys
}

// isUnused reports whether no allocation is live.
func (a *slabs) isUnused() bool {
	return a.bytes.used+a.codes.used+a.ints.used+a.floats.used+a.values.used+a.keys.used == 0
}

func (a *slabs) getCapacity() int {
	return len(a.bytes.buffer) + 4*len(a.codes.buffer) + 8*(len(a.ints.buffer)+len(a.floats.buffer)) + 16*len(a.keys.buffer) +
		GetSize[value.Value]()*len(a.values.buffer)
}
