package partitions

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/queue"
)

// advanceStates activates the partitions that their members have started, and
// seals and deletes the draining data partitions.
func (c *controller) advanceStates(ctx context.Context, view *clusterview.View) (time.Duration, error) {
	var mutex sync.Mutex
	var started, discarded []clusterview.Partition
	delay := surveyInterval
	for _, partition := range view.Partitions {
		if partition.State == clusterview.PartitionDraining && partition.Kind != clusterview.PartitionClaims {
			delay = drainInterval
		}
	}
	err := forEachPartition(ctx, view.Partitions, func(ctx context.Context, partition clusterview.Partition) error {
		switch partition.State {
		case clusterview.PartitionCreating:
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
		case clusterview.PartitionDraining:
			if partition.Kind != clusterview.PartitionClaims {
				return c.drainPartition(ctx, partition)
			}
		case clusterview.PartitionActive:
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
func isDiscardable(view *clusterview.View, partition clusterview.Partition) bool {
	return hasDownFounder(view, partition, clusterview.Node.IsDead) && !isOlderThanRestore(view, partition) && !isLastOfClaimLog(view, partition)
}

func isOlderThanRestore(view *clusterview.View, partition clusterview.Partition) bool {
	return view.Revision-partition.Revision >= clusterview.RestoreRevisionBump
}

// drainPartition deletes a data partition once it is sealed and trimmed to its end. It is trimmed only up to a commit.
func (c *controller) drainPartition(ctx context.Context, partition clusterview.Partition) error {
	status, err := c.Queue.Seal(ctx, partition.ID, nil)
	if !errors.Is(err, queue.ErrDeleted) && (err != nil || status.Trimmed.Offset < status.End.Offset) {
		return err
	}
	return c.deletePartition(ctx, partition)
}

// deletePartition deletes a sealed partition from its members, and then from the metastore.
func (c *controller) deletePartition(ctx context.Context, partition clusterview.Partition) error {
	if err := c.Queue.Delete(ctx, partition.ID); err != nil {
		return err
	}
	if err := failpoint.Hit("controller/before-delete-partition"); err != nil {
		return err
	}
	return c.leadership.DeletePartition(ctx, partition)
}
