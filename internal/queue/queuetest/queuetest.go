// Package queuetest implements queue.Client in memory, for tests of the queue's users.
package queuetest

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvane/zorvane/internal/queue"
)

// AppendHook runs before each append, without a lock held, and may block. The append is stored
// if store is true, and fails if err is not nil; both together simulate a lost acknowledgement.
type AppendHook func(ctx context.Context, partition uint32) (store bool, err error)

// Queue is an in-memory queue.Client. Every partition ID exists, and starts empty.
type Queue struct {
	// UsedPercent is reported by GetBacklog.
	UsedPercent atomic.Int64

	mutex      sync.Mutex // guards the fields below and all partitions
	partitions map[uint32]*partitionState
	appendHook AppendHook
}

var _ queue.Client = (*Queue)(nil)

type partitionState struct {
	status  queue.Status
	records []queue.Record // the records from status.Trimmed to status.End
	// generations has the generation of each record, by offset.
	logGenerations map[uint64]uint64
	logGeneration  uint64
	floor          uint64
	// referencedBytes has the queue.Reference.Bytes of each record, by offset.
	referencedBytes map[uint64]int
	deleted         bool
	leader          queue.Leader
	changed         chan struct{} // closed and replaced at each change
}

// New returns an empty queue.
func New() *Queue {
	return &Queue{partitions: map[uint32]*partitionState{}}
}

// SetAppendHook installs hook, or removes it if hook is nil.
func (q *Queue) SetAppendHook(hook AppendHook) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.appendHook = hook
}

// SetLeader sets the result of GetLeader. The default is the responsive node "queue-N",
// where N is the partition ID modulo 3.
func (q *Queue) SetLeader(partition uint32, leader queue.Leader) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.getPartitionLocked(partition).leader = leader
}

// GetLeader implements queue.Client.
func (q *Queue) GetLeader(partition uint32) queue.Leader {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.getPartitionLocked(partition).leader
}

// ListRecords returns the untrimmed records of a partition.
func (q *Queue) ListRecords(partition uint32) []queue.Record {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return append([]queue.Record(nil), q.getPartitionLocked(partition).records...)
}

// SavePartition returns a function that rolls a partition back to its present state, and starts a new generation.
func (q *Queue) SavePartition(partition uint32) (rollBack func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	p := q.getPartitionLocked(partition)
	status, records, logGenerations := p.status, slices.Clone(p.records), maps.Clone(p.logGenerations)
	return func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		p.status, p.records, p.logGenerations = status, slices.Clone(records), maps.Clone(logGenerations)
		p.logGeneration++
	}
}

// Append implements queue.Client.
func (q *Queue) Append(ctx context.Context, partition uint32, tenant string, payload []byte) (queue.AppendResult, error) {
	return q.AppendPointer(ctx, partition, tenant, payload, queue.Reference{})
}

// RaiseFloor implements queue.Client.
func (q *Queue) RaiseFloor(ctx context.Context, partition uint32, floor uint64) (queue.Status, error) {
	return q.update(ctx, partition, func(p *partitionState) error {
		p.floor = max(p.floor, floor)
		return nil
	})
}

// AppendPointer implements queue.Client.
func (q *Queue) AppendPointer(ctx context.Context, partition uint32, _ string, payload []byte, reference queue.Reference) (queue.AppendResult, error) {
	if len(payload) > queue.MaxPayloadBytes {
		return queue.AppendResult{}, queue.ErrTooLarge
	}
	q.mutex.Lock()
	hook := q.appendHook
	q.mutex.Unlock()
	var hookErr error
	if hook != nil {
		var store bool
		if store, hookErr = hook(ctx, partition); !store {
			return queue.AppendResult{}, cmp.Or(hookErr, queue.ErrUnavailable)
		}
	}
	status, err := q.update(ctx, partition, func(p *partitionState) error {
		if p.status.Sealed {
			return queue.ErrSealed
		}
		if reference.PayloadEpoch != 0 && (p.floor == 0 || reference.PayloadEpoch < p.floor) {
			return queue.ErrPointerRefused
		}
		p.referencedBytes[p.status.End.Offset] = int(reference.Bytes)
		record := queue.Record{Offset: p.status.End.Offset, Payload: bytes.Clone(payload), Next: p.status.End.MixLogGeneration(p.logGeneration).Advance(payload)}
		p.records, p.logGenerations[record.Offset] = append(p.records, record), p.logGeneration
		p.status.End = record.Next
		p.status.BacklogBytes += int64(p.countBytes(record))
		return nil
	})
	if err = cmp.Or(err, hookErr); err != nil {
		return queue.AppendResult{}, err
	}
	// Each partition has a node of its own.
	return queue.AppendResult{Offset: status.End.Offset - 1, BacklogBytes: status.BacklogBytes, NodeBytes: status.BacklogBytes}, nil
}

// Read implements queue.Client. It ignores MinWait.
func (q *Queue) Read(ctx context.Context, request queue.ReadRequest) (queue.ReadResult, error) {
	var timeout <-chan time.Time
	if request.MaxWait > 0 {
		timeout = time.After(request.MaxWait)
	}
	for {
		q.mutex.Lock()
		p := q.getPartitionLocked(request.Partition)
		result, err := p.readRecords(request)
		changed := p.changed
		q.mutex.Unlock()
		if err != nil || len(result.Records) > 0 || result.Status.Sealed {
			return result, err
		}
		select {
		case <-changed:
		case <-timeout:
			return result, nil
		case <-ctx.Done():
			return queue.ReadResult{}, ctx.Err()
		}
	}
}

