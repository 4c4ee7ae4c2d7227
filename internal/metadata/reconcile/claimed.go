package reconcile

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/queue"
)

// checkTimeout outlasts the queue client's attempt at one member that does not answer.
const checkTimeout = 2 * time.Second

// CheckClaimedRange returns nil if the queue has every record of r. If the partition has lost some, it records the loss, which
// voids the claims of its uncommitted records, fences its writer and drains it, and returns an error.
func CheckClaimedRange(ctx context.Context, store metastore.PartitionStore, queueClient queue.Client, r metastore.ClaimedRange) error {
	queueContext, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	backlog, err := queueClient.GetBacklog(queueContext, r.Partition, queue.Position(r.Claimed))
	if errors.Is(err, queue.ErrDiverged) {
		loss := clusterview.Loss{Partition: r.Partition, StartOffset: r.Committed.Offset, EndOffset: clusterview.UnboundedOffset, Time: store.GetWallTime()}
		return errors.Join(err, store.ResetPartition(ctx, metastore.Reset{Partition: r.Partition, Previous: r.Committed, Next: r.Committed, Losses: []clusterview.Loss{loss}}))
	}
	if err == nil && backlog.Trimmed.Offset > r.Committed.Offset {
		// Either r is stale, or a restore has lost the commit and has not recorded that loss yet.
		return fmt.Errorf("partition %d is trimmed past its committed offset %d", r.Partition, r.Committed.Offset)
	}
	return err
}
