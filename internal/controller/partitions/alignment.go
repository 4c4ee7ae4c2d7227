package partitions

import (
	"context"
	"errors"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/reconcile"
	"github.com/zorvane/zorvane/internal/queue"
)

// alignWithCommit trims a data partition up to its committed position. If the partition does not have that position, no writer can
// commit what gateways append to it, and either the queue or the metastore has lost writes. status was read after committed.
func (c *controller) alignWithCommit(ctx context.Context, partition clusterview.Partition, status queue.Status, committed clusterview.Position) error {
	switch {
	case status.Trimmed == queue.Position(committed):
		return nil
	case status.Trimmed.Offset > committed.Offset:
		return c.Partitions.HaltIfTrimmedPastCommit(ctx, partition.ID, status.Trimmed.Offset)
	case status.Trimmed.Offset < committed.Offset && committed.Offset <= status.End.Offset:
		if err := c.Queue.Trim(ctx, partition.ID, queue.Position(committed)); !errors.Is(err, queue.ErrDiverged) {
			return err
		}
	}
	c.Logger.Error("draining a partition that has lost committed records", "partition", partition.ID, "committed_offset", committed.Offset, "end_offset", status.End.Offset)
	return reconcile.RewindPartition(ctx, c.Partitions, c.Queue, partition.ID, committed)
}

// alignConfirmedPositions skips the partitions that do not answer. The survey logs those.
func (c *controller) alignConfirmedPositions(ctx context.Context, view *clusterview.View) (time.Duration, error) {
	return probeInterval, forEachPartition(ctx, view.Partitions, func(ctx context.Context, partition clusterview.Partition) error {
		if partition.Kind != clusterview.PartitionClaims || partition.State != clusterview.PartitionActive {
			return nil
		}
		if err := c.alignConfirmedPosition(ctx, partition.ID); !errors.Is(err, queue.ErrUnavailable) {
			return err
		}
		return nil
	})
}

// alignConfirmedPosition confirms a claims partition up to its end if it has no confirmed position, or has lost it. Without one
// that its members have, it could not be replaced once it loses its quorum.
func (c *controller) alignConfirmedPosition(ctx context.Context, partition uint32) error {
	if isConfirmed, err := reconcile.CheckConfirmedPosition(ctx, c.Partitions, c.Queue, partition); isConfirmed || err != nil {
		return err
	}
	status, err := c.Queue.Status(ctx, partition)
	if err != nil {
		return err
	}
	return c.leadership.RaiseConfirmedPosition(ctx, partition, clusterview.Position(status.End))
}
