package coordinator

import (
	"container/list"
	"context"
	"maps"
	"math/bits"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/zorvane/zorvane/internal/apierror"
	"github.com/zorvane/zorvane/internal/failpoint"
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
	// bytesPerWorker is the size of a query's files for which the tenant's shard has one worker.
	bytesPerWorker = 1 << 30
	// usageRetention is how long a tenant's shard keeps its size after the query that needed it, so that
	// files stay with the workers that cache them. The state of an idle tenant is dropped after that time too.
	usageRetention = 10 * time.Minute
)

// tenantStates holds the state of the tenants that this node has coordinated recently.
type tenantStates struct {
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
		state = &tenantState{backgroundScans: semaphore.NewWeighted(maxBackgroundScans)}
		t.states[owner] = state
	}
	state.lastUsed = now
	return state
}

// tenantState enforces one tenant's limits on concurrency and read bytes.
//
// Invariant: a query waits only while runningCount >= concurrency, and queries start in order of arrival.
type tenantState struct {
	lastUsed        time.Time
	loads           workerLoads
	backgroundScans *semaphore.Weighted

	mutex        sync.Mutex // guards the fields below
	concurrency  int
	runningCount int
	waiting      list.List // of chan struct{}, which is closed when the query may start
	// readsPaidAt is the time at which the bytes read so far are paid for at readRate, in bytes per second.
	readRate        int64
	readsPaidAt     time.Time
	shardSize       int
	shardSizeExpiry time.Time
}

func (s *tenantState) isIdle() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.runningCount == 0 && time.Now().After(s.readsPaidAt)
}

// admit waits until the query may start. After a nil result the caller must call finish.
func (s *tenantState) admit(ctx context.Context, concurrency int) error {
	s.mutex.Lock()
	s.concurrency = concurrency
	s.startWaitingLocked()
	if s.runningCount < concurrency || failpoint.IsSet("disable/admission") {
		s.runningCount++
		s.mutex.Unlock()
		return nil
	}
	if waitingCount := s.waiting.Len(); waitingCount >= waitingPerSlot*(concurrency+1) {
		s.mutex.Unlock()
		return apierror.New(apierror.Throttled, CodeConcurrencyLimit,
			"the tenant has %d queries running (query_concurrency) and %d waiting", concurrency, waitingCount)
	}
	admitted := make(chan struct{})
	element := s.waiting.PushBack(admitted)
	s.mutex.Unlock()

	var err error
	select {
	case <-admitted:
		return nil
	case <-ctx.Done():
		err = ctx.Err()
	case <-time.After(maxQueueTime):
		err = apierror.New(apierror.Throttled, CodeConcurrencyLimit,
			"the query waited %v behind the tenant's %d running queries (query_concurrency)", maxQueueTime, concurrency)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	select {
	case <-admitted:
		s.runningCount--
		s.startWaitingLocked()
	default:
		s.waiting.Remove(element)
	}
	return err
}

func (s *tenantState) finish() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.runningCount--
	s.startWaitingLocked()
}

func (s *tenantState) startWaitingLocked() {
	for s.runningCount < s.concurrency && s.waiting.Len() > 0 {
		if admitted, ok := s.waiting.Remove(s.waiting.Front()).(chan struct{}); ok {
			close(admitted)
		}
		s.runningCount++
	}
}

// chargeReads charges byteCount bytes that were read, and waits until the tenant is within its rate again.
// The charge follows the read because pruning makes the number of bytes unknown before it.
func (s *tenantState) chargeReads(ctx context.Context, byteCount, bytesPerSecond int64) error {
	// maxDebt keeps one large file from blocking a tenant for hours.
	const maxDebt = 5 * time.Minute
	if failpoint.IsSet("disable/admission") {
		return nil
	}
	s.mutex.Lock()
	now := time.Now()
	debtSeconds := max(s.readsPaidAt.Sub(now), -readBurst).Seconds()
	if debtSeconds > 0 {
		debtSeconds *= min(float64(s.readRate)/float64(bytesPerSecond), 1) // A raised limit pays the debt sooner.
	}
	debtSeconds += float64(byteCount) / float64(bytesPerSecond)
	debt := time.Duration(min(debtSeconds, maxDebt.Seconds()) * float64(time.Second))
	s.readsPaidAt, s.readRate = now.Add(debt), bytesPerSecond
	s.mutex.Unlock()
	if debt <= 0 {
		return nil
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(debt):
		return nil
	}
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
