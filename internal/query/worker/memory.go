package worker

import (
	"sync"
	"sync/atomic"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/queryclient"
)

// memoryPool divides a worker's query memory among tenants.
//
// Invariants:
//  1. usedBytes never exceeds capacity.
//  2. The last quarter of capacity is available only to tenants that use at most 1/32 of it, so large
//     queries cannot make a small one fail.
type memoryPool struct {
	capacity int64

	mutex     sync.Mutex // guards usedBytes here, in every tenantMemory and in every queryMemory
	usedBytes int64
}

type tenantMemory struct {
	// usedBytes includes those of plans.
	usedBytes int64
	plans     heldPlans
}

func (p *memoryPool) computeSharedCapacity() int64 { return p.capacity / 4 * 3 }

// checkRoomLocked fails unless owner may add byteCount.
func (p *memoryPool) checkRoomLocked(owner *tenantMemory, byteCount int64) error {
	available := p.computeSharedCapacity()
	if owner.usedBytes+byteCount <= p.capacity/32 {
		available = p.capacity
	}
	if p.usedBytes+byteCount > available {
		return apierror.New(apierror.Throttled, CodeMemoryExhausted,
			"a query worker is out of memory, and the tenant's queries use %d of its %d bytes", owner.usedBytes, p.capacity)
	}
	return nil
}

func (p *memoryPool) addLocked(owner *tenantMemory, byteCount int64) {
	owner.usedBytes += byteCount
	p.usedBytes += byteCount
}

// queryMemory is the memory of one query on one worker. As a vector.Budget it serves the scans, which the coordinator can run
// again beside fewer others. What they give way to cannot be repeated so simply: mergeBudget serves the merges and the held outputs.
//
// Invariants:
//  1. mergeBytes never exceeds limit, and neither does usedBytes after a scan's reservation.
//  2. Unless isSequential is set, scans leave a quarter of what the merges do not use. So usedBytes exceeds limit only after a
//     merge grew by more than that, and only until the running scans fail or end.
type queryMemory struct {
	pool   *memoryPool
	tenant *tenantMemory
	limit  int64
	// isSequential is set once the query runs one task at a time.
	isSequential atomic.Bool
	// usedBytes includes mergeBytes.
	usedBytes, mergeBytes int64
}

// Reserve implements vector.Budget.
func (m *queryMemory) Reserve(byteCount int64) error {
	m.pool.mutex.Lock()
	defer m.pool.mutex.Unlock()
	available := m.limit
	if !m.isSequential.Load() {
		available -= (m.limit - m.mergeBytes) / 4
	}
	return m.reserveLocked(byteCount, available-m.usedBytes)
}

// reserveLocked adds byteCount if it is at most freeBytes, and the pool has room.
func (m *queryMemory) reserveLocked(byteCount, freeBytes int64) error {
	if byteCount > freeBytes {
		return apierror.New(apierror.Invalid, queryclient.CodeMemoryLimit,
			"the query needs more than its memory limit of %d bytes on each worker (query_memory_bytes): narrow the time range or group by fewer values", m.limit)
	}
	if err := m.pool.checkRoomLocked(m.tenant, byteCount); err != nil {
		return err
	}
	m.addLocked(byteCount)
	return nil
}

// Release implements vector.Budget.
func (m *queryMemory) Release(byteCount int64) {
	m.pool.mutex.Lock()
	defer m.pool.mutex.Unlock()
	m.addLocked(-byteCount)
}

// mergeBudget is the vector.Budget of a query's merges and held outputs.
type mergeBudget struct{ memory *queryMemory }

// Reserve implements vector.Budget.
func (b mergeBudget) Reserve(byteCount int64) error {
	m := b.memory
	m.pool.mutex.Lock()
	defer m.pool.mutex.Unlock()
	err := m.reserveLocked(byteCount, m.limit-m.mergeBytes)
	if err == nil {
		m.mergeBytes += byteCount
	}
	return err
}

// Release implements vector.Budget.
func (b mergeBudget) Release(byteCount int64) {
	m := b.memory
	m.pool.mutex.Lock()
	defer m.pool.mutex.Unlock()
	m.mergeBytes -= byteCount
	m.addLocked(-byteCount)
}

// releaseAll returns whatever is still reserved, which is nothing unless a panic interrupted an executor.
func (m *queryMemory) releaseAll() {
	m.pool.mutex.Lock()
	defer m.pool.mutex.Unlock()
	m.addLocked(-m.usedBytes)
}

func (m *queryMemory) addLocked(byteCount int64) {
	m.usedBytes += byteCount
	m.pool.addLocked(m.tenant, byteCount)
}
