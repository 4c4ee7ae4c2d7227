package reconcile

import (
	"context"
	"errors"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/queue"
)

// CheckConfirmedPosition reports whether a claims partition has a confirmed position that the queue has too. If the queue has lost it,
// it records that loss, which deletes the position.
func CheckConfirmedPosition(ctx context.Context, store metastore.PartitionStore, queueClient queue.Client, partition uint32) (isConfirmed bool, err error) {
	confirmed, err := store.GetConfirmedPosition(ctx, partition)
	if errors.Is(err, metastore.ErrNoConfirmedPosition) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if _, err = queueClient.GetBacklog(ctx, partition, queue.Position(confirmed)); errors.Is(err, queue.ErrDiverged) {
		return false, store.RecordLoss(ctx, clusterview.Loss{Partition: partition, IsClaims: true, Time: store.GetWallTime()})
	}
	return err == nil, err
}
