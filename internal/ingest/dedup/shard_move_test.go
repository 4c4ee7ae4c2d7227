package dedup

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/queue"
)

// unreachableQueue reaches no member of one partition.
type unreachableQueue struct {
	queue.Client
	partition uint32
}

func (q unreachableQueue) Read(ctx context.Context, request queue.ReadRequest) (queue.ReadResult, error) {
	if request.Partition == q.partition {
		<-ctx.Done()
		return queue.ReadResult{}, queue.ErrUnavailable
	}
	return q.Client.Read(ctx, request)
}

func TestReplicaLeavesADeletedPartitionWithoutATombstone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := newShardLog(0)
		first := []dedupclient.Claim{{RequestID: newRequestID(1), Location: dedupclient.Location{Partition: 10}}}
		_, err := log.Append(t.Context(), 1, "", dedupclient.EncodeClaims(first))
		require.NoError(t, err)
		replica := newShard(0, unreachableQueue{Client: log, partition: 1}, log, "", slog.New(slog.DiscardHandler))
		go replica.run(t.Context())
		time.Sleep(time.Second)
		log.addPartition(false)
		log.electController(t.Context())
		time.Sleep(time.Minute)
		require.True(t, log.GetView().IsPartitionDeleted(1))
		replica.checkFence()

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		winners, _, err := replica.claim(ctx, []dedupclient.Claim{{RequestID: newRequestID(1), Location: dedupclient.Location{Partition: 11}}})
		require.NoError(t, err)
		require.Equal(t, first, winners)
	})
}

func TestExpiredClaimStaysExpiredInTheNextPartition(t *testing.T) {
	var x index
	claims := []dedupclient.Claim{{RequestID: newRequestID(0)}, {RequestID: newRequestID(1)}}
	require.NoError(t, x.insert(1, claims[:1], queue.Position{Offset: 1}))
	require.NoError(t, x.insert(1, claims[1:], queue.Position{Offset: 2}))
	for _, trimmed := range []dedupclient.Location{{Partition: 1, Offset: 1}, {Partition: 2}} {
		x.expire(trimmed, func(uint32) bool { return false })
		unknown, err := x.findWinners(claims, make([]dedupclient.Claim, 2), listIndexes(2), dedupclient.Location{})
		require.NoError(t, err)
		require.Equal(t, []int{0}, unknown)
	}
}
