package dedup

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/queuetest"
)

// shardLog is the log of shard 0, and a model of its keys in the metastore. It needs the fake time of synctest.
type shardLog struct {
	*queuetest.Queue

	mutex      sync.Mutex // guards the fields below
	random     *rand.Rand
	partitions []clusterview.Partition
	lastID     uint32
	fence      uint32
	confirmed  map[uint32]clusterview.Position
	// stalledID is the last partition that the controllers take for stalled. Deduplicators can still use it, which is the worst case.
	stalledID    uint32
	term         int
	deletedCount int
	progress     dedupclient.MoveProgress
}

func newShardLog(seed uint64) *shardLog {
	l := &shardLog{Queue: queuetest.New(), random: rand.New(rand.NewPCG(seed, 0)), confirmed: map[uint32]clusterview.Position{}}
	l.addPartition(false)
	return l
}

func (l *shardLog) drawInt(limit int) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.random.IntN(limit)
}

// sleepRandomly returns false if ctx ends first.
func (l *shardLog) sleepRandomly(ctx context.Context, maxMilliseconds int) bool {
	return retry.Sleep(ctx, time.Duration(1+l.drawInt(maxMilliseconds))*time.Millisecond)
}

// addPartition replaces the active partition.
func (l *shardLog) addPartition(isPreviousStalled bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index := range l.partitions {
		l.partitions[index].State = clusterview.PartitionDraining
	}
	if l.stalledID = 0; isPreviousStalled {
		l.stalledID = l.lastID
	}
	l.lastID++
	l.partitions = append(l.partitions, clusterview.Partition{ID: l.lastID, Kind: clusterview.PartitionClaims, State: clusterview.PartitionActive})
	l.confirmed[l.lastID] = clusterview.Position{}
}

func (l *shardLog) GetView() *clusterview.View {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return clusterview.NewView(clusterview.ViewContents{Partitions: l.partitions, NextPartitionID: l.lastID + 1, ClaimFences: map[int]uint32{0: l.fence}})
}

type delayedViews struct {
	atomic.Pointer[clusterview.View]
}

func (v *delayedViews) GetView() *clusterview.View { return v.Load() }

// startReplica returns a replica whose view lags.
func (l *shardLog) startReplica(t *testing.T) (*shard, context.CancelFunc) {
	ctx, cancel := context.WithCancel(t.Context())
	views := &delayedViews{}
	views.Store(l.GetView())
	replica := newShard(0, l, views, "", slog.New(slog.DiscardHandler))
	go replica.run(ctx)
	go func() {
		for l.sleepRandomly(ctx, 300) {
			views.Store(l.GetView())
			replica.checkFence()
		}
	}()
	return replica, cancel
}

func (l *shardLog) raisePositionLocked(partition uint32, position clusterview.Position) {
	if confirmed, exists := l.confirmed[partition]; exists && position.Offset > confirmed.Offset {
		l.confirmed[partition] = position
	}
}

func (l *shardLog) confirmPrefix(prefix metastore.ClaimLogPrefix) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if prefix.Fence != l.fence {
		return false
	}
	for partition, end := range prefix.Ends {
		l.raisePositionLocked(partition, end)
	}
	return true
}

func (l *shardLog) claimUntilConfirmed(ctx context.Context, getReplica func() *shard, claim dedupclient.Claim) dedupclient.Location {
	for {
		attemptContext, cancel := context.WithTimeout(ctx, time.Second)
		winners, prefix, err := getReplica().claim(attemptContext, []dedupclient.Claim{claim})
		cancel()
		if l.sleepRandomly(ctx, 100); err == nil && l.confirmPrefix(prefix) {
			return winners[0].Location
		}
	}
}

// readPrefix returns one record at a time, and often fails.
func (l *shardLog) readPrefix(ctx context.Context, _ string, request *queue.PrefixRequest) (*queue.PrefixRecords, error) {
	l.sleepRandomly(ctx, 30)
	records := l.ListRecords(request.Partition)
	switch {
	case l.drawInt(2) == 0 || uint64(len(records)) < request.End.Offset:
		return nil, queue.ErrUnavailable
	case request.FromOffset == request.End.Offset:
		return &queue.PrefixRecords{NextOffset: request.FromOffset}, nil
	default:
		return &queue.PrefixRecords{Payloads: [][]byte{records[request.FromOffset].Payload}, NextOffset: request.FromOffset + 1}, nil
	}
}

// ListTickEnds puts a tick after every record.
func (l *shardLog) ListTickEnds(_ context.Context, partition uint32) (ends []queue.Position, _ error) {
	for _, record := range l.ListRecords(partition) {
		ends = append(ends, record.Next)
	}
	return ends, nil
}

// MoveTickEnds does nothing, because no claim expires in the model.
func (*shardLog) MoveTickEnds(context.Context, dedupclient.MoveProgress) error { return nil }

func (l *shardLog) LoadMoveProgress(context.Context, int) (dedupclient.MoveProgress, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.progress, nil
}

// termSchedule implements dedupclient.ExpirySchedule.
type termSchedule struct {
	*shardLog
	term int
}

func (s termSchedule) StoreMoveProgress(_ context.Context, _ int, progress dedupclient.MoveProgress) error {
	return controllerTerm{log: s.shardLog, term: s.term}.runFenced(func() { s.progress = progress })
}

// electController starts a controller. The earlier ones continue, and only their writes to the metastore fail.
func (l *shardLog) electController(ctx context.Context) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.term++
	mover := &dedupclient.LogMover{
		Queue: l, Expiry: termSchedule{l, l.term}, Store: controllerTerm{log: l, term: l.term}, ReadPrefix: l.readPrefix, SyncChangeLog: func(context.Context) error { return nil },
		IsStalled: func(partition uint32) bool {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			return partition <= l.stalledID && l.random.IntN(8) > 0
		},
	}
	go func() {
		for view := l.GetView(); l.sleepRandomly(ctx, 100); view = l.GetView() {
			_ = mover.MoveClaims(ctx, view.Partitions) // The next call continues.
		}
	}()
}

// controllerTerm implements dedupclient.MoveStore.
type controllerTerm struct {
	log  *shardLog
	term int
}

func (c controllerTerm) runFenced(write func()) error {
	c.log.mutex.Lock()
	defer c.log.mutex.Unlock()
	if c.term != c.log.term {
		return metaapi.ErrFenced
	}
	write()
	return nil
}

func (c controllerTerm) GetConfirmedPosition(_ context.Context, partition uint32) (clusterview.Position, error) {
	c.log.mutex.Lock()
	defer c.log.mutex.Unlock()
	position, exists := c.log.confirmed[partition]
	if !exists {
		return position, errors.New("the partition is deleted")
	}
	return position, nil
}

func (c controllerTerm) RaiseConfirmedPosition(_ context.Context, partition uint32, position clusterview.Position) error {
	return c.runFenced(func() { c.log.raisePositionLocked(partition, position) })
}

func (c controllerTerm) AbandonClaims(_ context.Context, partition clusterview.Partition) error {
	return c.runFenced(func() { c.log.fence = max(c.log.fence, partition.ID) })
}

func (c controllerTerm) DeletePartition(_ context.Context, partition clusterview.Partition) error {
	return c.runFenced(func() {
		if index := slices.IndexFunc(c.log.partitions, func(p clusterview.Partition) bool { return p.ID == partition.ID }); index >= 0 {
			c.log.partitions = slices.Delete(c.log.partitions, index, index+1)
			delete(c.log.confirmed, partition.ID)
			c.log.deletedCount++
		}
	})
}
