package partitions

import (
	"context"
	"errors"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/reconcile"
	"github.com/zorvane/zorvane/internal/queue"
)

// alignWithCommit trims a data partition up to its committed position. If the partition does not have that position, no writer can
// commit what gateways append to it, and either the queue or the metastore has lost writes. status was read after committed.
func (c *controller) alignWithCommit(ctx context.Context, partition metastore.Partition, status queue.Status, committed metastore.Position) error {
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
