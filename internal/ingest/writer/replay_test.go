package writer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

func TestReplayedPointerClaimsItsRequestAndEventsAtItsOwnPosition(t *testing.T) {
	t.Parallel()
	const committedPartition = 99
	c := startCluster(t)
	w := &writer{Dependencies: c.dependencies}
	countWinningRows := func(queueOffset uint64, requestID byte, eventIDs ...int) int {
		var events []batch.Event
		for _, id := range eventIDs {
			events = append(events, batch.Event{Time: 1, Fields: map[string]any{"id": id}})
		}
		data := batch.AppendRecord(nil, batch.Header{Tenant: c.stream.Tenant, RequestID: batch.RequestID{requestID}, EventIDField: "id"}, batch.FromEvents(events))
		pointer, err := payload.NewUploader(c.Objects).Upload(t.Context(), payload.UploadRequest{Data: data, PayloadEpoch: 1, ReadyAt: time.Now().Add(time.Minute)})
		require.NoError(t, err)
		remaining, err := w.claimRecord(t.Context(), &payload.QueuedPointer{Pointer: pointer, Partition: committedPartition, QueueOffset: queueOffset})
		require.NoError(t, err)
		if remaining == nil {
			return 0
		}
		header, err := batch.DecodeHeader(*remaining)
		require.NoError(t, err)
		return header.RowCount
	}
	require.Equal(t, 2, countWinningRows(0, 'a', 1, 2))
	require.Equal(t, 2, countWinningRows(0, 'a', 1, 2), "the position has won before")
	require.Zero(t, countWinningRows(1, 'a', 1, 2), "another copy has won the request")
	require.Equal(t, 1, countWinningRows(2, 'b', 2, 3))
	require.Zero(t, countWinningRows(3, 'c', 1, 3))
}
