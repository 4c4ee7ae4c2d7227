package quota

import (
	"context"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/tenant"
)

// replicationInterval bounds the time for which a new or restarted owner lacks the balance of a depleted bucket.
const replicationInterval = 250 * time.Millisecond

// ReplicateBuckets sends each depleted bucket that this gateway knows to the tenant's current owner and successor, and saves it,
// until ctx ends.
func (l *Limiter) ReplicateBuckets(ctx context.Context) {
	retry.RepeatUntilDone(ctx, replicationInterval, func() {
		l.mutex.Lock()
		now := l.getNow()
		for ref, state := range l.ledgers {
			if report := state.newReport(now, ref); report != nil {
				l.file.setBucket(ref, state)
				go l.sendReport(report)
			}
		}
		l.file.retainBuckets(func(ref tenant.Ref) bool { return l.ledgers[ref] != nil && l.ledgers[ref].isDepleted() })
		l.mutex.Unlock()
		l.file.saveChanges()
	})
}

// copyBucket sends and saves a bucket that a request has just depleted. It waits for half of the timeout of that request's
// call at most, so that the request is seldom acknowledged while only this process knows the balance.
func (l *Limiter) copyBucket(report *leaseRequest) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		var group sync.WaitGroup
		group.Go(l.file.saveChanges)
		l.sendReport(report)
		group.Wait()
	}()
	select {
	case <-done:
	case <-time.After(l.CallTimeout / 2):
	}
}

func (l *Limiter) sendReport(report *leaseRequest) {
	copyCount := 0
	for _, owner := range l.membership.Load().findOwners(report.Tenant) {
		if !l.checkReachable(owner) {
			continue
		}
		if owner.Name != l.name {
			// ReplicateBuckets repeats a report that fails.
			if grant, err := l.requestLease(owner, report); err == nil && grant.DebtReply != nil {
				l.applyDebtReply(grant.DebtReply)
			}
		}
		if copyCount++; copyCount == bucketCopyCount {
			return
		}
	}
}

func (l *Limiter) applyDebtReply(reply *leaseRequest) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if state := l.ledgers[reply.Tenant]; state != nil {
		state.applyDebtReply(l.getNow(), reply)
	}
}
