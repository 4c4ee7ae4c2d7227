// Package reconcile lets writers continue a partition after a majority of its members has lost committed or claimed records.
//
// Such a partition reuses offsets, and acknowledges records at them, since it never waits for the metastore. Those records are
// of a generation from which nothing was committed, and every record before them was committed.
package reconcile

import (
	"context"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/queue"
)

// RewindPartition seals and drains a partition that has diverged from its committed position, and moves that position back to
// the first record that was acknowledged after the loss.
func RewindPartition(ctx context.Context, store metastore.PartitionStore, queueClient queue.Client, partition uint32, committed clusterview.Position) error {
	status, err := queueClient.Seal(ctx, partition, nil)
	if err != nil {
		return err
	}
	next, err := findFirstUncommitted(ctx, store, queueClient, partition, status)
	if err != nil {
		return err
	}
	// A writer may have claimed records after the committed position before they were lost.
	loss := clusterview.Loss{
		Partition: partition, StartOffset: committed.Offset, EndOffset: clusterview.UnboundedOffset, Time: store.GetWallTime(),
	}
	return store.ResetPartition(ctx, metastore.Reset{Partition: partition, Previous: committed, Next: clusterview.Position(next), Losses: []clusterview.Loss{loss}})
}

func findFirstUncommitted(ctx context.Context, store metastore.PartitionStore, queueClient queue.Client, partition uint32, status queue.Status) (queue.Position, error) {
	position := status.Trimmed
	for position.Offset < status.End.Offset {
		result, err := queueClient.Read(ctx, queue.ReadRequest{Partition: partition, From: position, MaxBytes: 1})
		if err != nil {
			return position, err
		}
		if isCommitted, err := store.HasCommittedLogGeneration(ctx, partition, result.LogGeneration); !isCommitted {
			return position, err
		}
		position = result.LogGenerationEnd
	}
	return position, nil
}
