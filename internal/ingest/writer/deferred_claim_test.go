package writer

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/queuetest"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// outageQueue has one partition that answers only remainingReads reads while isUnavailable is set.
type outageQueue struct {
	*queuetest.Queue
	partition      uint32
	isUnavailable  atomic.Bool
	remainingReads atomic.Int64
}

func (q *outageQueue) Read(ctx context.Context, request queue.ReadRequest) (queue.ReadResult, error) {
	if request.Partition == q.partition && q.isUnavailable.Load() && q.remainingReads.Add(-1) < 0 {
		return queue.ReadResult{}, queue.ErrUnavailable
	}
	return q.Queue.Read(ctx, request)
}

func (q *outageQueue) GetBacklog(ctx context.Context, partition uint32, position queue.Position) (queue.Backlog, error) {
	if partition == q.partition && q.isUnavailable.Load() {
		return queue.Backlog{}, queue.ErrUnavailable
	}
	return q.Queue.GetBacklog(ctx, partition, position)
}

// claimFirstRecord claims data at offset 0 of a partition, as a replay does, and returns the number of rows that won.
func (f *fixture) claimFirstRecord(partitionIndex int, data []byte) (rowCount int, err error) {
	w := &writer{Dependencies: f.Dependencies, logger: slog.New(slog.DiscardHandler)}
	remaining, err := w.claimRecord(f.Context(), &payload.QueuedPointer{Partition: f.partitions[partitionIndex].ID, Data: data})
	if remaining == nil {
		return 0, err
	}
	header, err := batch.DecodeHeader(*remaining)
	return header.RowCount, err
}

// startOutage leaves request claimed and uncommitted in the first partition, and makes that partition unavailable.
func (f *fixture) startOutage(request []byte) *outageQueue {
	records := &outageQueue{Queue: queuetest.New(), partition: f.partitions[0].ID}
	f.Queue = records
	f.appendRecord(0, request)
	advance := metastore.Advance{Partition: records.partition, OwnerEpoch: f.partitions[0].OwnerEpoch, Next: clusterview.Position(records.ListRecords(records.partition)[0].Next)}
	require.NoError(f, dedupclient.PrepareClaims(f.Context(), f.Partitions, records, []metastore.Advance{advance}))
	_, err := f.claimFirstRecord(0, request)
	require.NoError(f, err)
	records.isUnavailable.Store(true)
	return records
}

func (f *fixture) waitForCommit(partitionIndex int, offset uint64) {
	require.EventuallyWithT(f, func(t *assert.CollectT) {
		positions, _, err := f.Partitions.ListPositions(f.Context())
		require.NoError(t, err)
		require.Equal(t, offset, positions[f.partitions[partitionIndex].ID].Offset)
	}, 30*time.Second, 5*time.Millisecond)
}

// encodeIdentifiedRequest returns a request of the first tenant with an event for each of eventIDs, which is also its time.
func (f *fixture) encodeIdentifiedRequest(requestID byte, eventIDs ...int) []byte {
	var events []batch.Event
	for _, id := range eventIDs {
		events = append(events, batch.Event{Time: int64(id), Fields: map[string]any{"id": id}})
	}
	return batch.AppendRecord(nil, batch.Header{Tenant: f.tenants[0], RequestID: batch.RequestID{requestID}, EventIDField: "id"}, batch.FromEvents(events))
}

func TestCopyOfAWinnerWithoutQuorumDelaysNoOtherRecord(t *testing.T) {
	f := newFixture(t)
	request, overlapping := f.encodeIdentifiedRequest('a', 2), f.encodeIdentifiedRequest('b', 2, 4)
	records := f.startOutage(request)
	f.appendRecord(1, request)
	f.appendRecord(1, f.encodeRequest(1))
	f.appendRecord(2, overlapping)
	f.appendRecord(2, f.encodeIdentifiedRequest('c', 6))
	f.startWriter("writer-0")
	f.waitForCommit(1, 2)
	f.waitForCommit(2, 2)
	_, err := f.claimFirstRecord(1, request)
	require.ErrorIs(t, err, queue.ErrUnavailable)

	records.isUnavailable.Store(false)
	copyCounts, quarantined := f.readStored()
	require.Equal(t, map[int]int{1: 1, 2: 1, 6: 1}, copyCounts)
	require.ElementsMatch(t, [][]byte{request, overlapping}, quarantined)
	rowCount, err := f.claimFirstRecord(1, request)
	require.NoError(t, err)
	require.Zero(t, rowCount)
	rowCount, err = f.claimFirstRecord(2, overlapping)
	require.NoError(t, err)
	require.Equal(t, 1, rowCount)
}

func TestQuorumLossAfterARepeatedReadDelaysNoOtherPartition(t *testing.T) {
	f := newFixture(t)
	f.startOutage(f.encodeRequest(0)).remainingReads.Store(1)
	f.appendRecord(1, f.encodeRequest(1))
	f.startWriter("writer-0")
	f.waitForCommit(1, 1)
}
