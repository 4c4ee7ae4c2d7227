package writer

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/ingest/writer/writerclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

const (
	// A cycle's byte budget is divided equally among its partitions, so a backlog delays the others by one quantum at most.
	cycleBytes = 64 << 20
	minQuantum = 256 << 10
	maxQuantum = 12 << 20
	// maxCycleRecords keeps a commit within one request even if all of its records are quarantined. Each then takes under 512 bytes of the entry.
	maxCycleRecords = metaapi.MaxRequestBytes / 512
	// maxExpansion limits the [batch.Header.EstimateCost] of a quantum.
	maxExpansion = 4
	// A read that takes longer than readWait joins the next cycle.
	readWait = 200 * time.Millisecond
	// ticksPerFlush is the most scheduled reads of one partition in a flush interval. It is a power of two.
	ticksPerFlush = 4
)

// record is a queue record with its decoded header.
type record struct {
	batch.Header
	location dedupclient.Location
	payload  []byte
	err      error // why the record must be quarantined
	// isPointer is set if the queue has only a pointer to payload.
	isPointer bool
	// needsExclusiveReplay is set if the record has lost a claim to an unreadable pointer.
	needsExclusiveReplay bool
	// isPastWindow is set in the replay of a record whose claims would have expired. Its untimed events claim no key, because a
	// current claim of that key belongs to an event that has reused the ID.
	isPastWindow bool
	// isStored and storedRows are what a lookup has found of the request and of its events.
	isStored   bool
	storedRows batch.RowSet
	// isSoftDeleted is set if a lookup has found the request in a file that a lowered retention hides.
	isSoftDeleted bool
	// redactionKey is set before the lookups. It is nil below cluster version 4.
	redactionKey *batch.RedactionKey
}

// cycle is the input of one pack: every record in the ranges of advances.
type cycle struct {
	records  []record
	advances []metastore.Advance
}

// cursor is the read state of one partition.
//
// Invariant: a read overwrites the payloads of the previous one. It starts only when they are all in earlier cycles, and a cycle is
// encoded before the next is read.
type cursor struct {
	partition  uint32
	ownerEpoch uint64
	taken      queue.Position // after the last record that entered a cycle
	// firstOffset is that of the first record that entered a cycle, and unreadableOffsets are those of the unreadable pointers since.
	firstOffset       uint64
	unreadableOffsets []uint64
	buffered          []queue.Record // the records that follow taken
	payloads          []byte         // the memory of buffered
	// logGeneration is that of buffered. isLogGenerationStored is set once a record of it has entered a cycle.
	logGeneration         uint64
	isLogGenerationStored bool
	isReading             bool
	// hasBacklog is set if the last read stopped before the end of the partition, or if its records did not fit one cycle.
	hasBacklog bool
	// The partition is due at the multiples of period, in ticks. nextTick is the first one after its last read began.
	period, nextTick int64
}

type readOutcome struct {
	cursor *cursor
	// tick and quantum are those at the start of the read.
	tick    int64
	quantum int
	result  queue.ReadResult
	err     error
}

// reader cuts a pipeline's partitions into cycles. Records wait in the queue, not in memory: a partition is read once per flush
// interval, more often if that would exceed its quantum, and continuously while it has a backlog.
type reader struct {
	*writer
	cursors  []*cursor
	outcomes chan readOutcome
	// origin is the time of tick 0.
	origin             time.Time
	wasBacklogDeferred bool
}

func (w *writer) newReader(owned assignment, positions map[uint32]clusterview.Position) *reader {
	writers := w.Views.GetView().ListNodes(writerclient.Role)
	index := slices.IndexFunc(writers, func(n clusterview.Node) bool { return n.Name == w.name })
	r := &reader{
		writer: w, outcomes: make(chan readOutcome, len(owned.ownerEpochs)),
		origin: findLastTurn(time.Now(), w.FlushInterval, max(index, 0), max(len(writers), 1)),
	}
	if owned.isOverflow {
		// Its ticks are halfway between those of the shared partitions, and consecutive partitions are due at different ones.
		r.origin = r.origin.Add(-r.getTickInterval() * time.Duration(2*(owned.partition%ticksPerFlush)+1) / 2)
	}
	firstTick := r.getTick() + 1
	for partition, position := range positions {
		r.cursors = append(r.cursors, &cursor{
			partition: partition, ownerEpoch: owned.ownerEpochs[partition], taken: queue.Position(position), firstOffset: position.Offset,
			period: ticksPerFlush, nextTick: firstTick,
		})
	}
	return r
}

