package writer

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/batch"
	"github.com/zorvane/zorvane/internal/dedup"
	"github.com/zorvane/zorvane/internal/failpoint"
	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/queue"
)

const (
	// A cycle's byte budget is divided equally among its partitions, so a backlog delays the others by one quantum at most.
	cycleBytes = 64 << 20
	minQuantum = 256 << 10
	maxQuantum = 12 << 20
	// maxExpansion limits a quantum's decompressed size, which is what encoding costs.
	maxExpansion = 4
	// A read that takes longer than readWait joins the next cycle.
	readWait = 200 * time.Millisecond
)

// record is a queue record with its decoded header.
type record struct {
	batch.Header
	location dedup.Location
	payload  []byte
	err      error // why the record must be quarantined
}

// cycle is the input of one pack: every record in the ranges of advances.
type cycle struct {
	records  []record
	advances []metastore.Advance
}

// cursor is the read state of one partition.
type cursor struct {
	partition  uint32
	epoch      uint64
	taken      queue.Position // after the last record that entered a cycle
	buffered   []queue.Record // the records that follow taken
	isReading  bool
	hasBacklog bool // the last read stopped before the end of the partition
}

type readOutcome struct {
	cursor *cursor
	result queue.ReadResult
	err    error
}

// reader cuts the owned partitions into cycles. Records wait in the queue, not
// in memory: a partition is read once per flush interval, or continuously while it has a backlog.
type reader struct {
	*writer
	cursors            []*cursor
	outcomes           chan readOutcome
	nextFlush          time.Time
	wasBacklogDeferred bool
}

func (w *writer) newReader(owned assignment, positions map[uint32]metastore.Position) *reader {
	// The random phase spreads the commits of writers that were assigned partitions together.
	r := &reader{writer: w, outcomes: make(chan readOutcome, len(owned)), nextFlush: time.Now().Add(rand.N(w.FlushInterval/4 + 1))}
	for partition, position := range positions {
		r.cursors = append(r.cursors, &cursor{partition: partition, epoch: owned[partition], taken: queue.Position(position)})
	}
	return r
}

// readCycle blocks until it has at least one record or ctx ends.
func (r *reader) readCycle(ctx context.Context) (cycle, error) {
	for {
		quantum := r.startReads(ctx)
		if err := r.collectReads(ctx); err != nil {
			return cycle{}, err
		}
		if next := r.takeCycle(maxExpansion * quantum); len(next.advances) > 0 {
			return next, nil
		}
		select {
		case outcome := <-r.outcomes:
			r.applyOutcome(ctx, outcome)
		case <-time.After(time.Until(r.nextFlush)):
		case <-ctx.Done():
			return cycle{}, context.Cause(ctx)
		}
	}
}

// takeCycle takes the partitions that were read to their end, and only without those the ones that have a backlog. So the
// first kind does not wait while a quantum of the second is encoded and uploaded with it. A backlog is deferred for one cycle at most.
func (r *reader) takeCycle(maxBodyBytes int) (next cycle) {
	for _, hasBacklog := range []bool{false, true} {
		for _, c := range r.cursors {
			if c.hasBacklog == hasBacklog && len(c.buffered) > 0 && len(next.advances) < metastore.MaxCommitAdvances {
				c.takeRecords(&next, maxBodyBytes)
			}
		}
		if len(next.advances) > 0 && !r.wasBacklogDeferred {
			break
		}
	}
	r.wasBacklogDeferred = !r.wasBacklogDeferred && slices.ContainsFunc(r.cursors, func(c *cursor) bool { return c.hasBacklog && len(c.buffered) > 0 })
	return next
}

// startReads starts a read on each due partition and returns the quantum in bytes.
func (r *reader) startReads(ctx context.Context) int {
	isFlushDue := time.Until(r.nextFlush) <= 0
	if isFlushDue {
		r.nextFlush = time.Now().Add(r.FlushInterval)
	}
	var due []*cursor
	for _, c := range r.cursors {
		if !c.isReading && len(c.buffered) == 0 && (isFlushDue || c.hasBacklog) {
			due = append(due, c)
		}
	}
	quantum := min(max(cycleBytes/max(len(due), 1), minQuantum), maxQuantum)
	for _, c := range due {
		c.isReading = true
		request := queue.ReadRequest{Partition: c.partition, From: c.taken, MaxBytes: quantum, MaxWait: time.Millisecond}
		go func() {
			result, err := r.readPartition(ctx, request)
			r.outcomes <- readOutcome{c, result, err}
		}()
	}
	return quantum
}

// readPartition answers a trimmed position with an empty result at the committed position, if that has moved past it:
// after a restore, the operator moves it to the queue's first record.
func (r *reader) readPartition(ctx context.Context, request queue.ReadRequest) (queue.ReadResult, error) {
	result, err := r.Queue.Read(ctx, request)
	if errors.Is(err, queue.ErrTrimmed) {
		positions, _ := r.Metastore.GetPositions(ctx, request.Partition) // The next read repeats a failed call.
		if committed := positions[request.Partition]; committed.Offset > request.From.Offset {
			return queue.ReadResult{Next: queue.Position(committed), Status: result.Status}, nil
		}
	}
	return result, err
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
	c.isReading, c.hasBacklog = false, false
	if outcome.err == nil {
		c.buffered, c.hasBacklog = outcome.result.Records, outcome.result.Next.Offset < outcome.result.Status.End.Offset
		if len(c.buffered) == 0 {
			c.taken = outcome.result.Next
		}
	} else if ctx.Err() == nil {
		// The position never skips uncommitted records, so a trimmed or diverged partition stays stopped.
		r.metrics.readFailures.Inc()
		r.logger.Error("the partition cannot be read", "partition", c.partition, "offset", c.taken.Offset, "error", outcome.err)
	}
}

func decodeHeader(payload []byte) (batch.Header, error) {
	if err := failpoint.Hit("writer/decode-header"); err != nil {
		return batch.Header{}, err
	}
	return batch.DecodeHeader(payload)
}

// takeRecords moves at least one buffered record into target, and stops at maxBodyBytes.
func (c *cursor) takeRecords(target *cycle, maxBodyBytes int) {
	previous := c.taken
	for bodyBytes := 0; len(c.buffered) > 0 && bodyBytes < maxBodyBytes; c.buffered = c.buffered[1:] {
		queued := c.buffered[0]
		header, err := decodeHeader(queued.Payload)
		target.records = append(target.records, record{
			Header: header, location: dedup.Location{Partition: c.partition, Offset: queued.Offset}, payload: queued.Payload, err: err,
		})
		bodyBytes += header.BodyBytes
		c.taken = queued.Next
	}
	if len(c.buffered) == 0 {
		c.buffered = nil
	}
	target.advances = append(target.advances, metastore.Advance{
		Partition: c.partition, Epoch: c.epoch, Previous: metastore.Position(previous), Next: metastore.Position(c.taken),
	})
}
