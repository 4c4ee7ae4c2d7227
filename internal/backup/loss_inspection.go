package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// inspectLosses looks for losses of data records that no operator has acknowledged, in recorded and on the queue's disks.
func (i *inspection) inspectLosses(recorded []clusterview.Loss) {
	for _, replicas := range i.replicasByNode {
		for _, r := range replicas {
			isSameLoss := func(loss clusterview.Loss) bool {
				return loss.Partition == r.Partition.ID && loss.Time.UnixNano() == r.LossTime
			}
			if r.LossTime != 0 && !slices.ContainsFunc(recorded, isSameLoss) {
				i.unrecordedLosses = append(i.unrecordedLosses,
					clusterview.Loss{Partition: r.Partition.ID, IsClaims: r.Partition.Class == queue.ClassClaims, Time: time.Unix(0, r.LossTime)})
			}
		}
	}
	var partitionIDs []uint32
	for _, loss := range slices.Concat(recorded, i.unrecordedLosses) {
		if !loss.IsClaims && !loss.IsAcknowledged {
			partitionIDs = append(partitionIDs, loss.Partition)
		}
	}
	if slices.Sort(partitionIDs); len(partitionIDs) > 0 {
		i.addProblem("the queue has lost records, or may have: partitions %v have an unacknowledged loss", slices.Compact(partitionIDs))
	}
}

// inspectUncommittedPositions looks for data partitions that lack records which a writer has claimed or a controller has seen.
// The controller records those losses after the restore.
func (f Finisher) inspectUncommittedPositions(ctx context.Context, found *inspection) error {
	lastEnds, err := f.ReadLastEnds(ctx, f.Metastore.RecordStore)
	if err != nil {
		return err
	}
	var partitionIDs []uint32
	for _, p := range found.partitions {
		if p.hasDataRecords() && !p.hasDiverged {
			partitionIDs = append(partitionIDs, p.ID)
		}
	}
	ranges, err := f.Metastore.ListClaimedRanges(ctx, partitionIDs...)
	if err != nil {
		return err
	}
	for _, r := range ranges {
		for _, position := range []queue.Position{queue.Position(r.Claimed), lastEnds[r.Partition]} {
			queueContext, cancel := context.WithTimeout(ctx, queueTimeout)
			_, err := f.Queue.GetBacklog(queueContext, r.Partition, position)
			cancel()
			if errors.Is(err, queue.ErrDiverged) {
				found.addProblem("the queue has lost records that were not committed: partition %d does not continue offset %d", r.Partition, position.Offset)
				break
			}
			if err != nil {
				return fmt.Errorf("partition %d: %w", r.Partition, err)
			}
		}
	}
	return nil
}

// inspectPayloads looks for objects of the bulk path that the bucket lacks. REQUIRES: the queue has an untrimmed pointer to each.
func (f Finisher) inspectPayloads(ctx context.Context, found *inspection, objects map[payload.Object]struct{}) error {
	if len(objects) == 0 {
		return nil
	}
	names, err := listObjectNames(ctx, f.Store, objstore.PayloadPrefix)
	if err != nil {
		return err
	}
	var missing []string
	for object := range objects {
		if _, exists := slices.BinarySearch(names, object.FormatName()); !exists {
			missing = append(missing, object.FormatName())
		}
	}
	if missing, err = findLostObjects(ctx, f.Store, objstore.PayloadPrefix, missing); err != nil {
		return err
	}
	if len(missing) > 0 {
		found.addProblem("the bucket lacks %d payload objects that the queue's records name, such as %s", len(missing), slices.Min(missing))
	}
	return nil
}
