// Package hedge appends a record to the first of several partitions that acknowledges it. It fails over after an error, and
// sends a second copy when a reply is late. Extra copies are harmless, because the deduplicator keeps one per request ID.
package hedge

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvane/zorvane/internal/gateway/placement"
	"github.com/zorvane/zorvane/internal/queue"
)

const (
	// Timeout bounds one Append. No copy is sent later than this after the call began, even across a pause of the process.
	Timeout = 10 * time.Second
	// failureTimeout bounds an Append during which no copy is in flight. It covers one election.
	failureTimeout = 3 * time.Second
	// retryDelay separates two passes over a route whose partitions all failed.
	retryDelay = 50 * time.Millisecond

	// A copy is late after baseDelay plus its transfer time at transferBytesPerSecond.
	baseDelay              = 80 * time.Millisecond
	transferBytesPerSecond = 25 << 20
	// After unconditionalDelay, a hedge needs neither budget nor a different, responsive leader.
	unconditionalDelay = time.Second
	// A late copy is overtaken once a copy that was sent overtakeMargin after it is acknowledged. Until then the whole queue
	// may be slow, and hedges would only add to its load, so one at a time is sent.
	overtakeMargin = baseDelay / 2
	// maxHedgeCount limits the hedges of one request.
	maxHedgeCount = 3

	// Each append earns one credit and a hedge costs hedgeCost, so hedges add at most 10% to the load of a slow queue.
	// maxCredits pays for the requests that are in flight when a node freezes.
	hedgeCost  = 10
	maxCredits = 5000 * hedgeCost
)

// ErrNoPartition is returned for an empty route.
var ErrNoPartition = errors.New("no partition accepts appends")

var errQueueUnreachable = errors.New("no leader of the tenant's partitions answers this gateway")

// Appender appends records with hedging and failover. It is safe for concurrent use.
type Appender struct {
	queue      queue.Client
	credits    atomic.Int64
	operations sync.Pool
	// isFailing is true from an append that failed with no responsive leader until the next acknowledgement. Meanwhile such
	// appends fail at once, so that the clients of a gateway that is cut off move on without waiting for failureTimeout.
	isFailing atomic.Bool

	// newestStart is the latest time, since createdAt, at which a copy was sent that has been acknowledged.
	newestStart atomic.Int64
	createdAt   time.Time
	// isProbing is true while the one hedge is in flight that needs no evidence of a faster partition.
	isProbing atomic.Bool
	ends      [trackedPartitionCount]acknowledgedEnd
	logger    *slog.Logger

	hedgeCount, failureCount, lostCount atomic.Int64
}

// NewAppender returns an appender that uses client.
func NewAppender(client queue.Client, logger *slog.Logger) *Appender {
	appender := &Appender{queue: client, createdAt: time.Now(), logger: logger}
	appender.credits.Store(maxCredits)
	return appender
}

// CountHedges returns the number of copies that were sent because another was late.
func (a *Appender) CountHedges() int64 { return a.hedgeCount.Load() }

// CountFailures returns the number of copies whose append failed.
func (a *Appender) CountFailures() int64 { return a.failureCount.Load() }

// CountLostRecords returns a lower bound of the acknowledged records that the queue has lost, as after a rollback of its disks.
func (a *Appender) CountLostRecords() int64 { return a.lostCount.Load() }

// Result describes the copy that was acknowledged first.
type Result struct {
	queue.AppendResult
	Partition uint32
}

// Append returns once one partition of route has acknowledged payload, which it does not retain. After an error, any number
// of copies may be stored.
func (a *Appender) Append(ctx context.Context, route placement.Route, tenantID string, payload []byte) (Result, error) {
	if len(route.GetPartitions()) == 0 {
		return Result{}, ErrNoPartition
	}
	if err := a.CheckReachable(func() placement.Route { return route }); err != nil {
		return Result{}, err
	}
	if a.credits.Load() < maxCredits {
		a.credits.Add(1)
	}
	op, isPooled := a.operations.Get().(*operation)
	if !isPooled {
		op = &operation{appender: a}
		op.timer = time.AfterFunc(math.MaxInt64, op.superviseHedges)
	}
	op.call = call{route: route, tenantID: tenantID, payload: payload, startedAt: time.Now()}
	op.ctx, op.cancel = context.WithCancel(ctx)
	op.supervisor.Add(1)
	op.timer.Reset(op.getHedgeDelay())

	op.appendUntilDone()

	op.cancel()
	if op.timer.Stop() {
		op.supervisor.Done()
	}
	op.supervisor.Wait()
	result, isAcknowledged, err := op.result, op.isAcknowledged, op.lastErr
	op.call = call{}
	a.operations.Put(op)
	if isAcknowledged {
		if a.isFailing.Load() {
			a.isFailing.Store(false)
		}
		return result, nil
	}
	if ctx.Err() == nil && !a.hasResponsiveLeader(route) {
		a.isFailing.Store(true)
	}
	if err == nil {
		err = fmt.Errorf("no partition answered within %v", Timeout)
	}
	return Result{}, err
}