// Trim implements queue.Client.
func (q *Queue) Trim(ctx context.Context, partition uint32, position queue.Position) error {
	_, err := q.update(ctx, partition, func(p *partitionState) error {
		if position.Offset <= p.status.Trimmed.Offset {
			return nil
		}
		if err := p.checkPosition(position); err != nil {
			return err
		}
		count := position.Offset - p.status.Trimmed.Offset
		for _, record := range p.records[:count] {
			p.status.BacklogBytes -= int64(p.countBytes(record))
		}
		p.records, p.status.Trimmed = p.records[count:], position
		return nil
	})
	return err
}

// Seal implements queue.Client.
func (q *Queue) Seal(ctx context.Context, partition uint32, payload []byte) (queue.Status, error) {
	return q.update(ctx, partition, func(p *partitionState) error {
		if !p.status.Sealed {
			p.status.Sealed, p.status.SealPayload = true, bytes.Clone(payload)
		}
		return nil
	})
}

// Delete implements queue.Client.
func (q *Queue) Delete(_ context.Context, partition uint32) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	p := q.getPartitionLocked(partition)
	if !p.status.Sealed {
		return queue.ErrNotSealed
	}
	p.deleted, p.records = true, nil
	return nil
}

// Status implements queue.Client.
func (q *Queue) Status(ctx context.Context, partition uint32) (queue.Status, error) {
	return q.update(ctx, partition, func(*partitionState) error { return nil })
}

// GetBacklog implements queue.Client. Its Tail is zero.
func (q *Queue) GetBacklog(ctx context.Context, partition uint32, committed queue.Position) (queue.Backlog, error) {
	status, err := q.update(ctx, partition, func(p *partitionState) error {
		if committed.Offset < p.status.Trimmed.Offset {
			return nil
		}
		return p.checkPosition(committed)
	})
	return queue.Backlog{Status: status, UsedPercent: q.UsedPercent.Load()}, err
}

// FlushPartition implements queue.Client. No append is ever uncommitted.
func (q *Queue) FlushPartition(ctx context.Context, partition uint32, committed queue.Position) (queue.Backlog, error) {
	return q.GetBacklog(ctx, partition, committed)
}

// update applies change to a partition, wakes its readers and returns its new status.
func (q *Queue) update(ctx context.Context, partition uint32, change func(*partitionState) error) (queue.Status, error) {
	if err := ctx.Err(); err != nil {
		return queue.Status{}, err
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	p := q.getPartitionLocked(partition)
	if p.deleted {
		return queue.Status{}, queue.ErrDeleted
	}
	if err := change(p); err != nil {
		return queue.Status{}, err
	}
	close(p.changed)
	p.changed = make(chan struct{})
	return p.status, nil
}

func (q *Queue) getPartitionLocked(id uint32) *partitionState {
	p := q.partitions[id]
	if p == nil {
		leader := queue.Leader{Name: fmt.Sprintf("queue-%d", id%queue.ReplicaCount), Responsive: true}
		p = &partitionState{leader: leader, logGenerations: map[uint64]uint64{}, referencedBytes: map[uint64]int{}, changed: make(chan struct{})}
		q.partitions[id] = p
	}
	return p
}

func (p *partitionState) countBytes(record queue.Record) int {
	return len(record.Payload) + p.referencedBytes[record.Offset]
}

func (p *partitionState) checkPosition(position queue.Position) error {
	switch {
	case position.Offset < p.status.Trimmed.Offset:
		return queue.ErrTrimmed
	case position == p.status.Trimmed:
		return nil
	case position.Offset == p.status.Trimmed.Offset, position.Offset > p.status.End.Offset,
		p.records[position.Offset-p.status.Trimmed.Offset-1].Next != position:
		return queue.ErrDiverged
	}
	return nil
}

func (p *partitionState) readRecords(request queue.ReadRequest) (queue.ReadResult, error) {
	result := queue.ReadResult{Next: request.From, Status: p.status}
	if p.deleted {
		return result, queue.ErrDeleted
	}
	if err := p.checkPosition(request.From); err != nil {
		return result, err
	}
	records, size := p.records[request.From.Offset-p.status.Trimmed.Offset:], 0
	result.LogGeneration, result.LogGenerationEnd = p.logGenerations[request.From.Offset], p.status.End
	if count := slices.IndexFunc(records, func(r queue.Record) bool { return p.logGenerations[r.Offset] != result.LogGeneration }); count > 0 {
		records, result.LogGenerationEnd = records[:count], records[count-1].Next
	}
	chargedBytes := 0
	for _, record := range records {
		if chargedBytes += p.countBytes(record); chargedBytes > cmp.Or(request.MaxBytes, 4<<20) && len(result.Records) > 0 {
			break
		}
		result.Records, result.Next, size = append(result.Records, record), record.Next, size+len(record.Payload)
	}
	data := request.AllocatePayloads(size)
	for index := range result.Records {
		length := copy(data, result.Records[index].Payload)
		result.Records[index].Payload, data = data[:length:length], data[length:]
	}
	return result, nil
}
