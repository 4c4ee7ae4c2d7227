package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/queue"
)

const lostCommitsProblem = "the restored metadata lacks commits whose records the queue no longer has"

// inspection is the result of comparing a restored metastore with the cluster. Making one changes nothing.
type inspection struct {
	// revision is the last one of the lost store that the restored one has.
	revision int64
	problems []string
	// hasLostCommits is true if a problem shows that the lost store was ahead of the restored one.
	hasLostCommits bool
	// hasWholeLog is true if the restored store has every change that the log has now.
	hasWholeLog bool
	// hasCurrentEntries is hasWholeLog, regardless of a loss that an earlier attempt accepted.
	hasCurrentEntries bool
	partitions        []partitionState
	// unknownReplicas has one replica of each partition that was created after the restored revision, and may have been activated.
	unknownReplicas []queue.Replica
	// replicasByNode has the inventory of each queue node that answered.
	replicasByNode map[string][]queue.Replica
	// hasFoundEveryPack is true if the bucket has the object of each entry, sealed or not.
	hasFoundEveryPack bool
	// deletedPacks have an entry in the restored store, and were collected as garbage after the restored revision.
	deletedPacks []packmeta.ReplacedObject
	// incompleteManifests name some of deletedPacks, and collectedManifests are among those.
	incompleteManifests []unsealedManifest
	collectedManifests  []packmeta.Entry
	salvageResult
	// unrecordedLosses are on the disk of a queue node, and not in the restored store.
	unrecordedLosses []clusterview.Loss
}

// partitionState is a partition in both the metastore and the queue.
type partitionState struct {
	clusterview.Partition
	committed              clusterview.Position
	status                 queue.Status
	isDeleted, hasDiverged bool
}

func (p *partitionState) hasDataRecords() bool {
	return p.Kind != clusterview.PartitionClaims && !p.isDeleted
}

// countSkipped returns the number of records that are trimmed and not committed.
func (p *partitionState) countSkipped() uint64 {
	if p.Kind == clusterview.PartitionClaims {
		return 0
	}
	return max(p.status.Trimmed.Offset, p.committed.Offset) - p.committed.Offset
}

func (i *inspection) addProblem(format string, arguments ...any) {
	i.problems = append(i.problems, fmt.Sprintf(format, arguments...))
}

func (i *inspection) addLostCommits(format string, arguments ...any) {
	i.hasLostCommits = true
	i.addProblem(format, arguments...)
}

// inspectCluster compares the store of view, whose restore begins the history own, with the bucket and the queue.
// queueNodes can have nodes that registered after view was loaded.
func (f Finisher) inspectCluster(ctx context.Context, view *clusterview.View, queueNodes []clusterview.Node, own history) (*inspection, error) {
	found := &inspection{revision: view.Restore.Revision}
	if err := f.inspectHistory(ctx, found, own, view.Restore); err != nil {
		return nil, err
	}
	found.hasCurrentEntries = (view.Restore.HasWholeLog || view.Restore.HadWholeLog) && len(found.problems) == 0
	found.hasWholeLog = view.Restore.HasWholeLog && len(found.problems) == 0
	if err := f.inspectPacks(ctx, found, own.storageID); err != nil {
		return nil, err
	}
	states, failures := make([]partitionState, len(view.Partitions)), make([]error, len(view.Partitions))
	var group sync.WaitGroup
	for index, partition := range view.Partitions {
		group.Go(func() { states[index], failures[index] = f.readPartitionState(ctx, partition) })
	}
	group.Wait()
	f.inspectQueueNodes(ctx, found, view, queueNodes)
	for index, state := range states {
		if err := found.addPartition(state, failures[index]); err != nil {
			return nil, err
		}
	}
	found.inspectLosses(view.Losses)
	if err := f.inspectUncommittedPositions(ctx, found); err != nil {
		return nil, err
	}
	return found, ctx.Err()
}

