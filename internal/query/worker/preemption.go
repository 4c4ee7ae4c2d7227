package worker

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/platform/apierror"
)

// A full pool takes memory back by preempting queries, which then fail with CodeMemoryExhausted and release all of theirs.
//
// Invariants:
//  1. A query preempts only younger queries of its tenant, and queries of a tenant that uses more for its weight than the requester's would.
//     So the oldest query of a tenant loses memory only to a tenant with less.
//  2. No query is preempted for a reservation that would fail all the same.

// startTimeDigits is the length of the start time in a query's ID.
const startTimeDigits = 16

// NewQueryID returns a unique ID that begins with startTime, so that all workers agree on which of two queries is older.
func NewQueryID(startTime time.Time) string {
	return fmt.Sprintf("%0*x%s", startTimeDigits, startTime.UnixNano(), rand.Text())
}

// getStartKey returns the part of id that orders queries by age. The executions of one query have the same.
func getStartKey(id string) string { return id[:min(len(id), startTimeDigits)] }

// WatchPreemption returns a context that also ends when the query is preempted. The caller must call finish with the address of
// its result, which replaces any error of a preempted query.
func (q *Query) WatchPreemption(ctx context.Context) (_ context.Context, finish func(err *error)) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(q.memory.preemption, cancel)
	return ctx, func(err *error) {
		stop()
		cancel()
		if *err != nil {
			*err = cmp.Or(q.memory.checkPreemption(), *err)
		}
	}
}

func (m *queryMemory) checkPreemption() error {
	if m.preemption == nil || m.preemption.Err() == nil {
		return nil
	}
	return apierror.New(apierror.Throttled, CodeMemoryExhausted,
		"a query worker is out of memory, and stopped the query for an older one of the tenant, or for a tenant that uses less of its share")
}

// victimQueue has the queries of one tenant that a reservation may preempt, in that order.
type victimQueue struct {
	queries []*queryMemory
	// usedBytes is what the tenant would use after the reservation, without the victims so far.
	usedBytes int64
	weight    float64
}

func (q *victimQueue) computeLoad() float64 { return float64(q.usedBytes) / q.weight }

// selectVictimsLocked returns queries that hold at least missingBytes and that requester may preempt to add byteCount, or nil.
// Each is the youngest of the tenant that then uses the most for its weight, unless an earlier call has preempted others.
func (p *memoryPool) selectVictimsLocked(requester *queryMemory, byteCount, missingBytes int64) (victims []*queryMemory) {
	own := newVictimQueue(requester.tenant, requester)
	own.usedBytes += byteCount
	queues := []*victimQueue{own}
	for owner := range p.tenants {
		if owner != requester.tenant {
			queues = append(queues, newVictimQueue(owner, requester))
		}
	}
	for missingBytes > 0 {
		chosen := own
		for _, queue := range queues {
			if len(queue.queries) > 0 && queue.computeLoad() > chosen.computeLoad() {
				chosen = queue
			}
		}
		if len(chosen.queries) == 0 {
			return nil
		}
		victim := chosen.queries[0]
		chosen.queries, chosen.usedBytes = chosen.queries[1:], chosen.usedBytes-victim.usedBytes
		victims, missingBytes = append(victims, victim), missingBytes-victim.usedBytes
	}
	// A large victim can make the smaller ones before it unnecessary.
	for index := len(victims) - 2; index >= 0; index-- {
		if victim := victims[index]; missingBytes+victim.usedBytes <= 0 {
			victims, missingBytes = slices.Delete(victims, index, index+1), missingBytes+victim.usedBytes
		}
	}
	return victims
}

func newVictimQueue(owner *tenantMemory, requester *queryMemory) *victimQueue {
	queue := &victimQueue{usedBytes: owner.usedBytes, weight: owner.weight}
	var running []*queryMemory
	for query := range owner.queries {
		switch {
		case query.preemption == nil, owner == requester.tenant && query.startKey <= requester.startKey:
		case query.preemption.Err() != nil:
			queue.queries = append(queue.queries, query)
		default:
			running = append(running, query)
		}
	}
	slices.SortFunc(running, func(a, b *queryMemory) int { return cmp.Compare(b.startKey, a.startKey) })
	queue.queries = append(queue.queries, running...)
	return queue
}
