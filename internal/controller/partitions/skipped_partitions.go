package partitions

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/queue"
)

// unavailableFlushTimeout keeps a partition that the last tick has skipped from lengthening each tick, and so the window.
const unavailableFlushTimeout = 200 * time.Millisecond

// unknownEnd stands for the end of a partition that does not answer. No commit reaches it, and the partition is deleted once it has drained.
var unknownEnd = queue.Position{Offset: math.MaxUint64}

// canSkip reports whether claims may expire although a flush of partition has failed with err. Its uncommitted records can be copies of
// stored requests, so writers must then look each of them up by its ID. A partition drains about 25 s after the loss of its members.
func (s *expiryState) canSkip(partition clusterview.Partition, err error) bool {
	return s.StoresAllIDs && partition.Kind != clusterview.PartitionClaims && partition.State == clusterview.PartitionDraining &&
		(errors.Is(err, queue.ErrUnavailable) || errors.Is(err, context.DeadlineExceeded))
}

// skipUnavailablePartitions removes from committed the partitions that s.Pending need not wait for, and adds them to s.Skipped.
//
// Invariant: no claim that expires names an uncommitted record of a skipped partition. Without it, a retry could win and find no stored copy.
func (c *controller) skipUnavailablePartitions(ctx context.Context, s *expiryState, committed map[uint32]clusterview.Position) error {
	ranges, err := c.Partitions.ListClaimedRanges(ctx, s.Unavailable...)
	maps.DeleteFunc(committed, func(id uint32, _ clusterview.Position) bool {
		isSkipped := slices.ContainsFunc(ranges, func(r metastore.ClaimedRange) bool {
			return r.Partition == id && r.Claimed.Offset <= r.Committed.Offset
		})
		if isSkipped && !slices.Contains(s.Skipped, id) {
			s.Skipped = append(s.Skipped, id)
		}
		return isSkipped
	})
	return err
}

// forgetDrainedPartitions removes from s.Skipped the partitions whose records need no more lookups. deferred was listed after view was read.
func (s *expiryState) forgetDrainedPartitions(view *clusterview.View, deferred []packmeta.QuarantinedRecord) {
	s.Skipped = slices.DeleteFunc(s.Skipped, func(id uint32) bool {
		_, exists := view.GetPartition(id)
		return !exists && !slices.ContainsFunc(deferred, func(record packmeta.QuarantinedRecord) bool { return record.Partition == id })
	})
}
