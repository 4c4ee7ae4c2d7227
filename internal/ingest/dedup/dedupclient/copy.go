package dedupclient

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/queue"
)

// copyReadBytes is the size of one step of a copy. A deduplicator applies that much between two calls.
const copyReadBytes = 768 << 10

// logCopier appends the claims of a partition to a later partition of the same shard, so that the first can be deleted before its
// claims expire.
//
// Invariant: neither the copy nor the deletion changes a winner.
//   - A deduplicator logs only claims without a winner, so the target has no claim of its own for a request of the source.
//   - Claims are copied in order, so the first copy of a request's claims is the winner. Repeated and late appends only add losers.
//   - A deduplicator that finds no winner appends before it answers, and so applies every copy that preceded the deletion.
//   - A position of target in progress follows only claims of its tick and older ones, so a trim to it removes no younger claim.
//   - Only confirmed claims are copied, so the copy that precedes the deletion of source has every claim that another copier appends.
type logCopier struct {
	queue     queue.Client
	store     MoveStore
	expiry    ExpirySchedule
	isStalled func(partition uint32) bool
	shard     int
	// predecessor is the last partition before target. Deduplicators append to target once it is sealed or deleted.
	source, predecessor, target uint32
	// The claims before copiedOffset are in target. copied is where the next read from the leader starts, at or before that offset.
	copied       queue.Position
	copiedOffset uint64
	progress     MoveProgress
	// appendCount omits the appends that failed, and those of an earlier controller. hasUncountedAppends is set if there may be any.
	appendCount         uint64
	hasUncountedAppends bool
}

// copyUpToLastTick runs before source is sealed. Until then no deduplicator appends to target, so target gets the claims in order of age.
func (c *logCopier) copyUpToLastTick(ctx context.Context) error {
	for len(c.progress.PendingEnds) > 0 {
		previous := c.copied
		if _, err := c.copyNextRecords(ctx); err != nil {
			return err
		}
		if c.copied == previous {
			return c.discardPendingEnds(ctx)
		}
	}
	return nil
}

// copySealedClaims returns nil once target has every unexpired claim of source, or source is deleted.
// REQUIRES: every partition of the shard before target is sealed or abandoned.
func (c *logCopier) copySealedClaims(ctx context.Context) error {
	for {
		if isComplete, err := c.copyNextRecords(ctx); err != nil || isComplete {
			return err
		}
	}
}

func (c *logCopier) copyNextRecords(ctx context.Context) (isComplete bool, err error) {
	readContext, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	result, err := c.queue.Read(readContext, queue.ReadRequest{Partition: c.source, From: c.copied, MaxBytes: copyReadBytes, MaxWait: time.Millisecond})
	switch {
	case errors.Is(err, queue.ErrDeleted):
		return true, nil
	case errors.Is(err, queue.ErrTrimmed):
		c.copied = result.Status.Trimmed
		return false, nil
	case errors.Is(err, queue.ErrDiverged):
		if err := c.discardPendingEnds(ctx); err != nil {
			return false, err
		}
		c.copied, c.copiedOffset = queue.Position{}, 0
		return false, err
	case err != nil:
		return false, err
	}
	if len(result.Records) > 0 {
		if err := c.confirmSource(ctx, result.Status.End); err != nil {
			return false, err
		}
	}
	payloads := make([][]byte, len(result.Records))
	for index, record := range result.Records {
		payloads[index] = record.Payload
	}
	if err := c.appendRecords(ctx, payloads, result.Next.Offset); err != nil {
		return false, err
	}
	c.copied = result.Next
	return result.IsSealReached(), nil
}

// confirmSource raises the confirmed position of source to end. It fails if the controller is replaced or source is deleted.
func (c *logCopier) confirmSource(ctx context.Context, end queue.Position) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if err := c.store.RaiseConfirmedPosition(ctx, c.source, clusterview.Position(end)); err != nil {
		return err
	}
	_, err := c.store.GetConfirmedPosition(ctx, c.source)
	return err
}

// appendRecords copies the consecutive records of source that end at endOffset. It ends a record of target at each tick.
func (c *logCopier) appendRecords(ctx context.Context, payloads [][]byte, endOffset uint64) error {
	if endOffset < c.copiedOffset {
		return nil
	}
	payloads = payloads[max(0, len(payloads)-int(endOffset-c.copiedOffset)):]
	for len(c.progress.PendingEnds) > 0 && c.progress.PendingEnds[0].Offset <= endOffset {
		tickOffset := c.progress.PendingEnds[0].Offset
		if tickOffset < c.copiedOffset { // The end of target follows claims that are younger than this tick.
			c.progress.PendingEnds = c.progress.PendingEnds[1:]
			continue
		}
		recordCount := max(0, len(payloads)-int(endOffset-tickOffset))
		if err := c.appendClaims(ctx, payloads[:recordCount], tickOffset); err != nil {
			return err
		}
		payloads = payloads[recordCount:]
		if err := c.finishTick(ctx); err != nil {
			return err
		}
	}
	return c.appendClaims(ctx, payloads, endOffset)
}

// finishTick stores the end of target for the first pending tick, or discards all pending ticks if target may have a younger claim.
func (c *logCopier) finishTick(ctx context.Context) error {
	status, err := readStatus(ctx, c.queue, c.target)
	if err != nil {
		return err
	}
	if status.End.Offset != c.appendCount {
		// A controller of an earlier release, or one whose progress a restore has lost, may have sealed the predecessor.
		var predecessor queue.Status
		if !c.isStalled(c.predecessor) {
			if predecessor, err = readStatus(ctx, c.queue, c.predecessor); err != nil && !errors.Is(err, queue.ErrDeleted) {
				return err
			}
		}
		if !c.hasUncountedAppends || predecessor.Sealed || err != nil {
			return c.discardPendingEnds(ctx)
		}
	}
	next := c.progress
	next.CopiedEnds = append(slices.Clip(next.CopiedEnds), CopiedEnd{Source: next.PendingEnds[0], Target: status.End})
	next.PendingEnds = next.PendingEnds[1:]
	return c.storeProgress(ctx, next)
}

func (c *logCopier) discardPendingEnds(ctx context.Context) error {
	next := c.progress
	if len(next.PendingEnds) == 0 {
		return nil
	}
	next.PendingEnds = nil
	return c.storeProgress(ctx, next)
}

// storeProgress leaves c.progress unchanged after an error.
func (c *logCopier) storeProgress(ctx context.Context, next MoveProgress) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	err := c.expiry.StoreMoveProgress(ctx, c.shard, next)
	if err == nil {
		c.progress = next
	}
	return err
}

func readStatus(ctx context.Context, client queue.Client, partition uint32) (queue.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return client.Status(ctx, partition)
}

// appendClaims appends the claims of consecutive records of source to target.
func (c *logCopier) appendClaims(ctx context.Context, payloads [][]byte, endOffset uint64) (err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var claims []Claim
	for _, payload := range payloads {
		if claims, err = DecodeClaims(claims, payload); err != nil {
			return err
		}
	}
	for chunk := range slices.Chunk(claims, maxClaimsPerCall) {
		if _, err := c.queue.Append(ctx, c.target, "", EncodeClaims(chunk)); err != nil {
			c.hasUncountedAppends = true
			return err
		}
		c.appendCount++
	}
	c.copiedOffset = max(c.copiedOffset, endOffset)
	return nil
}
