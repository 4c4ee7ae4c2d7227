// Package hedge appends a record to the first of several partitions that acknowledges it. It avoids a slow leader, fails over after
// an error, and sends a second copy when a reply is late. Extra copies are harmless, because the deduplicator keeps one per request ID.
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

	"github.com/zorvane/zorvane/internal/ingest/placement"
	"github.com/zorvane/zorvane/internal/queue"
)

const (
	// Timeout bounds one Append. No copy is sent later than this after its startedAt, even across a pause of the process.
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
	// A leader is avoided while its delay exceeds another's by slowLeaderMargin, which is more than the linger of a healthy one. A
	// tenant that uses fewer partitions gets fewer segments.
	slowLeaderMargin = baseDelay / 2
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

	hedgeCount, diversionCount, lostCount atomic.Int64
	failureCounts                         [len(failureReasons)]atomic.Int64
	// unreportedLosses has a key for each partition that has lost records since ReportLosses last passed it on.
	unreportedLosses sync.Map
}

// NewAppender returns an appender that uses client.
func NewAppender(client queue.Client, logger *slog.Logger) *Appender {
	appender := &Appender{queue: client, createdAt: time.Now(), logger: logger}
	appender.credits.Store(maxCredits)
	return appender
}

// CountHedges returns the number of copies that were sent because another was late.
func (a *Appender) CountHedges() int64 { return a.hedgeCount.Load() }

// CountDiversions returns the number of copies that avoided a slow leader.
func (a *Appender) CountDiversions() int64 { return a.diversionCount.Load() }

// CountLostRecords returns a lower bound of the acknowledged records that the queue has lost, as after a rollback of its disks.
func (a *Appender) CountLostRecords() int64 { return a.lostCount.Load() }

// ReportLosses calls report for each partition that has lost acknowledged records. After an error, the next call repeats it.
func (a *Appender) ReportLosses(report func(partition uint32) error) {
	for key := range a.unreportedLosses.Range {
		if partition, _ := key.(uint32); report(partition) == nil {
			a.unreportedLosses.Delete(key)
		}
	}
}

// Result describes the copy that was acknowledged first.
type Result struct {
	queue.AppendResult
	Partition uint32
}

// Append returns once one partition of route has acknowledged payload, which it does not retain. After an error, any number
// of copies may be stored. startedAt is when the caller found the request recent enough to be stored: a time that is read
// later would not count a pause in between.
func (a *Appender) Append(ctx context.Context, startedAt time.Time, route placement.Route, tenantID string, payload []byte) (Result, error) {
	return a.AppendPointer(ctx, startedAt, route, tenantID, payload, queue.Reference{})
}

// AppendPointer is Append for a pointer. It ends at the first [queue.ErrPointerRefused], because the referenced record belongs
// in that partition, and not in a later one of route.
func (a *Appender) AppendPointer(ctx context.Context, startedAt time.Time, route placement.Route, tenantID string, payload []byte, reference queue.Reference) (Result, error) {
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
	op.call = call{route: route, tenantID: tenantID, payload: payload, reference: reference, startedAt: startedAt}
	op.ctx, op.cancel = context.WithDeadline(ctx, startedAt.Add(Timeout))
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

// isCutOff reports whether this gateway can reach no majority of any partition of route.
func (a *Appender) isCutOff(route placement.Route) bool {
	return !slices.ContainsFunc(route.GetPartitions(), func(partition uint32) bool { return !a.queue.GetLeader(partition).IsCutOff })
}

func (a *Appender) recordAcknowledgment(partition uint32, sentAt time.Duration, startOffset, recordOffset uint64) {
	if newest := a.newestStart.Load(); int64(sentAt) > newest {
		a.newestStart.CompareAndSwap(newest, int64(sentAt)) // A concurrent value is nearly as new.
	}
	if lostCount := a.ends[partition%trackedPartitionCount].recordAppend(partition, startOffset, recordOffset); lostCount > 0 {
		a.lostCount.Add(int64(lostCount))
		a.unreportedLosses.Store(partition, nil)
		a.logger.Error("a queue partition has lost acknowledged records", "partition", partition, "first_offset", recordOffset, "record_count", lostCount)
	}
}
