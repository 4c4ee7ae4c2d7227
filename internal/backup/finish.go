package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/metadata/reconcile"
	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/tenant"
)

const queueTimeout = 10 * time.Second

// ErrIncompleteRestore reports that finishing a restore can lose acknowledged events.
var ErrIncompleteRestore = errors.New("the restore was not finished")

// ErrNoRestore reports that there is no restore to finish.
var ErrNoRestore = errors.New("the metadata store has no unfinished restore")

// Report describes what [Finisher.FinishRestore] did.
type Report struct {
	// Problems describes each difference between the restored metadata and the cluster.
	Problems []string
	// SkippedCount is the number of committed records that the restored metadata lacks, apart from those of deleted partitions.
	SkippedCount uint64
	// RecoveredTenants were created after the restored revision, and have acknowledged events or are in a node's view.
	RecoveredTenants []tenant.Ref
	// SalvagedRowCount is the number of events in the packs that were committed, or about to be, after the change log had ended.
	SalvagedRowCount int64
	// RepeatedDeletionCount is the number of deletions after the restored revision that were applied again.
	RepeatedDeletionCount int
	// HasUnloggedDeletion is true if the bucket shows a deletion after the restored revision. The end of the change log may then be lost.
	HasUnloggedDeletion bool
	// RestoredTime precedes each change that the restored metadata lacks. It is zero if it is unknown, or with IsLossless and no HasUnloggedDeletion.
	RestoredTime time.Time
	// IsLossless is true if every acknowledged event is in the restored metadata or in the queue.
	IsLossless bool
}

// Finisher compares a restored metastore with the bucket and the queue. It does not rely on the restored file: that can be
// older than the log that it was made from, or belong to another cluster.
type Finisher struct {
	Metastore *metastore.Client
	Queue     queue.Client
	// Store has the change log and the packs.
	Store *objstore.Store
	// ListReplicas calls [queue.ListReplicas] on the node at url.
	ListReplicas func(ctx context.Context, url string) ([]queue.Replica, error)
	// ListTenants calls [metastore.ListPeerTenants] on the node at url.
	ListTenants func(ctx context.Context, url string) ([]tenant.Ref, error)
	// ReadUnknown reads a partition that the metastore lacks.
	ReadUnknown func(ctx context.Context, partition queue.Partition, from queue.Position) (queue.ReadResult, error)
	// ReadLastEnds returns the last end that a controller has read from each partition.
	ReadLastEnds func(context.Context, metastore.RecordStore) (map[uint32]queue.Position, error)
	// Sleep is retry.Sleep.
	Sleep func(context.Context, time.Duration) bool

	// hasFoundEveryPack is that of the previous inspection of this call.
	hasFoundEveryPack bool
}

// FinishRestore fences the lost store, recovers the tenants that exist only in the queue or in views, and lets the cluster trim the queue again. If it has problems and
// isLossAccepted is false, it leaves the restore unfinished and returns ErrIncompleteRestore, so that the operator can restore from a better file.
func (f Finisher) FinishRestore(ctx context.Context, isLossAccepted bool) (report Report, err error) {
	view, err := f.Metastore.LoadView(ctx)
	if err != nil {
		return report, err
	}
	if view.Restore.Revision == 0 {
		return report, ErrNoRestore
	}
	tenants := lostTenants{view: view, incarnations: map[string]uint64{}}
	found, err := f.fenceAndInspect(ctx, view, tenants, isLossAccepted)
	if err != nil {
		return report, err
	}
	if len(found.problems) > 0 {
		if err := f.acceptLoss(ctx, found, dedupclient.CountShards(view)); err != nil {
			return report, err
		}
	}
	queueEnds := map[uint32]uint64{}
	for index := range found.partitions {
		p := &found.partitions[index]
		if err := f.alignPartition(ctx, p); err != nil {
			return report, fmt.Errorf("partition %d: %w", p.ID, err)
		}
		if p.hasDataRecords() {
			report.SkippedCount, queueEnds[p.ID] = report.SkippedCount+p.countSkipped(), p.status.End.Offset
		}
	}
	if err := f.inspectRecords(ctx, found, tenants); err != nil {
		return report, err
	}
	if err := found.checkProblems(isLossAccepted); err != nil {
		return report, err
	}
	report.Problems, report.IsLossless = found.problems, view.Restore.HasWholeLog && len(found.problems) == 0
	report.SalvagedRowCount, report.RepeatedDeletionCount = found.salvagedRowCount, found.repeatedDeletionCount
	if report.HasUnloggedDeletion = found.hasUnloggedDeletion; report.HasUnloggedDeletion || !report.IsLossless {
		if report.RestoredTime, err = f.findRestoredTime(ctx, view.Restore.Revision); err != nil {
			return report, err
		}
	}
	if report.RecoveredTenants, err = tenants.recoverAll(ctx, f.Metastore.TenantStore); err != nil {
		return report, err
	}
	if err := f.renewStoppedNodes(ctx, view); err != nil {
		return report, err
	}
	deferredEnds, err := f.findDeferredEnds(ctx, queueEnds)
	if err != nil {
		return report, err
	}
	return report, f.Metastore.Recovery.FinishRestore(ctx, report.IsLossless, recovery.RestoreEnds{Queue: queueEnds, Deferred: deferredEnds})
}

