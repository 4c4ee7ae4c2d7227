package dedupclient

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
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
//   - A position in targetEnds follows only this copier's appends, so a trim to it removes no younger claim, and no part of another copy.
//   - Only confirmed claims are copied, so the copy that precedes the deletion of source has every claim that another copier appends.
type logCopier struct {
	queue          queue.Client
	store          MoveStore
	source, target uint32
	// The claims before copiedOffset are in target. copied is where the next read from the leader starts, at or before that offset.
	copied       queue.Position
	copiedOffset uint64
	// tickEnds has the end of source at each tick of expiry that the copy has not reached, in ascending order. It is emptied once
	// target has a record from elsewhere.
	tickEnds []queue.Position
	// targetEnds maps each one that the copy has reached to the end of target at that point.
	targetEnds  map[queue.Position]queue.Position
	appendCount uint64
}

// copyUpToLastTick runs before source is sealed. Until then no deduplicator appends to target, so target gets the claims in order of age.
func (c *logCopier) copyUpToLastTick(ctx context.Context) error {
	for len(c.tickEnds) > 0 {
		previous := c.copied
		if _, err := c.copyNextRecords(ctx); err != nil || c.copied == previous {
			return err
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
		c.copied, c.copiedOffset, c.tickEnds = queue.Position{}, 0, nil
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
	if err := c.store.RaiseConfirmedPosition(ctx, c.source, metastore.Position(end)); err != nil {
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
	for ; len(c.tickEnds) > 0 && c.tickEnds[0].Offset <= endOffset; c.tickEnds = c.tickEnds[1:] {
		if c.tickEnds[0].Offset < c.copiedOffset {
			continue // The end of target follows claims that are younger than this tick.
		}
		recordCount := max(0, len(payloads)-int(endOffset-c.tickEnds[0].Offset))
		if err := c.appendClaims(ctx, payloads[:recordCount], c.tickEnds[0].Offset); err != nil {
			return err
		}
		payloads = payloads[recordCount:]
		statusContext, cancel := context.WithTimeout(ctx, callTimeout)
		status, err := c.queue.Status(statusContext, c.target)
		cancel()
		if err != nil {
			return err
		}
		if status.End.Offset != c.appendCount {
			c.tickEnds = nil
			break
		}
		c.targetEnds[c.tickEnds[0]] = status.End
	}
	return c.appendClaims(ctx, payloads, endOffset)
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
			return err
		}
		c.appendCount++
	}
	c.copiedOffset = max(c.copiedOffset, endOffset)
	return nil
}