// findLastTurn returns the last time, up to now, that belongs to writer number index of count. The writers take turns at equal
// distances within interval, so that their reads, encoding and commits do not coincide.
func findLastTurn(now time.Time, interval time.Duration, index, count int) time.Time {
	phase := interval / time.Duration(count) * time.Duration(index)
	return now.Add(-((time.Duration(now.UnixNano()) - phase) % interval))
}

func (r *reader) getTickInterval() time.Duration { return r.FlushInterval / ticksPerFlush }

func (r *reader) getTick() int64 { return int64(time.Since(r.origin) / r.getTickInterval()) }

// readCycle blocks until it has at least one record that may be claimed, or ctx ends. The payloads are valid until the next call.
func (r *reader) readCycle(ctx context.Context) (cycle, error) {
	for {
		tick := r.getTick()
		quantum := r.startReads(ctx, tick)
		if err := r.collectReads(ctx); err != nil {
			return cycle{}, err
		}
		if next := r.takeCycle(maxExpansion * quantum); len(next.advances) > 0 {
			return next, r.prepareClaims(ctx, next.advances)
		}
		select {
		case outcome := <-r.outcomes:
			r.applyOutcome(ctx, outcome)
		case <-time.After(time.Until(r.origin.Add(time.Duration(tick+1) * r.getTickInterval()))):
		case <-ctx.Done():
			return cycle{}, context.Cause(ctx)
		}
	}
}

// hasTaken implements [dedupclient.Scope.HasRecord].
func (r *reader) hasTaken(location dedupclient.Location) bool {
	return slices.ContainsFunc(r.cursors, func(c *cursor) bool {
		_, isUnreadable := slices.BinarySearch(c.unreadableOffsets, location.Offset)
		return c.partition == location.Partition && c.firstOffset <= location.Offset && location.Offset < c.taken.Offset && !isUnreadable
	})
}

// prepareClaims returns queue.ErrUnavailable if a partition has lost its quorum since it was read. The pipeline then restarts, and
// its cycles omit that partition.
func (r *reader) prepareClaims(ctx context.Context, advances []metastore.Advance) error {
	var unavailableErr error
	err := r.retryUntilDone(ctx, "claim", func() error {
		err := dedupclient.PrepareClaims(ctx, r.Partitions, r.Queue, advances)
		if errors.Is(err, queue.ErrUnavailable) {
			r.logger.Warn("the claimed position cannot be checked", "error", err)
			unavailableErr, err = err, nil
		}
		return err
	})
	return errors.Join(err, unavailableErr)
}

// takeCycle takes the partitions that were read to their end, and only without those the ones that have a backlog. So the
// first kind does not wait while a quantum of the second is encoded and uploaded with it. A backlog is deferred for one cycle at most.
func (r *reader) takeCycle(maxCost int) (next cycle) {
	maxCount := r.computeRecordShare()
	for _, hasBacklog := range []bool{false, true} {
		for _, c := range r.cursors {
			if c.hasBacklog == hasBacklog && len(c.buffered) > 0 && len(next.advances) < metastore.MaxCommitAdvances {
				c.takeRecords(&next, maxCost, maxCount)
			}
		}
		if len(next.advances) > 0 && !r.wasBacklogDeferred {
			break
		}
	}
	hasRemainder := false
	for _, c := range r.cursors {
		if len(c.buffered) > 0 {
			c.hasBacklog, hasRemainder = true, true
		}
	}
	r.wasBacklogDeferred = !r.wasBacklogDeferred && hasRemainder
	return next
}

// computeRecordShare returns the most records that one partition may add to a cycle. The partitions that have more than that divide
// equally what the others leave of maxCycleRecords.
func (r *reader) computeRecordShare() int {
	counts := make([]int, len(r.cursors))
	for index, c := range r.cursors {
		counts[index] = len(c.buffered)
	}
	slices.Sort(counts)
	remainingCount := maxCycleRecords
	for index, count := range counts {
		if share := max(remainingCount/(len(counts)-index), 1); count > share {
			return share
		}
		remainingCount -= count
	}
	return maxCycleRecords
}

// startReads starts a read on each due partition and returns the quantum in bytes.
func (r *reader) startReads(ctx context.Context, tick int64) int {
	var due []*cursor
	for _, c := range r.cursors {
		if !c.isReading && len(c.buffered) == 0 && (tick >= c.nextTick || c.hasBacklog) {
			due = append(due, c)
		}
	}
	quantum := min(max(cycleBytes/max(len(due), 1), minQuantum), maxQuantum)
	for _, c := range due {
		c.isReading = true
		request := queue.ReadRequest{Partition: c.partition, From: c.taken, MaxBytes: quantum, MaxWait: time.Millisecond, Allocate: c.allocatePayloads}
		go func() {
			result, err := r.Queue.Read(ctx, request)
			r.outcomes <- readOutcome{c, tick, quantum, result, err}
		}()
	}
	return quantum
}