// findDeferredEnds returns [recovery.RestoreEnds.Deferred].
func (f Finisher) findDeferredEnds(ctx context.Context, queueEnds map[uint32]uint64) (packmeta.DeferredEnds, error) {
	scan, err := f.Metastore.ScanEntries(ctx)
	if err != nil {
		return packmeta.DeferredEnds{}, err
	}
	ends := packmeta.DeferredEnds{Offsets: maps.Clone(queueEnds)}
	for entry := range scan.ScannedEntries {
		for _, record := range entry.LiveQuarantined {
			ends.AddRecord(record)
		}
	}
	return ends, nil
}

// inspectRecords reads every data record in the queue, adds its tenant to tenants, and checks that the bucket has its payload.
func (f Finisher) inspectRecords(ctx context.Context, found *inspection, tenants lostTenants) error {
	payloads := map[payload.Object]struct{}{}
	for index := range found.partitions {
		if p := &found.partitions[index]; p.hasDataRecords() {
			if err := tenants.scanPartition(ctx, f.Queue, p, payloads); err != nil {
				return fmt.Errorf("partition %d: %w", p.ID, err)
			}
		}
	}
	return f.inspectPayloads(ctx, found, payloads)
}

func (f Finisher) renewStoppedNodes(ctx context.Context, view *clusterview.View) (err error) {
	for _, n := range view.Nodes {
		if err == nil && n.IsStopped {
			err = f.Metastore.RenewStoppedNode(ctx, n.Name)
		}
	}
	return err
}

// fenceAndInspect returns an inspection that the lost store's controller and writers cannot invalidate, even if they still run. It inspects
// before the fence as well, so that a refused restore does not halt a running cluster. In between, once the partitions have answered,
// it adds the tenants of the nodes' views to tenants.
func (f Finisher) fenceAndInspect(ctx context.Context, view *clusterview.View, tenants lostTenants, isLossAccepted bool) (*inspection, error) {
	storageID, err := f.Metastore.GetRecord(ctx, metaapi.StorageIDRecordName)
	if err != nil {
		return nil, err
	}
	logID, err := f.Metastore.Recovery.AssignRestoreLogID(ctx)
	if err != nil {
		return nil, err
	}
	own := newHistory(string(storageID.Value), view.Revision, logID)
	inspect := func() (*inspection, error) {
		// A queue node that was added after the restored revision is missing from each view until it registers again.
		current, err := f.Metastore.LoadView(ctx)
		if err != nil {
			return nil, err
		}
		found, err := f.inspectCluster(ctx, view, current.ListNodes(queue.Role), own)
		if err != nil {
			return nil, err
		}
		f.hasFoundEveryPack = found.hasFoundEveryPack
		return found, found.checkProblems(isLossAccepted)
	}
	found, err := inspect()
	if err == nil && !isLossAccepted {
		if err = f.inspectRecords(ctx, found, lostTenants{view: view, incarnations: map[string]uint64{}}); err == nil {
			err = found.checkProblems(false)
		}
	}
	if err != nil {
		return nil, err
	}
	current, err := f.Metastore.LoadView(ctx) // A node may have registered another URL during the inspection.
	if err != nil {
		return nil, err
	}
	if err := checkMajoritiesAnswered(found.partitions, tenants.scanViews(ctx, current.Nodes, f.ListTenants)); err != nil {
		return nil, err
	}
	if err := own.fenceEarlierHistories(ctx, f.Store); err != nil {
		return nil, fmt.Errorf("write the restore's marker: %w", err)
	}
	// The lost store may have allowed the trim of a commit that this one lacks. The inspection must follow that trim.
	if !found.hasWholeLog && !f.Sleep(ctx, recovery.TrimTimeout) {
		return nil, ctx.Err()
	}
	if found, err = inspect(); err != nil {
		return nil, err
	}
	return f.applySalvage(ctx, view, found, own.storageID, inspect)
}

