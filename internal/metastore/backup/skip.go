package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/queue"
)

const statusTimeout = 10 * time.Second

// SkipTrimmedRecords resumes the partitions that a restore has stopped. The queue was trimmed by commits that the backup
// lacks, so the restored position of a partition can precede its first record. This moves it to that record, and returns
// the advances that it made. The skipped records are lost.
func SkipTrimmedRecords(ctx context.Context, client *metastore.Client, getStatus func(context.Context, uint32) (queue.Status, error)) ([]metastore.Advance, error) {
	view, err := client.LoadView(ctx)
	if err != nil {
		return nil, err
	}
	if !view.IsGarbageCollectionSuspended {
		return nil, errors.New("garbage collection is not suspended: records are skipped only after a restore")
	}
	var advances []metastore.Advance
	var failures []error
	for _, partition := range view.Partitions {
		if partition.Kind == metastore.PartitionClaims || partition.State == metastore.PartitionCreating {
			continue
		}
		// The position is read after the status, so a commit and trim in between is not taken for a gap.
		statusContext, cancel := context.WithTimeout(ctx, statusTimeout)
		status, statusError := getStatus(statusContext, partition.ID)
		cancel()
		positions, err := client.GetPositions(ctx, partition.ID)
		if err = errors.Join(statusError, err); err == nil && positions[partition.ID].Offset < status.Trimmed.Offset {
			advance := metastore.Advance{Partition: partition.ID, Epoch: partition.Epoch, Previous: positions[partition.ID], Next: metastore.Position(status.Trimmed)}
			if _, err = client.CommitPack(ctx, metastore.Commit{Advances: []metastore.Advance{advance}}); err == nil {
				advances = append(advances, advance)
			}
		}
		if errors.Is(err, metastore.ErrFenced) { // A running controller has assigned the partition since the view was loaded.
			remaining, err := SkipTrimmedRecords(ctx, client, getStatus)
			return append(advances, remaining...), err
		}
		if err != nil {
			failures = append(failures, fmt.Errorf("partition %d: %w", partition.ID, err))
		}
	}
	return advances, errors.Join(failures...)
}
