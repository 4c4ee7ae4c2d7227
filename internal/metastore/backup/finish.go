package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/batch"
	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/tenant"
)

const queueTimeout = 10 * time.Second

// ErrRecordsLost reports records that the queue has trimmed, although the restored metadata has no commit of them.
var ErrRecordsLost = errors.New("the restored metadata lacks commits whose records the queue no longer has")

// Report describes what [FinishRestore] did.
type Report struct {
	// Skipped lists the ranges of records that are lost.
	Skipped []metastore.Advance
	// DivergedPartitions have lost committed records, so no writer can commit their later ones. Queries do not wait for them.
	DivergedPartitions []uint32
	// RecoveredTenants were created after the restored revision, and had acknowledged events.
	RecoveredTenants []tenant.Ref
	// IsLossless is true if every acknowledged event is in the restored metadata or in the queue.
	IsLossless bool
}

// FinishRestore compares a restored metastore with the queue, recovers the tenants that only the queue knows, and lets the
// cluster trim the queue again. If records are lost and isLossAccepted is false, it changes nothing and returns
// ErrRecordsLost, so that the operator can restore from a better file.
func FinishRestore(ctx context.Context, client *metastore.Client, queueClient queue.Client, isLossAccepted bool) (report Report, err error) {
	view, err := client.LoadView(ctx)
	if err != nil {
		return report, err
	}
	if view.Restore.Revision == 0 {
		return report, errors.New("the metadata store has no unfinished restore")
	}
	tenants := lostTenants{view: view, incarnations: map[string]uint64{}}
	queueEnds := map[uint32]uint64{}
	report.IsLossless = view.Restore.HasWholeLog
	for _, partition := range view.Partitions {
		if partition.Kind == metastore.PartitionClaims {
			continue
		}
		status, committed, err := readPositions(ctx, client, queueClient, partition.ID)
		isDeleted := errors.Is(err, queue.ErrDeleted)
		switch {
		case partition.State == metastore.PartitionCreating && errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil:
			continue // Its members never started it. One that answers can have records, because the log may lack its activation.
		case isDeleted && (view.Restore.HasWholeLog || isLossAccepted):
			continue // The log had the commit of its last record before it was deleted.
		case isDeleted:
			return report, fmt.Errorf("%w: partition %d was deleted after the restored revision", ErrRecordsLost, partition.ID)
		case err == nil && committed.Offset < status.Trimmed.Offset && !isLossAccepted:
			return report, fmt.Errorf("%w: partition %d is committed up to offset %d and trimmed up to offset %d", ErrRecordsLost, partition.ID, committed.Offset, status.Trimmed.Offset)
		case err == nil && committed.Offset < status.Trimmed.Offset:
			advance := metastore.Advance{Partition: partition.ID, Previous: committed, Next: metastore.Position(status.Trimmed)}
			report.Skipped, report.IsLossless = append(report.Skipped, advance), false
			err = skipRecords(ctx, client, advance)
		case err == nil:
			if err = checkPosition(ctx, queueClient, partition.ID, committed); errors.Is(err, queue.ErrDiverged) {
				report.DivergedPartitions, report.IsLossless = append(report.DivergedPartitions, partition.ID), false
				continue
			}
		}
		if err == nil {
			err = tenants.scanPartition(ctx, queueClient, partition.ID, status)
		}
		if err != nil {
			return report, fmt.Errorf("partition %d: %w", partition.ID, err)
		}
		queueEnds[partition.ID] = status.End.Offset
	}
	for _, id := range slices.Sorted(maps.Keys(tenants.incarnations)) {
		ref := tenant.Ref{ID: id, Incarnation: tenants.incarnations[id]}
		if err := client.RecoverTenant(ctx, ref); err != nil {
			return report, err
		}
		report.RecoveredTenants = append(report.RecoveredTenants, ref)
	}
	return report, client.FinishRestore(ctx, report.IsLossless, queueEnds)
}

func readPositions(ctx context.Context, client *metastore.Client, queueClient queue.Client, partition uint32) (queue.Status, metastore.Position, error) {
	ctx, cancel := context.WithTimeout(ctx, queueTimeout)
	defer cancel()
	// The position is read after the status, so a commit and trim in between is not taken for a gap.
	status, statusErr := queueClient.Status(ctx, partition)
	positions, err := client.GetPositions(ctx, partition)
	return status, positions[partition], errors.Join(statusErr, err)
}

// checkPosition returns queue.ErrDiverged if the partition does not continue position.
func checkPosition(ctx context.Context, queueClient queue.Client, partition uint32, position metastore.Position) error {
	ctx, cancel := context.WithTimeout(ctx, queueTimeout)
	defer cancel()
	return queue.CheckPosition(ctx, queueClient, partition, queue.Position(position))
}

// skipRecords commits advance in the partition's current epoch, which a running controller may change.
func skipRecords(ctx context.Context, client *metastore.Client, advance metastore.Advance) error {
	for {
		view, err := client.LoadView(ctx)
		if err != nil {
			return err
		}
		partition, exists := view.GetPartition(advance.Partition)
		advance.Epoch = partition.Epoch
		if _, err = client.CommitPack(ctx, metastore.Commit{Advances: []metastore.Advance{advance}}); !exists || !errors.Is(err, metastore.ErrFenced) {
			return err
		}
	}
}

// lostTenants collects the newest incarnation of each tenant that was created after the restored revision and is not in view.
type lostTenants struct {
	view         *metastore.View
	incarnations map[string]uint64
}

// scanPartition reads every record that the queue has. Nothing is trimmed before the restore is finished, so that
// includes the records that a running writer has committed since the restore.
func (l lostTenants) scanPartition(ctx context.Context, queueClient queue.Client, partition uint32, status queue.Status) error {
	for position := status.Trimmed; position.Offset < status.End.Offset; {
		readContext, cancel := context.WithTimeout(ctx, queueTimeout)
		result, err := queueClient.Read(readContext, queue.ReadRequest{Partition: partition, From: position})
		cancel()
		if err != nil {
			return err
		}
		for _, record := range result.Records {
			if header, err := batch.DecodeHeader(record.Payload); err == nil { // A writer quarantines any other record.
				l.add(header.Tenant)
			}
		}
		position = result.Next
	}
	return nil
}

func (l lostTenants) add(ref tenant.Ref) {
	current, exists := l.view.GetTenant(ref.ID)
	isLost := ref.Incarnation > uint64(l.view.Restore.Revision) && ref.Incarnation < uint64(l.view.Restore.Revision+metastore.RestoreRevisionBump)
	if isLost && (!exists || current.Incarnation != ref.Incarnation) {
		l.incarnations[ref.ID] = max(l.incarnations[ref.ID], ref.Incarnation)
	}
}