// checkProblems returns ErrIncompleteRestore if there are problems and isLossAccepted is false.
func (i *inspection) checkProblems(isLossAccepted bool) error {
	if len(i.problems) == 0 || isLossAccepted {
		return nil
	}
	return fmt.Errorf("%w:\n%s", ErrIncompleteRestore, strings.Join(i.problems, "\n"))
}

// acceptLoss marks the restore as lossy before anything else changes, and adds the unknown partitions to the metastore and to found.
func (f Finisher) acceptLoss(ctx context.Context, found *inspection, claimShardCount int) (err error) {
	losses := slices.Clone(found.unrecordedLosses)
	var adopted []clusterview.Partition
	for _, replica := range found.unknownReplicas {
		partition := clusterview.Partition{ID: replica.Partition.ID, Members: replica.Partition.Members, Kind: clusterview.PartitionShared}
		if replica.Partition.Class == queue.ClassClaims && !replica.IsDeleted {
			partition.Kind = clusterview.PartitionClaims
			if partition.ClaimShard, err = f.findClaimShard(ctx, replica.Partition, claimShardCount); err != nil {
				return fmt.Errorf("partition %d on the queue nodes %v: %w", partition.ID, partition.Members, err)
			}
		}
		if replica.IsDeleted {
			losses = append(losses, clusterview.Loss{Partition: partition.ID, EndOffset: clusterview.UnboundedOffset, IsSkipped: true, Time: clock.Now()})
		} else {
			adopted = append(adopted, partition)
		}
	}
	if err := f.Metastore.Recovery.AcceptRestoreLoss(ctx, found.hasLostCommits, losses, adopted); err != nil {
		return err
	}
	for _, partition := range adopted {
		partition.State = clusterview.PartitionDraining
		if err := found.addPartition(f.readPartitionState(ctx, partition)); err != nil {
			return err
		}
	}
	if err := f.unsealAffectedManifests(ctx, found); err != nil {
		return err
	}
	return f.Metastore.Recovery.DeleteRestoredEntries(ctx, found.deletedPacks)
}

// findClaimShard returns the shard of the partition's first claim. A partition without one can drain in any shard.
func (f Finisher) findClaimShard(ctx context.Context, partition queue.Partition, shardCount int) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, queueTimeout)
	defer cancel()
	result, err := f.ReadUnknown(ctx, partition, queue.Position{})
	if errors.Is(err, queue.ErrTrimmed) {
		result, err = f.ReadUnknown(ctx, partition, result.Status.Trimmed)
	}
	for _, record := range result.Records {
		if shard, isFound := dedupclient.FindRecordShard(record.Payload, shardCount); isFound {
			return shard, nil
		}
	}
	return 0, err
}

// alignPartition makes the metadata of a partition agree with the queue, so that every record that the queue has can be committed.
func (f Finisher) alignPartition(ctx context.Context, p *partitionState) error {
	ctx, cancel := context.WithTimeout(ctx, queueTimeout)
	defer cancel()
	reset := metastore.Reset{Partition: p.ID, Previous: p.committed, Next: p.committed}
	loss := clusterview.Loss{Partition: p.ID, StartOffset: p.committed.Offset, EndOffset: clusterview.UnboundedOffset, IsSkipped: true, Time: clock.Now()}
	switch {
	case p.hasDiverged:
		return reconcile.RewindPartition(ctx, f.Metastore.PartitionStore, f.Queue, p.ID, p.committed)
	case p.isDeleted:
		reset.Losses = []clusterview.Loss{loss}
	case p.countSkipped() > 0:
		loss.EndOffset = p.status.Trimmed.Offset
		reset.Next, reset.Losses = clusterview.Position(p.status.Trimmed), []clusterview.Loss{loss}
	case !p.status.Sealed || p.State == clusterview.PartitionDraining:
		return nil
	}
	return f.Metastore.ResetPartition(ctx, reset)
}
