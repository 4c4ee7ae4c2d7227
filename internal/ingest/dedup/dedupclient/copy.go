package dedupclient

import (
	"context"
	"errors"
	"slices"
	"time"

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
type logCopier struct {
	queue          queue.Client
	source, target uint32
	// The claims before copied, which were read from the leader, are in target. So are those before prefixOffset, which were read from a member.
	copied       queue.Position
	prefixOffset uint64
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
		c.copied = queue.Position{}
		return false, err
	case err != nil:
		return false, err
	}
	payloads := make([][]byte, len(result.Records))
	for index, record := range result.Records {
		payloads[index] = record.Payload
	}
	if err := c.appendClaims(ctx, payloads); err != nil {
		return false, err
	}
	c.copied = result.Next
	return result.IsSealReached(), nil
}

// appendClaims appends the claims of consecutive records of source to target.
func (c *logCopier) appendClaims(ctx context.Context, payloads [][]byte) (err error) {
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
	}
	return nil
}
