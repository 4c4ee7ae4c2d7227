package coordinator

import (
	"maps"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/query/routing"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// waitingPerSlot is the length of a tenant's wait queue per unit of query_concurrency. One more
	// dashboard of that many panels also fits.
	waitingPerSlot = 8
	// maxQueueTime is how long a query waits for a slot.
	maxQueueTime = 30 * time.Second
	// readBurst is the capacity of the read token bucket, in time at the tenant's rate.
	readBurst = time.Second
	// maxReadDebt keeps one large file from blocking a tenant for hours.
	maxReadDebt = 5 * time.Minute
	// bytesPerWorker is the size of a query's files for which the tenant's shard has one worker.
	bytesPerWorker = 1 << 30
	// usageRetention is how long a tenant's shard keeps its size after the query that needed it, so that
	// files stay with the workers that cache them. The state of an idle tenant is dropped after that time too.
	usageRetention = 10 * time.Minute
)

// tenantStates holds the state of the tenants that this node has coordinated recently.
type tenantStates struct {
	fills       fillQueue
	fillBacklog fillBacklog

	mutex     sync.Mutex // guards the fields below and each state's lastUsed
	states    map[tenant.Ref]*tenantState
	lastSweep time.Time
}

func (t *tenantStates) get(owner tenant.Ref) *tenantState {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	if now.Sub(t.lastSweep) > usageRetention {
		t.lastSweep = now
		maps.DeleteFunc(t.states, func(_ tenant.Ref, state *tenantState) bool {
			return now.Sub(state.lastUsed) > usageRetention && state.isIdle()
		})
	}
	state := t.states[owner]
	if state == nil {
		if t.states == nil {
			t.states = map[tenant.Ref]*tenantState{}
		}
		state = &tenantState{}
		t.states[owner] = state
	}
	state.lastUsed = now
	return state
}

// tenantState enforces one tenant's limits on concurrency and read bytes.
type tenantState struct {
	lastUsed time.Time
	loads    workerLoads
	gatherer scanGatherer
	fills    fillAccounts
	// A tail poll takes one of tailSlots before one of querySlots, so that tails leave half of those to other queries.
	querySlots, tailSlots querySlots
	// isSnapshotUnavailable is set from a query's failure for lack of the current snapshot until a catalog has one. snapshotWaits
	// bounds the queries that wait for that.
	isSnapshotUnavailable atomic.Bool
	snapshotWaits         querySlots

	mutex sync.Mutex // guards the fields below
	// reads has all bytes, and smallReads those of queries that can read at most one burst.
	reads, smallReads readBucket
	shardSize         int
	shardSizeExpiry   time.Time
}

func (s *tenantState) isIdle() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.querySlots.isIdle() && time.Now().After(s.reads.paidAt)
}

// chargeReads charges byteCount bytes that were read, and returns the time until the tenant is within its rate again.
// The charge follows the read because pruning makes the number of bytes unknown before it. So scans keep their tenant in debt
// for seconds. Small queries do not wait for that while they stay within half of the rate, and the scans pay for them.
func (s *tenantState) chargeReads(byteCount, bytesPerSecond int64, isSmall bool) time.Duration {
	if failpoint.IsSet("disable/admission") {
		return 0
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	debt := s.reads.charge(byteCount, bytesPerSecond, maxReadDebt)
	if isSmall {
		return s.smallReads.charge(byteCount, (bytesPerSecond+1)/2, debt)
	}
	return debt
}

// readBucket is a token bucket. paidAt is the time at which the bytes so far are paid for at rate, in bytes per second.
type readBucket struct {
	rate   int64
	paidAt time.Time
}

// charge returns the time until byteCount is paid for too. It forgives what exceeds maxDebt.
func (b *readBucket) charge(byteCount, bytesPerSecond int64, maxDebt time.Duration) time.Duration {
	now := time.Now()
	debtSeconds := max(b.paidAt.Sub(now), -readBurst).Seconds()
	if debtSeconds > 0 {
		debtSeconds *= min(float64(b.rate)/float64(bytesPerSecond), 1) // A raised limit pays the debt sooner.
	}
	debtSeconds += float64(byteCount) / float64(bytesPerSecond)
	debt := time.Duration(min(debtSeconds, maxDebt.Seconds()) * float64(time.Second))
	b.paidAt, b.rate = now.Add(debt), bytesPerSecond
	return debt
}

// updateShardSize returns the tenant's shard size for a query over byteCount bytes of files.
func (s *tenantState) updateShardSize(byteCount int64) int {
	neededSize := max(routing.MinShardSize, 1<<bits.Len64(uint64(byteCount/bytesPerWorker)))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now := time.Now(); neededSize >= s.shardSize || now.After(s.shardSizeExpiry) {
		s.shardSize, s.shardSizeExpiry = neededSize, now.Add(usageRetention)
	}
	return s.shardSize
}
