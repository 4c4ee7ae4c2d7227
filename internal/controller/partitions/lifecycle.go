package partitions

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/queue"
)

// advanceStates activates the partitions that their members have started, and
// seals and deletes the draining data partitions.
func (c *controller) advanceStates(ctx context.Context, view *metastore.View) (time.Duration, error) {
	var mutex sync.Mutex
	var started, discarded []metastore.Partition
	delay := surveyInterval
	for _, partition := range view.Partitions {
		if partition.State == metastore.PartitionDraining && partition.Kind != metastore.PartitionClaims {
			delay = drainInterval
		}
	}
	err := forEachPartition(ctx, view.Partitions, func(ctx context.Context, partition metastore.Partition) error {
		switch partition.State {
		case metastore.PartitionCreating:
			if _, err := c.Queue.Status(ctx, partition.ID); err != nil {
				if isDiscardable(view, partition) {
					mutex.Lock()
					defer mutex.Unlock()
					discarded = append(discarded, partition)
				}
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			started = append(started, partition)
		case metastore.PartitionDraining:
			if partition.Kind != metastore.PartitionClaims {
				return c.drainPartition(ctx, partition)
			}
		case metastore.PartitionActive:
		}
		return nil
	})
	activated, unjoined := c.planActivation(ctx, view, started)
	discarded = append(discarded, unjoined...)
	if len(c.joinStartTimes) > 0 {
		delay = transitionInterval
	}
	if len(activated)+len(discarded) > 0 {
		if syncErr := c.SyncChangeLog(ctx); syncErr != nil {
			return delay, errors.Join(err, syncErr)
		}
	}
	return delay, errors.Join(err, c.updatePartitions(ctx, activated), forEachPartition(ctx, discarded, c.leadership.DeletePartition))
}

// isDiscardable reports whether a partition that is being created may be deleted without its members.
// Nothing was appended to it, unless a restore has undone its activation.
func isDiscardable(view *metastore.View, partition metastore.Partition) bool {
	return hasDeadMember(view, partition) && !isOlderThanRestore(view, partition) && !isLastOfClaimLog(view, partition)
}

func isOlderThanRestore(view *metastore.View, partition metastore.Partition) bool {
	return view.Revision-partition.Revision >= metastore.RestoreRevisionBump
}

// drainPartition deletes a data partition once it is sealed and trimmed to its end. It is trimmed only up to a commit.
func (c *controller) drainPartition(ctx context.Context, partition metastore.Partition) error {
	status, err := c.Queue.Seal(ctx, partition.ID, nil)
	if !errors.Is(err, queue.ErrDeleted) && (err != nil || status.Trimmed.Offset < status.End.Offset) {
		return err
	}
	return c.deletePartition(ctx, partition)
}

// deletePartition deletes a sealed partition from its members, and then from the metastore.
func (c *controller) deletePartition(ctx context.Context, partition metastore.Partition) error {
	if err := c.Queue.Delete(ctx, partition.ID); err != nil {
		return err
	}
	if err := failpoint.Hit("controller/before-delete-partition"); err != nil {
		return err
	}
	return c.leadership.DeletePartition(ctx, partition)
}
