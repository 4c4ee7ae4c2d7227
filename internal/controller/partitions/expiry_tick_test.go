package partitions

import (
	"context"
	"encoding/json"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/inflight"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore/metastoretest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/queuetest"
)

// lifetimeTickCount is the number of ticks in which a claim expires with a window of 1 s.
const lifetimeTickCount = 22

// flushFaultQueue changes the flushes of single partitions.
type flushFaultQueue struct {
	*queuetest.Queue
	// stalledID is a partition that answers status requests, and has an append that it cannot commit.
	stalledID    uint32
	usedPercents map[uint32]int64
}

func (q *flushFaultQueue) FlushPartition(ctx context.Context, partition uint32, committed queue.Position) (queue.Backlog, error) {
	if partition == q.stalledID {
		return queue.Backlog{}, queue.ErrUnavailable
	}
	backlog, err := q.Queue.FlushPartition(ctx, partition, committed)
	backlog.UsedPercent = q.usedPercents[partition]
	return backlog, err
}

// expiryFixture is a controller with a live gateway, one data partition and one claims partition.
type expiryFixture struct {
	*controller
	t                *testing.T
	records          *flushFaultQueue
	dataID, claimsID uint32
	// requestAge is the age that the gateway reports.
	requestAge *atomic.Int64
}

func newExpiryFixture(t *testing.T) *expiryFixture {
	ctx, client := t.Context(), metastoretest.Start(t)
	leadership, err := client.Campaign(ctx, "catalog-0")
	require.NoError(t, err)
	created, err := leadership.CreatePartitions(ctx, clusterview.Partition{Kind: clusterview.PartitionShared, State: clusterview.PartitionActive},
		clusterview.Partition{Kind: clusterview.PartitionClaims, State: clusterview.PartitionActive})
	require.NoError(t, err)
	gateway, requestAge := nodetest.Start(t, gatewayRole, "gateway-0"), new(atomic.Int64)
	inflight.GetOldestAge.Handle(gateway.Mux, func(context.Context, *struct{}) (*time.Duration, error) {
		return new(time.Duration(requestAge.Load())), nil
	})
	t.Cleanup(client.Register(gateway).Close)
	views, records := client.WatchView(""), &flushFaultQueue{Queue: queuetest.New(), usedPercents: map[uint32]int64{}}
	_, err = views.WaitUntil(ctx, func(view *clusterview.View) bool { return len(listAvailableNodes(view, gatewayRole)) > 0 })
	require.NoError(t, err)
	return &expiryFixture{t: t, requestAge: requestAge, records: records, dataID: created[0].ID, claimsID: created[1].ID, controller: &controller{
		Config: Config{DeduplicationWindow: time.Second}, leadership: leadership,
		Dependencies: Dependencies{
			Partitions: client.PartitionStore, Records: client.RecordStore, Views: views, Queue: records, Logger: slog.New(slog.DiscardHandler),
			RPC: gateway.RPC, SyncChangeLog: func(context.Context) error { return nil },
			DropDuplicatePointers: func(context.Context) error { return nil },
			ListDeferredClaims:    func(context.Context) ([]packmeta.QuarantinedRecord, error) { return nil, nil },
		},
	}}
}

func (f *expiryFixture) appendRecord(partition uint32, payload []byte) {
	_, err := f.records.Append(f.t.Context(), partition, "", payload)
	require.NoError(f.t, err)
}

func (f *expiryFixture) runTicks(tickCount int) {
	for range tickCount {
		if err := f.expireClaims(f.t.Context()); f.records.stalledID == 0 {
			require.NoError(f.t, err)
		}
	}
}

func TestClaimsOutliveAnUncommittedAppend(t *testing.T) {
	f := newExpiryFixture(t)
	f.appendRecord(f.claimsID, []byte("claim"))
	f.records.stalledID = f.dataID
	f.runTicks(2 * lifetimeTickCount)
	require.Len(t, f.records.ListRecords(f.claimsID), 1)

	f.records.stalledID = 0
	f.runTicks(lifetimeTickCount)
	require.Empty(t, f.records.ListRecords(f.claimsID))
}

func TestClaimsOutliveARequestThatAGatewayHolds(t *testing.T) {
	f := newExpiryFixture(t)
	f.appendRecord(f.claimsID, []byte("claim"))
	for range 2 * lifetimeTickCount {
		f.runTicks(1)
		f.requestAge.Add(int64(getTickInterval(f.DeduplicationWindow)))
	}
	require.Len(t, f.records.ListRecords(f.claimsID), 1)

	f.requestAge.Store(0)
	f.runTicks(2)
	require.Empty(t, f.records.ListRecords(f.claimsID))
}

func TestFullQueueSuspendsExpiryWhileClaimsHaveSpace(t *testing.T) {
	f := newExpiryFixture(t)
	f.appendRecord(f.claimsID, []byte("claim"))
	f.records.usedPercents[f.dataID] = 100
	f.runTicks(2 * lifetimeTickCount)
	require.Len(t, f.records.ListRecords(f.claimsID), 1)

	f.records.usedPercents[f.claimsID] = maxRetainedClaimsPercent
	f.runTicks(lifetimeTickCount)
	require.Empty(t, f.records.ListRecords(f.claimsID))
}

func TestTickRecordsEachRollbackOnce(t *testing.T) {
	f := newExpiryFixture(t)
	var expected []clusterview.Loss
	for _, partition := range []uint32{f.dataID, f.claimsID} {
		rollBack := f.records.SavePartition(partition)
		f.appendRecord(partition, []byte("lost"))
		f.runTicks(lifetimeTickCount - 1)
		rollBack()
		f.runTicks(2)
		expected = append(expected, clusterview.Loss{Partition: partition, IsClaims: partition == f.claimsID})
	}
	view, err := f.Views.Refresh(t.Context())
	require.NoError(t, err)
	require.Len(t, view.Losses, len(expected))
	for index, loss := range view.Losses {
		loss.Time = time.Time{}
		require.Equal(t, expected[index], loss)
	}

	f.appendRecord(f.claimsID, []byte("claim"))
	f.runTicks(lifetimeTickCount)
	require.Empty(t, f.records.ListRecords(f.claimsID), "expiry must not wait for the commit of a lost record")
}

func TestExpiryRecordIsBoundedForALongWindow(t *testing.T) {
	const window = 30 * 24 * time.Hour
	state, interval := expiryState{}, getTickInterval(window)
	for state.Pending == nil {
		state.addTick(interval, window, endPositions{1: {Offset: uint64(state.Uptime)}}, nil)
	}
	require.Equal(t, interval+window+maxAppendDelay, state.Uptime)
	encoded, err := json.Marshal(state)
	require.NoError(t, err)
	require.Less(t, len(encoded), 16<<10)
}
