package hedge

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/ingest/placement"
	"github.com/zorvane/zorvane/internal/queue"
)

// operation is the pooled state of one Append. The first copy is sent from the caller's goroutine, so an append that is
// acknowledged in time starts no goroutine.
type operation struct {
	appender *Appender
	// timer starts superviseHedges. supervisor counts it until it was stopped or has returned.
	timer      *time.Timer
	supervisor sync.WaitGroup

	mutex sync.Mutex
	call
}

type call struct {
	// ctx ends at the first acknowledgement, or at Timeout.
	ctx       context.Context
	cancel    context.CancelFunc
	route     placement.Route
	tenantID  string
	payload   []byte
	reference queue.Reference
	startedAt time.Time

	// The fields below are guarded by operation.mutex. The arrays are indexed like route.
	states         [placement.MaxRouteLength]copyState
	leaders        [placement.MaxRouteLength]string
	result         Result
	isAcknowledged bool
	lastErr        error
}

type copyState uint8

const (
	untried copyState = iota
	inFlight
	failedTemporarily
	failedPermanently
)

func (op *operation) getHedgeDelay() time.Duration {
	return baseDelay + time.Duration(len(op.payload))*time.Second/transferBytesPerSecond
}

// appendUntilDone makes passes over the route until a copy is acknowledged or no other pass can succeed.
func (op *operation) appendUntilDone() {
	for {
		op.tryPartitions(false)
		if op.ctx.Err() != nil || !op.preparePass() {
			return
		}
		select {
		case <-op.ctx.Done():
		case <-time.After(retryDelay):
		}
	}
}

// preparePass makes the partitions that failed temporarily eligible again, and reports whether the append can still succeed.
func (op *operation) preparePass() bool {
	op.mutex.Lock()
	defer op.mutex.Unlock()
	states := op.states[:len(op.route.GetPartitions())]
	for index, state := range states {
		if state == failedTemporarily {
			states[index] = untried
		}
	}
	return slices.Contains(states, inFlight) || slices.Contains(states, untried) && time.Since(op.startedAt) < failureTimeout
}

// superviseHedges runs once the first copy is late. It starts a hedge after every hedge delay, and ends the append
// when the gateway is cut off.
func (op *operation) superviseHedges() {
	defer op.supervisor.Done()
	var hedges sync.WaitGroup
	defer hedges.Wait()
	ticker := time.NewTicker(op.getHedgeDelay())
	defer ticker.Stop()
	for hedgeCount := 0; op.ctx.Err() == nil; {
		if op.appender.isCutOff(op.route) {
			op.failAsCutOff()
			return
		}
		if hedgeCount < maxHedgeCount && op.startHedge(&hedges, time.Since(op.startedAt) < unconditionalDelay+op.getHedgeDelay()) {
			hedgeCount++
		}
		select {
		case <-op.ctx.Done():
		case <-ticker.C:
		}
	}
}

func (op *operation) failAsCutOff() {
	op.mutex.Lock()
	defer op.mutex.Unlock()
	op.lastErr = errQueueUnreachable
	op.cancel()
}

// startHedge reports whether it sent a copy. A selective hedge needs credit, another responsive leader, and either a late copy
// that was overtaken or no other such hedge in flight.
func (op *operation) startHedge(hedges *sync.WaitGroup, isSelective bool) bool {
	a := op.appender
	isProbe := isSelective && time.Duration(a.newestStart.Load()) < op.startedAt.Sub(a.createdAt)+overtakeMargin
	if isSelective && a.credits.Load() < hedgeCost || isProbe && !a.isProbing.CompareAndSwap(false, true) {
		return false
	}
	finishProbe := func() {
		if isProbe {
			a.isProbing.Store(false)
		}
	}
	index, isFound := op.choosePartition(isSelective)
	if !isFound {
		finishProbe()
		return false
	}
	a.hedgeCount.Add(1)
	if isSelective {
		a.credits.Add(-hedgeCost)
	}
	hedges.Go(func() {
		defer finishProbe()
		op.appendTo(index)
		op.tryPartitions(isSelective)
	})
	return true
}

// tryPartitions appends to one partition after another, until choosePartition finds none.
func (op *operation) tryPartitions(isSelective bool) {
	for {
		index, isFound := op.choosePartition(isSelective)
		if !isFound {
			return
		}
		op.appendTo(index)
	}
}

// choosePartition marks as in flight, and returns the index of, the first untried partition whose leader is responsive and
// has no copy in flight, or else a peer of that partition whose leader is much faster. If there is none and isSelective is false,
// it takes the first untried partition.
func (op *operation) choosePartition(isSelective bool) (index int, isFound bool) {
	if time.Since(op.startedAt) >= Timeout { // After a pause, the context's timer may not have run yet.
		op.cancel()
	}
	if op.ctx.Err() != nil {
		return 0, false
	}
	op.mutex.Lock()
	defer op.mutex.Unlock()
	chosenIndex, chosen, isEligible, isDiverted := -1, queue.Leader{}, false, false
	for index, partition := range op.route.GetPartitions() {
		if isEligible && (chosen.Delay <= slowLeaderMargin || index >= op.route.CountPeers()) {
			break
		}
		if op.states[index] != untried {
			continue
		}
		switch leader := op.appender.queue.GetLeader(partition); {
		case !leader.Responsive || slices.Contains(op.leaders[:], leader.Name):
			if chosenIndex < 0 && !isSelective {
				chosenIndex, chosen = index, leader
			}
		case !isEligible || leader.Delay+slowLeaderMargin < chosen.Delay:
			chosenIndex, chosen, isEligible, isDiverted = index, leader, true, isEligible
		}
	}
	if chosenIndex < 0 {
		return 0, false
	}
	if isDiverted {
		op.appender.diversionCount.Add(1)
	}
	op.states[chosenIndex], op.leaders[chosenIndex] = inFlight, chosen.Name
	return chosenIndex, true
}

func (op *operation) appendTo(index int) {
	partition := op.route.GetPartitions()[index]
	sentAt, startOffset := time.Since(op.appender.createdAt), op.appender.ends[partition%trackedPartitionCount].getOffset(partition)
	reply, err := op.sendCopy(partition)
	if err == nil {
		op.appender.recordAcknowledgment(partition, sentAt, startOffset, reply.Offset)
	}

	op.mutex.Lock()
	defer op.mutex.Unlock()
	op.states[index], op.leaders[index] = failedTemporarily, ""
	switch {
	case err == nil && !op.isAcknowledged:
		op.result, op.isAcknowledged = Result{AppendResult: reply, Partition: partition}, true
		op.cancel()
	case err != nil && op.ctx.Err() == nil:
		op.appender.countFailure(err)
		op.lastErr = fmt.Errorf("append to partition %d: %w", partition, err)
		if errors.Is(err, queue.ErrPointerRefused) {
			op.cancel()
		} else if isPermanent(err) {
			op.states[index] = failedPermanently
		}
	}
}

func (op *operation) sendCopy(partition uint32) (queue.AppendResult, error) {
	if op.reference.PayloadEpoch != 0 {
		return op.appender.queue.AppendPointer(op.ctx, partition, op.tenantID, op.payload, op.reference)
	}
	return op.appender.queue.Append(op.ctx, partition, op.tenantID, op.payload)
}

// isPermanent reports whether err would recur on the same partition within failureTimeout.
func isPermanent(err error) bool {
	return errors.Is(err, queue.ErrSealed) || errors.Is(err, queue.ErrDeleted) || errors.Is(err, queue.ErrFull) ||
		errors.Is(err, queue.ErrTooLarge)
}