// allocatePayloads reuses the memory of the previous read. As garbage, it would take fresh pages for every flush.
func (c *cursor) allocatePayloads(size int) []byte {
	if size > cap(c.payloads) {
		c.payloads = make([]byte, size+size/2)
	}
	return c.payloads[:size]
}

// collectReads waits for the running reads, but not for a partition that has no leader.
func (r *reader) collectReads(ctx context.Context) error {
	timeout := time.After(readWait)
	for _, c := range r.cursors {
		for c.isReading {
			select {
			case outcome := <-r.outcomes:
				r.applyOutcome(ctx, outcome)
			case <-timeout:
				return nil
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
	}
	return nil
}

func (r *reader) applyOutcome(ctx context.Context, outcome readOutcome) {
	c := outcome.cursor
	wasScheduled := !c.hasBacklog
	c.isReading, c.hasBacklog = false, false
	if outcome.err == nil {
		c.buffered, c.hasBacklog = outcome.result.Records, outcome.result.Next.Offset < outcome.result.Status.End.Offset
		if len(c.buffered) > 0 && c.logGeneration != outcome.result.LogGeneration {
			c.logGeneration, c.isLogGenerationStored = outcome.result.LogGeneration, false
		}
		if wasScheduled {
			c.adaptToRate(outcome.quantum)
		}
	} else if ctx.Err() == nil {
		// The position never skips uncommitted records, so a trimmed or diverged partition stops until it is reset in a new epoch.
		r.metrics.readFailures.Inc()
		r.logger.Error("the partition cannot be read", "partition", c.partition, "offset", c.taken.Offset, "error", outcome.err)
	}
	c.nextTick = (outcome.tick/c.period + 1) * c.period
}

// adaptToRate follows a scheduled read. A partition that receives several quanta in a flush interval needs as many packs anyway.
// Spread over the interval, they make shorter bursts of CPU than they do back to back, and their records wait less.
func (c *cursor) adaptToRate(quantum int) {
	size := 0
	for _, queued := range c.buffered {
		size += len(queued.Payload)
	}
	if size < cap(c.payloads)/8 {
		c.payloads = nil
	}
	if c.hasBacklog {
		c.period = max(c.period/2, 1)
	} else if size < quantum*2/5 {
		c.period = min(c.period*2, ticksPerFlush)
	}
}

func decodeHeader(encoded []byte) (header batch.Header, err error) {
	defer recoverAsError(&err)
	if err := failpoint.Hit("writer/decode-header"); err != nil {
		return batch.Header{}, err
	}
	if pointer := payload.DecodePointer(encoded); pointer != nil { // The resolver returns only those that are unreadable.
		return batch.Header{Tenant: pointer.Tenant}, pointer.NewUnreadableError()
	}
	header, err = batch.DecodeHeader(encoded)
	if err == nil && header.ExpandedBytes == 0 { // Version 1 does not store it. A malformed body is quarantined when it is encoded.
		if decoded := new(batch.Record); decoded.Decode(encoded) == nil {
			header.ColumnCount, header.ExpandedBytes = decoded.ColumnCount, decoded.Batch.MeasureExpandedSize()
		}
	}
	return header, err
}

// takeRecords moves at least one buffered record into target, and stops at maxCost or after maxCount records.
func (c *cursor) takeRecords(target *cycle, maxCost, maxCount int) {
	previous, endIndex := c.taken, len(target.records)+maxCount
	for cost := 0; len(c.buffered) > 0 && cost < maxCost && len(target.records) < endIndex; c.buffered = c.buffered[1:] {
		queued := c.buffered[0]
		header, err := decodeHeader(queued.Payload)
		target.records = append(target.records, record{
			Header: header, location: dedupclient.Location{Partition: c.partition, Offset: queued.Offset}, payload: queued.Payload, err: err,
			isPointer: queued.IsResolved,
		})
		if errors.Is(err, payload.ErrUnreadable) {
			c.unreadableOffsets = append(c.unreadableOffsets, queued.Offset)
		}
		cost += header.EstimateCost()
		c.taken = queued.Next
	}
	if len(c.buffered) == 0 {
		c.buffered = nil
	}
	target.advances = append(target.advances, metastore.Advance{
		Partition: c.partition, OwnerEpoch: c.ownerEpoch, Previous: clusterview.Position(previous), Next: clusterview.Position(c.taken),
		LogGeneration: c.logGeneration, IsLogGenerationStored: c.isLogGenerationStored,
	})
	c.isLogGenerationStored = true
}
