package partitions

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/failpoint"
	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/queue"
)

// advanceStates activates the partitions that their members have started, and
// seals and deletes the draining ones.
func (c *controller) advanceStates(ctx context.Context, view *metastore.View) (time.Duration, error) {
	var mutex sync.Mutex
	var activated []metastore.Partition
	delay := surveyInterval
	for _, partition := range view.Partitions {
		if partition.State == metastore.PartitionDraining && partition.Kind != metastore.PartitionClaims {
			delay = time.Second
		}
	}
	err := forEachPartition(ctx, view.Partitions, func(ctx context.Context, partition metastore.Partition) error {
		switch partition.State {
		case metastore.PartitionCreating:
			if _, err := c.Queue.Status(ctx, partition.ID); err != nil {
				return err
			}
			partition.State = metastore.PartitionActive
			mutex.Lock()
			defer mutex.Unlock()
			activated = append(activated, partition)
		case metastore.PartitionDraining:
			return c.drainPartition(ctx, partition)
		case metastore.PartitionActive:
		}
		return nil
	})
	if len(activated) > 0 {
		if syncErr := c.SyncChangeLog(ctx); syncErr != nil {
			return delay, errors.Join(err, syncErr)
		}
	}
	return delay, errors.Join(err, c.updatePartitions(ctx, activated))
}

// drainPartition deletes a partition once it is sealed and trimmed to its end.
// A data partition is trimmed only up to a commit, and a claims partition only up to an expiry.
func (c *controller) drainPartition(ctx context.Context, partition metastore.Partition) error {
	status, err := c.Queue.Seal(ctx, partition.ID, nil)
	if !errors.Is(err, queue.ErrDeleted) {
		if err != nil || status.Trimmed.Offset < status.End.Offset {
			return err
		}
		if err := c.Queue.Delete(ctx, partition.ID); err != nil {
			return err
		}
	}
	if err := failpoint.Hit("controller/before-delete-partition"); err != nil {
		return err
	}
	return c.leadership.DeletePartition(ctx, partition)
}
