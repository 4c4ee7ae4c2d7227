package dedupclient

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/queue"
)

// MoveStore is the part of [metastore.Leadership] that a [LogMover] uses. Its writes fail once another controller is elected.
type MoveStore interface {
	GetConfirmedPosition(ctx context.Context, partition uint32) (clusterview.Position, error)
	RaiseConfirmedPosition(ctx context.Context, partition uint32, position clusterview.Position) error
	AbandonClaims(ctx context.Context, partition clusterview.Partition) error
	DeletePartition(ctx context.Context, partition clusterview.Partition) error
}

// ExpirySchedule holds the positions to which the claims partitions will be trimmed.
type ExpirySchedule interface {
	// ListTickEnds returns the end of a partition at each tick, the oldest first.
	ListTickEnds(ctx context.Context, partition uint32) ([]queue.Position, error)
	// MoveTickEnds makes each tick whose end of the source is in progress.CopiedEnds trim the target at least to the matching position.
	MoveTickEnds(ctx context.Context, progress MoveProgress) error
	// LoadMoveProgress returns the last progress that was stored for shard, or the zero value.
	LoadMoveProgress(ctx context.Context, shard int) (MoveProgress, error)
	// StoreMoveProgress fails once another controller is elected.
	StoreMoveProgress(ctx context.Context, shard int, progress MoveProgress) error
}

// LogMover moves the claims of one shard from its draining partitions to its active one. It is not safe for concurrent use.
//
// A source with a quorum is copied up to the last tick and sealed, and the rest is copied while deduplicators go on in the target. One
// without is abandoned, and copied up to its confirmed position from any member that has that position. Deduplicators wait for that copy.
//
// Invariants:
//  1. The confirmed position of an abandoned source is read after its fence is in the metastore and the change log, so it is final.
//  2. A source is deleted only after the target's confirmed position covers the copy, so the target can be abandoned in turn.
//  3. No source is deleted before all are sealed or abandoned, since a deduplicator that stays in one would not read the copy.
type LogMover struct {
	Queue  queue.Client
	Store  MoveStore
	Expiry ExpirySchedule
	// ReadPrefix calls [queue.ReadPrefix] on a queue node.
	ReadPrefix func(ctx context.Context, nodeName string, request *queue.PrefixRequest) (*queue.PrefixRecords, error)
	// ReadLogEnd calls [queue.ReadLogEnd] on a queue node.
	ReadLogEnd func(ctx context.Context, nodeName string, partition *uint32) (*queue.LogEnd, error)
	// IsStalled reports whether a partition seems to have no quorum. A wrong result costs only time.
	IsStalled     func(partition uint32) bool
	SyncChangeLog func(context.Context) error

	// copiers has the unfinished copy of each source.
	copiers map[uint32]*logCopier
}

// MoveClaims copies the draining partitions at the start of log to the active one that follows them, and deletes them. After an
// error, the next call continues. It is safe on a stale view, because a state never goes back and a sealed target refuses the copy.
func (m *LogMover) MoveClaims(ctx context.Context, log []clusterview.Partition) error {
	targetIndex := slices.IndexFunc(log, func(p clusterview.Partition) bool { return p.State != clusterview.PartitionDraining })
	if targetIndex <= 0 || log[targetIndex].State != clusterview.PartitionActive {
		return nil
	}
	sources, target := log[:targetIndex], log[targetIndex].ID
	isAbandoned := make([]bool, len(sources))
	for index, source := range sources {
		isAbandoned[index] = m.IsStalled(source.ID)
		if err := m.copySource(ctx, source, sources[len(sources)-1].ID, target, isAbandoned[index]); err != nil {
			return fmt.Errorf("copy the claims of partition %d to partition %d: %w", source.ID, target, err)
		}
	}
	for index, source := range sources {
		if err := m.deleteSource(ctx, source, target, isAbandoned[index]); err != nil {
			return fmt.Errorf("delete partition %d, whose claims are in partition %d: %w", source.ID, target, err)
		}
	}
	m.copiers = nil
	return nil
}

// copySource seals or abandons source, and gives target its claims and ticks. predecessor is the last partition before target.
func (m *LogMover) copySource(ctx context.Context, source clusterview.Partition, predecessor, target uint32, isAbandoned bool) error {
	if isAbandoned {
		if err := m.abandonSource(ctx, source); err != nil {
			return err
		}
	}
	copier, err := m.prepareCopier(ctx, source, predecessor, target, isAbandoned)
	if err != nil {
		return err
	}
	copyClaims := m.sealAndCopyClaims
	if isAbandoned {
		copyClaims = m.copyConfirmedClaims
	}
	if err := copyClaims(ctx, copier, source); err != nil {
		return err
	}
	return m.Expiry.MoveTickEnds(ctx, copier.progress)
}