// CheckReachable returns the error with which an Append would fail at once, or nil. It calls getRoute only after a failure.
func (a *Appender) CheckReachable(getRoute func() placement.Route) error {
	if a.isFailing.Load() && !a.hasResponsiveLeader(getRoute()) {
		return errQueueUnreachable
	}
	return nil
}

// hasResponsiveLeader also makes the queue client probe the members of the unresponsive partitions.
func (a *Appender) hasResponsiveLeader(route placement.Route) bool {
	return slices.ContainsFunc(route.GetPartitions(), func(partition uint32) bool { return a.queue.GetLeader(partition).Responsive })
}

// isCutOff reports whether this gateway can reach no member of any partition of route.
func (a *Appender) isCutOff(route placement.Route) bool {
	return !slices.ContainsFunc(route.GetPartitions(), func(partition uint32) bool { return !a.queue.GetLeader(partition).IsCutOff })
}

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
	// ctx ends at the first acknowledgement.
	ctx       context.Context
	cancel    context.CancelFunc
	route     placement.Route
	tenantID  string
	payload   []byte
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

// superviseHedges runs once the first copy is late. It starts a hedge after every hedge delay, and ends the append at Timeout or
// when the gateway is cut off.
func (op *operation) superviseHedges() {
	defer op.supervisor.Done()
	var hedges sync.WaitGroup
	defer hedges.Wait()
	ticker := time.NewTicker(op.getHedgeDelay())
	defer ticker.Stop()
	for hedgeCount := 0; op.ctx.Err() == nil; {
		age := time.Since(op.startedAt)
		if age >= Timeout {
			op.cancel()
			return
		}
		if op.appender.isCutOff(op.route) {
			op.failAsCutOff()
			return
		}
		if hedgeCount < maxHedgeCount && op.startHedge(&hedges, age < unconditionalDelay+op.getHedgeDelay()) {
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
// has no copy in flight. If there is none and isSelective is false, it takes the first untried partition.
func (op *operation) choosePartition(isSelective bool) (index int, isFound bool) {
	if time.Since(op.startedAt) >= Timeout {
		op.cancel()
	}
	if op.ctx.Err() != nil {
		return 0, false
	}
	op.mutex.Lock()
	defer op.mutex.Unlock()
	chosenIndex, chosenLeader := -1, ""
	for index, partition := range op.route.GetPartitions() {
		if op.states[index] != untried {
			continue
		}
		leader := op.appender.queue.GetLeader(partition)
		if leader.Responsive && !slices.Contains(op.leaders[:], leader.Name) {
			chosenIndex, chosenLeader = index, leader.Name
			break
		}
		if chosenIndex < 0 && !isSelective {
			chosenIndex, chosenLeader = index, leader.Name
		}
	}
	if chosenIndex < 0 {
		return 0, false
	}
	op.states[chosenIndex], op.leaders[chosenIndex] = inFlight, chosenLeader
	return chosenIndex, true
}

func (op *operation) appendTo(index int) {
	partition := op.route.GetPartitions()[index]
	sentAt, startOffset := time.Since(op.appender.createdAt), op.appender.ends[partition%trackedPartitionCount].getOffset(partition)
	reply, err := op.appender.queue.Append(op.ctx, partition, op.tenantID, op.payload)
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
		op.appender.failureCount.Add(1)
		op.lastErr = fmt.Errorf("append to partition %d: %w", partition, err)
		if isPermanent(err) {
			op.states[index] = failedPermanently
		}
	}
}

func (a *Appender) recordAcknowledgment(partition uint32, sentAt time.Duration, startOffset, recordOffset uint64) {
	if newest := a.newestStart.Load(); int64(sentAt) > newest {
		a.newestStart.CompareAndSwap(newest, int64(sentAt)) // A concurrent value is nearly as new.
	}
	if lostCount := a.ends[partition%trackedPartitionCount].recordAppend(partition, startOffset, recordOffset); lostCount > 0 {
		a.lostCount.Add(int64(lostCount))
		a.logger.Error("a queue partition has lost acknowledged records", "partition", partition, "first_offset", recordOffset, "record_count", lostCount)
	}
}

// isPermanent reports whether err would recur on the same partition within failureTimeout.
func isPermanent(err error) bool {
	return errors.Is(err, queue.ErrSealed) || errors.Is(err, queue.ErrDeleted) || errors.Is(err, queue.ErrFull) ||
		errors.Is(err, queue.ErrTooLarge)
}
