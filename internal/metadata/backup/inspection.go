package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/queue"
)

const lostCommitsFinding = "the restored metadata lacks commits whose records the queue no longer has"

// inspection is the result of comparing a restored metastore with the cluster. Making one changes nothing.
type inspection struct {
	findings []string
	// hasLostCommits is true if a finding shows that the lost store was ahead of the restored one.
	hasLostCommits bool
	// hasWholeLog is true if the restored store has every change that the log has now.
	hasWholeLog bool
	partitions  []partitionState
	// unknownReplicas has one replica of each partition that was created after the restored revision, and may have been activated.
	unknownReplicas []queue.Replica
}

// partitionState is a partition in both the metastore and the queue.
type partitionState struct {
	metastore.Partition
	committed              metastore.Position
	status                 queue.Status
	isDeleted, hasDiverged bool
}

// countSkipped returns the number of records that are trimmed and not committed.
func (p *partitionState) countSkipped() uint64 {
	if p.Kind == metastore.PartitionClaims {
		return 0
	}
	return max(p.status.Trimmed.Offset, p.committed.Offset) - p.committed.Offset
}

func (i *inspection) addFinding(format string, arguments ...any) {
	i.findings = append(i.findings, fmt.Sprintf(format, arguments...))
}

func (i *inspection) addLostCommits(format string, arguments ...any) {
	i.hasLostCommits = true
	i.addFinding(format, arguments...)
}

func (f Finisher) inspectCluster(ctx context.Context, view *metastore.View) (*inspection, error) {
	found := &inspection{}
	if err := f.inspectLog(ctx, found, view.Restore); err != nil {
		return nil, err
	}
	found.hasWholeLog = view.Restore.HasWholeLog && len(found.findings) == 0
	for _, partition := range view.Partitions {
		if err := f.inspectPartition(ctx, found, partition); err != nil {
			return nil, err
		}
	}
	f.inspectQueueNodes(ctx, found, view)
	return found, nil
}

func (f Finisher) inspectLog(ctx context.Context, found *inspection, restore metastore.Restore) error {
	if restore.LogID == "" {
		return nil
	}
	if f.Store == nil {
		found.addFinding("the change log was not checked, because the file does not say where it is: pass --object-endpoints")
		return nil
	}
	objects, err := listLog(ctx, f.Store, restore.LogID, 0, nil)
	if err != nil {
		return err
	}
	if len(objects) == 0 {
		found.addFinding("the bucket does not have the file's change log %s, so the file may be from another cluster", restore.LogID)
	} else if last := slices.MaxFunc(objects, func(a, b logObject) int { return cmp.Compare(a.last, b.last) }).last; last > restore.Revision {
		found.addLostCommits("the file ends at revision %d, but the change log continues to revision %d: run download-backup again", restore.Revision, last)
	}
	return nil
}

func (f Finisher) inspectPartition(ctx context.Context, found *inspection, partition metastore.Partition) error {
	p, err := f.readPartitionState(ctx, partition)
	switch {
	case p.State == metastore.PartitionCreating && errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil:
		return nil // Its members never started it. One that answers can have records, because the log may lack its activation.
	case err != nil:
		return fmt.Errorf("partition %d on the queue nodes %v: %w", p.ID, p.Members, err)
	case p.isDeleted && p.State == metastore.PartitionDraining && (found.hasWholeLog || p.Kind == metastore.PartitionClaims):
		return nil // The log had the commit of its last record before it was deleted.
	case p.isDeleted:
		found.addLostCommits("%s: partition %d was deleted after the restored revision", lostCommitsFinding, p.ID)
	case p.countSkipped() > 0:
		found.addLostCommits("%s: partition %d is committed up to offset %d and trimmed up to offset %d",
			lostCommitsFinding, p.ID, p.committed.Offset, p.status.Trimmed.Offset)
	case p.hasDiverged:
		found.addFinding("the queue has lost records, including any that were not committed: partition %d does not continue committed offset %d", p.ID, p.committed.Offset)
	}
	found.partitions = append(found.partitions, p)
	return nil
}

func (f Finisher) readPartitionState(ctx context.Context, partition metastore.Partition) (partitionState, error) {
	ctx, cancel := context.WithTimeout(ctx, queueTimeout)
	defer cancel()
	status, err := f.Queue.Status(ctx, partition.ID)
	p := partitionState{Partition: partition, status: status, isDeleted: errors.Is(err, queue.ErrDeleted)}
	if err != nil && !p.isDeleted {
		return p, err
	}
	// The position is read after the status, so a commit and trim in between is not taken for a gap.
	positions, err := f.Metastore.GetPositions(ctx, p.ID)
	if p.committed = positions[p.ID]; err != nil || p.isDeleted || p.Kind == metastore.PartitionClaims || p.countSkipped() > 0 {
		return p, err
	}
	err = queue.CheckPosition(ctx, f.Queue, p.ID, queue.Position(p.committed))
	if p.hasDiverged = errors.Is(err, queue.ErrDiverged); p.hasDiverged {
		return p, nil
	}
	return p, err
}

// inspectQueueNodes looks for partitions that the restored metadata lacks.
func (f Finisher) inspectQueueNodes(ctx context.Context, found *inspection, view *metastore.View) {
	ctx, cancel := context.WithTimeout(ctx, queueTimeout)
	defer cancel()
	nodes := view.ListNodes(queue.Role)
	inventories, failures := make([][]queue.Replica, len(nodes)), make([]error, len(nodes))
	var group sync.WaitGroup
	for index, n := range nodes {
		group.Go(func() { inventories[index], failures[index] = f.ListReplicas(ctx, n.URL) })
	}
	group.Wait()
	if failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil }); len(failures) >= queue.ReplicaCount && !found.hasWholeLog {
		found.addFinding("%d queue nodes do not answer, so they may have partitions that the restored metadata lacks: %v", len(failures), failures[0])
	}
	unknown := map[uint32]queue.Replica{}
	for _, replica := range slices.Concat(inventories...) {
		// A partition is activated only after the log has its creation.
		mayBeActive := replica.IsDeleted || replica.WasWritten || !found.hasWholeLog
		if id := replica.Partition.ID; view.Restore.IsPartitionSkipped(id) && mayBeActive && !unknown[id].IsDeleted {
			unknown[id] = replica
		}
	}
	for _, id := range slices.Sorted(maps.Keys(unknown)) {
		if _, isAdopted := view.GetPartition(id); !isAdopted {
			found.unknownReplicas = append(found.unknownReplicas, unknown[id])
			found.addLostCommits("partition %d was created after the restored revision", id)
		}
	}
}