// prepareCopier keeps the progress of an earlier call for the same partitions.
func (m *LogMover) prepareCopier(ctx context.Context, source clusterview.Partition, predecessor, target uint32, isAbandoned bool) (*logCopier, error) {
	if copier := m.copiers[source.ID]; copier != nil && copier.target == target {
		return copier, nil
	}
	copier := &logCopier{
		queue: m.Queue, store: m.Store, expiry: m.Expiry, isStalled: m.IsStalled,
		shard: source.ClaimShard, source: source.ID, predecessor: predecessor, target: target,
	}
	if err := m.planCopy(ctx, copier, source, isAbandoned); err != nil {
		return nil, err
	}
	if m.copiers == nil {
		m.copiers = map[uint32]*logCopier{}
	}
	m.copiers[source.ID] = copier
	return copier, nil
}

func (m *LogMover) sealAndCopyClaims(ctx context.Context, copier *logCopier, source clusterview.Partition) error {
	if err := copier.copyUpToLastTick(ctx); err != nil {
		return err
	}
	if err := m.sealSource(ctx, source); err != nil {
		return err
	}
	return copier.copySealedClaims(ctx)
}

func (m *LogMover) sealSource(ctx context.Context, source clusterview.Partition) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if _, err := m.Queue.Seal(ctx, source.ID, nil); !errors.Is(err, queue.ErrDeleted) {
		return err
	}
	return nil
}

// abandonSource first checks that the copy is possible. The fence stops the shard until then, which may still work from memory.
func (m *LogMover) abandonSource(ctx context.Context, source clusterview.Partition) error {
	confirmed, err := m.Store.GetConfirmedPosition(ctx, source.ID)
	if errors.Is(err, metastore.ErrNoConfirmedPosition) {
		confirmed, err = m.confirmNewestLog(ctx, source)
	}
	if err == nil && confirmed.Offset > 0 {
		_, err = m.readFromAnyMember(ctx, source, confirmed.Offset, confirmed)
	}
	if err == nil {
		err = m.Store.AbandonClaims(ctx, source)
	}
	if err != nil {
		return fmt.Errorf("abandon partition %d, which has no quorum: %w", source.ID, err)
	}
	return m.SyncChangeLog(ctx)
}

// confirmNewestLog confirms source up to the end of the newest log in a majority of its members.
func (m *LogMover) confirmNewestLog(ctx context.Context, source clusterview.Partition) (clusterview.Position, error) {
	var ends []queue.LogEnd
	failures := []error{metastore.ErrNoConfirmedPosition}
	for _, name := range source.Members {
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		end, err := m.ReadLogEnd(callContext, name, &source.ID)
		cancel()
		if err == nil {
			ends = append(ends, *end)
		} else {
			failures = append(failures, fmt.Errorf("member %s: %w", name, err))
		}
	}
	if len(ends) <= queue.ReplicaCount/2 {
		return clusterview.Position{}, errors.Join(failures...)
	}
	newest := clusterview.Position(slices.MaxFunc(ends, queue.LogEnd.Compare).Position)
	return newest, m.Store.RaiseConfirmedPosition(ctx, source.ID, newest)
}

func (m *LogMover) copyConfirmedClaims(ctx context.Context, copier *logCopier, source clusterview.Partition) error {
	confirmed, err := m.Store.GetConfirmedPosition(ctx, source.ID)
	if err != nil {
		return err
	}
	for copier.copiedOffset < confirmed.Offset {
		records, err := m.readFromAnyMember(ctx, source, copier.copiedOffset, confirmed)
		if err != nil {
			return err
		}
		if err := copier.appendRecords(ctx, records.Payloads, records.NextOffset); err != nil {
			return err
		}
	}
	return copier.appendRecords(ctx, nil, confirmed.Offset) // An earlier call may have failed to store a tick at this offset.
}

func (m *LogMover) readFromAnyMember(ctx context.Context, source clusterview.Partition, fromOffset uint64, end clusterview.Position) (*queue.PrefixRecords, error) {
	request := &queue.PrefixRequest{Partition: source.ID, FromOffset: fromOffset, End: queue.Position(end), MaxBytes: copyReadBytes}
	var failures []error
	for _, name := range source.Members {
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		records, err := m.ReadPrefix(callContext, name, request)
		cancel()
		if err == nil {
			return records, nil
		}
		failures = append(failures, fmt.Errorf("member %s: %w", name, err))
	}
	return nil, errors.Join(failures...)
}

// deleteSource deletes an abandoned source only from the metastore. Its members drop their replicas when they see that.
func (m *LogMover) deleteSource(ctx context.Context, source clusterview.Partition, target uint32, isAbandoned bool) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	status, err := m.Queue.Status(ctx, target)
	if err != nil {
		return err
	}
	if err := m.Store.RaiseConfirmedPosition(ctx, target, clusterview.Position(status.End)); err != nil {
		return err
	}
	if !isAbandoned {
		if err := m.Queue.Delete(ctx, source.ID); err != nil {
			return err
		}
	}
	if err := failpoint.Hit("controller/before-delete-partition"); err != nil {
		return err
	}
	return m.Store.DeletePartition(ctx, source)
}
