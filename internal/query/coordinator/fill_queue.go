package coordinator

import (
	"context"
	"math/bits"
	"slices"
	"sync"
	"time"
)

const (
	// minFillSlots lets the tables of two dashboards fill at once. A step mostly waits for reads, so a small worker needs that many too.
	minFillSlots = 6
	// fillSlotTimeout frees the slot of a step that is slow or stalled, so that it delays other tenants for a bounded time.
	fillSlotTimeout = 10 * time.Second
)

// fillQueue bounds the steps of fills that a coordinator runs at once. A waiting step holds nothing on any worker. The zero value is ready.
//
// The order is self-clocked fair queueing: each step is tagged with the virtual time at which its tenant's share would finish it.
// So a small dashboard loads at once, and large ones share the rest by weight (journal/shared-scans.md).
//
// Invariants:
//  1. At most 2 * slotCount steps hold a slot, and those beyond slotCount were their account's only one.
//  2. An account runs at most slotCount steps, with those whose slot has timed out.
type fillQueue struct {
	mutex                sync.Mutex // guards the fields below, and those of each fillAccount
	slotCount, heldCount int
	virtualTime          float64
	// waiters ascends by finishTag.
	waiters []*fillWaiter
}

// sizeClassBits is the logarithm of the ratio between the largest and the smallest step of one size class.
const sizeClassBits = 5

// fillAccounts holds a tenant's accounts by the size of their steps, so that the first load of a short dashboard or an alert does not
// wait for steps of minutes. The workers still give the tenant one share of their CPU and reads.
type fillAccounts [64/sizeClassBits + 1]fillAccount

func (a *fillAccounts) selectAccount(rowCount int64) *fillAccount {
	return &a[bits.Len64(uint64(rowCount))/sizeClassBits]
}

// fillAccount is the state in a fillQueue of one tenant's steps of one size class.
type fillAccount struct {
	finishTag    float64
	runningCount int
}

type fillWaiter struct {
	account   *fillAccount
	finishTag float64
	granted   chan struct{}
}

// admit waits until a step of account may start. cost is its rows over the tenant's weight. It fails only if ctx ends.
func (q *fillQueue) admit(ctx context.Context, cpuSlotCount int, account *fillAccount, cost float64) (release func(), err error) {
	waiter := &fillWaiter{account: account, granted: make(chan struct{})}
	q.update(func() {
		q.slotCount = max(cpuSlotCount, minFillSlots)
		account.finishTag = max(account.finishTag, q.virtualTime) + cost
		waiter.finishTag = account.finishTag
		index, _ := slices.BinarySearchFunc(q.waiters, waiter, func(other, added *fillWaiter) int {
			if other.finishTag <= added.finishTag {
				return -1
			}
			return 1
		})
		q.waiters = slices.Insert(q.waiters, index, waiter)
	})
	select {
	case <-waiter.granted:
	case <-ctx.Done():
		q.update(func() {
			if index := slices.Index(q.waiters, waiter); index >= 0 {
				q.waiters, account.finishTag, err = slices.Delete(q.waiters, index, index+1), account.finishTag-cost, ctx.Err()
			}
		})
		if err != nil {
			return nil, err
		}
	}
	freeSlot := sync.OnceFunc(func() { q.update(func() { q.heldCount-- }) })
	timeout := time.AfterFunc(fillSlotTimeout, freeSlot)
	return func() {
		timeout.Stop()
		q.update(func() { account.runningCount-- })
		freeSlot()
	}, nil
}

// update calls change with the mutex, and then starts the steps that may.
func (q *fillQueue) update(change func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	change()
	for index := 0; index < len(q.waiters) && q.heldCount < 2*q.slotCount; {
		waiter := q.waiters[index]
		if count := waiter.account.runningCount; count >= q.slotCount || count > 0 && q.heldCount >= q.slotCount {
			index++
			continue
		}
		q.waiters, q.virtualTime = slices.Delete(q.waiters, index, index+1), max(q.virtualTime, waiter.finishTag)
		q.heldCount++
		waiter.account.runningCount++
		close(waiter.granted)
	}
}
