package worker

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/queryclient"
)

// memoryPool divides a worker's query memory among tenants. Any of them may use the shared capacity while it is free, and preemption
// returns it to those that use less for their weight.
//
// Invariants:
//  1. usedBytes never exceeds capacity.
//  2. The last eighth of capacity is available only to tenants that use at most 1/32 of it, so large
//     queries cannot make a small one fail.
//  3. Other tenants use the eighth before it only in place of the memory that preempted queries are about to release.
type memoryPool struct {
	capacity int64

	mutex     sync.Mutex // guards the fields below, every tenantMemory and the byte counts of every queryMemory
	usedBytes int64
	// tenants has those with queries that hold memory.
	tenants map[*tenantMemory]struct{}
}

type tenantMemory struct {
	// usedBytes includes those of plans.
	usedBytes int64
	plans     heldPlans
	// weight is the one that the query of the last reservation was given.
	weight float64
	// queries has those that hold memory.
	queries map[*queryMemory]struct{}
}

func (p *memoryPool) computeSharedCapacity() int64 { return p.capacity / 4 * 3 }

// makeRoomLocked fails unless requester may add byteCount now. Even then it may have preempted others, to make room for a retry.
func (p *memoryPool) makeRoomLocked(requester *queryMemory, byteCount int64) error {
	owner := requester.tenant
	owner.weight = requester.weight
	available, availableInAdvance := p.computeSharedCapacity(), p.capacity/8*7
	if owner.usedBytes+byteCount <= p.capacity/32 {
		available, availableInAdvance = p.capacity, p.capacity
	}
	if missingBytes := p.usedBytes + byteCount - available; missingBytes > 0 {
		victims := p.selectVictimsLocked(requester, byteCount, missingBytes)
		for _, victim := range victims {
			victim.preempt()
		}
		if victims == nil || p.usedBytes+byteCount > availableInAdvance {
			return apierror.New(apierror.Throttled, CodeMemoryExhausted,
				"a query worker is out of memory, and the tenant's queries use %d of its %d bytes", owner.usedBytes, p.capacity)
		}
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
	weight float64
	// startKey is lower for an older query.
	startKey string
	// preemption ends when preempt is called. Both are nil for memory that no query could release sooner.
	preemption context.Context
	preempt    context.CancelFunc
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
	if err := m.checkPreemption(); err != nil {
		return err
	}
	if byteCount > freeBytes {
		return apierror.New(apierror.Invalid, queryclient.CodeMemoryLimit,
			"the query needs more than its memory limit of %d bytes on each worker (query_memory_bytes): narrow the time range or group by fewer values", m.limit)
	}
	if err := m.pool.makeRoomLocked(m, byteCount); err != nil {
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
	wasEmpty := m.usedBytes == 0
	m.usedBytes += byteCount
	m.pool.addLocked(m.tenant, byteCount)
	if m.usedBytes == 0 {
		if delete(m.tenant.queries, m); len(m.tenant.queries) == 0 {
			delete(m.pool.tenants, m.tenant)
		}
	} else if wasEmpty {
		m.tenant.queries[m], m.pool.tenants[m.tenant] = struct{}{}, struct{}{}
	}
}
