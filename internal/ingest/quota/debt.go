package quota

import (
	"context"
	"time"

	"github.com/zorvane/zorvane/internal/platform/retry"
)

// debtReplicationInterval bounds the time for which a new or restarted owner lacks a debt.
const debtReplicationInterval = 250 * time.Millisecond

// ReplicateDebts sends each debt that this gateway knows to the tenant's current owner and successor, until ctx ends.
func (l *Limiter) ReplicateDebts(ctx context.Context) {
	retry.RepeatUntilDone(ctx, debtReplicationInterval, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		now := l.getNow()
		for ref, state := range l.ledgers {
			if report := state.newDebtReport(now, ref); report != nil {
				go l.sendDebtReport(report)
			}
		}
	})
}

func (l *Limiter) sendDebtReport(report *leaseRequest) {
	copyCount := 0
	for _, owner := range l.membership.Load().findOwners(report.Tenant) {
		if !l.checkReachable(owner) {
			continue
		}
		if owner.Name != l.name {
			// ReplicateDebts repeats a report that fails.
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
