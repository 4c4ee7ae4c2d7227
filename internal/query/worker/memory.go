package worker

import (
	"sync"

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

type tenantMemory struct{ usedBytes int64 }

func (p *memoryPool) computeSharedCapacity() int64 { return p.capacity / 4 * 3 }

// queryMemory is the vector.Budget of one query on one worker.
type queryMemory struct {
	pool      *memoryPool
	tenant    *tenantMemory
	limit     int64
	usedBytes int64
}

// Reserve implements vector.Budget.
func (m *queryMemory) Reserve(byteCount int64) error {
	pool := m.pool
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if m.usedBytes+byteCount > m.limit {
		return apierror.New(apierror.Invalid, queryclient.CodeMemoryLimit,
			"the query needs more than its memory limit of %d bytes (query_memory_bytes): narrow the time range or group by fewer values", m.limit)
	}
	available := pool.computeSharedCapacity()
	if m.tenant.usedBytes+byteCount <= pool.capacity/32 {
		available = pool.capacity
	}
	if pool.usedBytes+byteCount > available {
		return apierror.New(apierror.Throttled, CodeMemoryExhausted,
			"a query worker is out of memory, and the tenant's queries use %d of its %d bytes", m.tenant.usedBytes, pool.capacity)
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

// releaseAll returns whatever is still reserved, which is nothing unless a panic interrupted an executor.
func (m *queryMemory) releaseAll() {
	m.pool.mutex.Lock()
	defer m.pool.mutex.Unlock()
	m.addLocked(-m.usedBytes)
}

func (m *queryMemory) addLocked(byteCount int64) {
	m.usedBytes += byteCount
	m.tenant.usedBytes += byteCount
	m.pool.usedBytes += byteCount
}
