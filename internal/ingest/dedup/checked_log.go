package dedup

import (
	"context"
	"errors"
	"sync"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/reconcile"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/queue"
)

// CheckedLog is the queue client of a [Server]. Writers look for lost claims in the stored files, but only once the loss is recorded.
//
// Invariant: a shard answers only after it has read to the end of its log. The first such read of a partition, and the first after an
// error, returns only once the partition has every confirmed claim or their loss is recorded.
type CheckedLog struct {
	queue.Client
	Store metastore.PartitionStore
	// checked has the IDs of the partitions that have not failed a read since their check.
	checked sync.Map
}

// Read implements queue.Client.
func (l *CheckedLog) Read(ctx context.Context, request queue.ReadRequest) (queue.ReadResult, error) {
	result, err := l.Client.Read(ctx, request)
	if err != nil {
		l.checked.Delete(request.Partition)
		return result, err
	}
	if _, isChecked := l.checked.Load(request.Partition); isChecked || result.Next.Offset < result.Status.End.Offset {
		return result, nil
	}
	for backoff := (retry.Backoff{}); ; {
		if _, err = reconcile.CheckConfirmedPosition(ctx, l.Store, l.Client, request.Partition); err == nil {
			l.checked.Store(request.Partition, true)
			return result, nil
		}
		if errors.Is(err, queue.ErrDeleted) || !backoff.Wait(ctx) {
			return queue.ReadResult{}, err
		}
	}
}
