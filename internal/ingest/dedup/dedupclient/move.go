package dedupclient

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/queue"
)

// MoveStore is the part of [metastore.Leadership] that a [LogMover] uses. Its writes fail once another controller is elected.
type MoveStore interface {
	GetConfirmedPosition(ctx context.Context, partition uint32) (metastore.Position, error)
	RaiseConfirmedPosition(ctx context.Context, partition uint32, position metastore.Position) error
	AbandonClaims(ctx context.Context, partition metastore.Partition) error
	DeletePartition(ctx context.Context, partition metastore.Partition) error
}

// ExpirySchedule holds the positions to which the claims partitions will be trimmed.
type ExpirySchedule interface {
	// ListTickEnds returns the end of a partition at each tick, the oldest first.
	ListTickEnds(ctx context.Context, partition uint32) ([]queue.Position, error)
	// MoveTickEnds makes each tick whose end of source is a key of targetEnds trim target at least to the value.
	MoveTickEnds(ctx context.Context, source, target uint32, targetEnds map[queue.Position]queue.Position) error
}

// LogMover moves the claims of one shard from its draining partitions to its active one. It is not safe for concurrent use.
//
// A source with a quorum is copied up to the last tick and sealed, and the rest is copied while deduplicators go on in the target. One
// without is abandoned, and copied up to its confirmed position from any member that has that position. Deduplicators wait for that copy.
//
// Invariants:
//  1. The confirmed position of an abandoned source is read after its fence is in the metastore and the change log, so it is final.
//  2. A source is deleted only after the target's confirmed position covers the copy, so the target can be abandoned in turn.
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

	copier logCopier
}

// MoveClaims copies the draining partitions at the start of log to the active one that follows them, and deletes them. After an
// error, the next call continues. It is safe on a stale view, because a state never goes back and a sealed target refuses the copy.
func (m *LogMover) MoveClaims(ctx context.Context, log []metastore.Partition) error {
	targetIndex := slices.IndexFunc(log, func(p metastore.Partition) bool { return p.State != metastore.PartitionDraining })
	if targetIndex <= 0 || log[targetIndex].State != metastore.PartitionActive {
		return nil
	}
	sources, target := log[:targetIndex], log[targetIndex].ID
	if !m.IsStalled(sources[0].ID) {
		if err := m.prepareCopier(ctx, sources[0], target, false); err != nil {
			return err
		}
		if err := m.copier.copyUpToLastTick(ctx); err != nil {
			return err
		}
	}
	isAbandoned := make([]bool, len(sources))
	for index, source := range sources {
		closeSource := m.sealSource
		if isAbandoned[index] = m.IsStalled(source.ID); isAbandoned[index] {
			closeSource = m.abandonSource
		}
		if err := closeSource(ctx, source); err != nil {
			return err
		}
	}
	for index, source := range sources {
		if err := m.prepareCopier(ctx, source, target, isAbandoned[index]); err != nil {
			return err
		}
		var err error
		if isAbandoned[index] {
			err = m.copyConfirmedClaims(ctx, source)
		} else {
			err = m.copier.copySealedClaims(ctx)
		}
		if err == nil {
			err = m.Expiry.MoveTickEnds(ctx, source.ID, target, m.copier.targetEnds)
		}
		if err == nil {
			err = m.deleteSource(ctx, source, target, isAbandoned[index])
		}
		if err != nil {
			return fmt.Errorf("move the claims of partition %d to partition %d: %w", source.ID, target, err)
		}
	}
	return nil
}

// prepareCopier keeps the progress of an earlier call for the same partitions.
func (m *LogMover) prepareCopier(ctx context.Context, source metastore.Partition, target uint32, isAbandoned bool) error {
	if m.copier.source == source.ID && m.copier.target == target {
		return nil
	}
	tickEnds, err := m.Expiry.ListTickEnds(ctx, source.ID)
	if err != nil {
		return err
	}
	// After a rollback of source, younger claims reuse the offsets of the ticks, and must not expire with them.
	if len(tickEnds) > 0 && m.checkPosition(ctx, source, tickEnds[len(tickEnds)-1], isAbandoned) != nil {
		tickEnds = nil
	}
	m.copier = logCopier{queue: m.Queue, store: m.Store, source: source.ID, target: target, tickEnds: slices.Compact(tickEnds), targetEnds: map[queue.Position]queue.Position{}}
	return nil
}

func (m *LogMover) checkPosition(ctx context.Context, source metastore.Partition, position queue.Position, isAbandoned bool) error {
	if isAbandoned {
		_, err := m.readFromAnyMember(ctx, source, position.Offset, metastore.Position(position))
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return queue.CheckPosition(ctx, m.Queue, source.ID, position)
}

func (m *LogMover) sealSource(ctx context.Context, source metastore.Partition) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if _, err := m.Queue.Seal(ctx, source.ID, nil); !errors.Is(err, queue.ErrDeleted) {
		return err
	}
	return nil
}

// abandonSource first checks that the copy is possible. The fence stops the shard until then, which may still work from memory.
func (m *LogMover) abandonSource(ctx context.Context, source metastore.Partition) error {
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
func (m *LogMover) confirmNewestLog(ctx context.Context, source metastore.Partition) (metastore.Position, error) {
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
		return metastore.Position{}, errors.Join(failures...)
	}
	newest := metastore.Position(slices.MaxFunc(ends, queue.LogEnd.Compare).Position)
	return newest, m.Store.RaiseConfirmedPosition(ctx, source.ID, newest)
}

func (m *LogMover) copyConfirmedClaims(ctx context.Context, source metastore.Partition) error {
	confirmed, err := m.Store.GetConfirmedPosition(ctx, source.ID)
	if err != nil {
		return err
	}
	for m.copier.copiedOffset < confirmed.Offset {
		records, err := m.readFromAnyMember(ctx, source, m.copier.copiedOffset, confirmed)
		if err != nil {
			return err
		}
		if err := m.copier.appendRecords(ctx, records.Payloads, records.NextOffset); err != nil {
			return err
		}
	}
	return nil
}

func (m *LogMover) readFromAnyMember(ctx context.Context, source metastore.Partition, fromOffset uint64, end metastore.Position) (*queue.PrefixRecords, error) {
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
func (m *LogMover) deleteSource(ctx context.Context, source metastore.Partition, target uint32, isAbandoned bool) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	status, err := m.Queue.Status(ctx, target)
	if err != nil {
		return err
	}
	if err := m.Store.RaiseConfirmedPosition(ctx, target, metastore.Position(status.End)); err != nil {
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