// isProvenEmpty reports whether a majority of the partition's members, and each that answers, never had a record of it.
func (i *inspection) isProvenEmpty(partition clusterview.Partition) bool {
	answerCount := 0
	for _, member := range partition.Members {
		replicas, hasAnswered := i.replicasByNode[member]
		if slices.ContainsFunc(replicas, func(r queue.Replica) bool { return r.Partition.ID == partition.ID && (r.WasWritten || r.IsDeleted) }) {
			return false
		}
		if hasAnswered {
			answerCount++
		}
	}
	return answerCount > queue.ReplicaCount/2
}

// addPartition adds the results of readPartitionState.
func (i *inspection) addPartition(p partitionState, err error) error {
	switch {
	case p.State == clusterview.PartitionCreating && errors.Is(err, context.DeadlineExceeded):
		if !i.isProvenEmpty(p.Partition) { // The log may lack its activation.
			i.addProblem("partition %d may have records, and does not answer: start the queue nodes %v", p.ID, p.Members)
		}
		return nil
	case err != nil:
		return fmt.Errorf("partition %d on the queue nodes %v: %w; if their disks are gone, start empty nodes with those names and --accept-data-loss", p.ID, p.Members, err)
	case p.isDeleted && p.State == clusterview.PartitionDraining && (i.hasWholeLog || p.Kind == clusterview.PartitionClaims):
		return nil // The log had the commit of its last record before it was deleted.
	case p.isDeleted:
		i.addLostCommits("%s: partition %d was deleted after the restored revision", lostCommitsProblem, p.ID)
	case p.countSkipped() > 0:
		i.addLostCommits("%s: partition %d is committed up to offset %d and trimmed up to offset %d",
			lostCommitsProblem, p.ID, p.committed.Offset, p.status.Trimmed.Offset)
	case p.hasDiverged:
		i.addProblem("the queue has lost records, including any that were not committed: partition %d does not continue committed offset %d", p.ID, p.committed.Offset)
	}
	i.partitions = append(i.partitions, p)
	return nil
}

func (f Finisher) readPartitionState(ctx context.Context, partition clusterview.Partition) (partitionState, error) {
	ctx, cancel := context.WithTimeout(ctx, queueTimeout)
	defer cancel()
	status, err := f.Queue.Status(ctx, partition.ID)
	p := partitionState{Partition: partition, status: status, isDeleted: errors.Is(err, queue.ErrDeleted)}
	if err != nil && !p.isDeleted {
		return p, err
	}
	// The position is read after the status, so a commit and trim in between is not taken for a gap.
	positions, err := f.Metastore.GetPositions(ctx, p.ID)
	if p.committed = positions[p.ID]; err != nil || p.isDeleted || p.Kind == clusterview.PartitionClaims || p.countSkipped() > 0 {
		return p, err
	}
	err = queue.CheckPosition(ctx, f.Queue, p.ID, queue.Position(p.committed))
	if p.hasDiverged = errors.Is(err, queue.ErrDiverged); p.hasDiverged {
		return p, nil
	}
	return p, err
}

// inspectQueueNodes searches nodes for partitions that the restored metadata lacks.
func (f Finisher) inspectQueueNodes(ctx context.Context, found *inspection, view *clusterview.View, nodes []clusterview.Node) {
	ctx, cancel := context.WithTimeout(ctx, queueTimeout)
	defer cancel()
	inventories, failures := make([][]queue.Replica, len(nodes)), make([]error, len(nodes))
	var group sync.WaitGroup
	for index, n := range nodes {
		group.Go(func() { inventories[index], failures[index] = f.ListReplicas(ctx, n.URL) })
	}
	group.Wait()
	found.replicasByNode = map[string][]queue.Replica{}
	for index, n := range nodes {
		if failures[index] == nil {
			found.replicasByNode[n.Name] = inventories[index]
		}
		// No position shows the loss of a partition that had no commit.
		if slices.ContainsFunc(inventories[index], func(r queue.Replica) bool { return r.AcceptsDataLoss }) {
			found.addProblem("%s runs with --accept-data-loss, so it cannot show whether the queue has lost records", n.Name)
		}
	}
	if failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil }); len(failures) >= queue.ReplicaCount && !found.hasWholeLog {
		found.addProblem("%d queue nodes do not answer, so they may have partitions that the restored metadata lacks: %v", len(failures), failures[0])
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
