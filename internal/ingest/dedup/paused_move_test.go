package dedup

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/queue"
)

// pausedQueue delays each append until resumed is closed. The pause precedes the start of the append's timeout.
type pausedQueue struct {
	queue.Client
	resumed chan struct{}
}

func (q pausedQueue) Append(ctx context.Context, partition uint32, tenant string, payload []byte) (queue.AppendResult, error) {
	<-q.resumed
	return q.Client.Append(context.WithoutCancel(ctx), partition, tenant, payload)
}

// A controller is paused before it appends a batch of moved claims, until its successor has moved them and they have expired.
func TestPausedControllerExtendsTheWindowAndChangesNoWinner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := newShardLog(0)
		replica, _ := log.startReplica(t)
		claimFrom := func(request uint64, partition uint32) (winningPartition uint32) {
			claim := dedupclient.Claim{RequestID: newRequestID(request), Location: dedupclient.Location{Partition: partition}}
			return log.claimUntilConfirmed(t.Context(), func() *shard { return replica }, claim).Partition
		}
		const repeatedRequest, otherRequest, firstPartition, laterPartition = 1, 2, 100, 101
		_, err := log.Append(t.Context(), 1, "", dedupclient.EncodeClaims([]dedupclient.Claim{
			{RequestID: newRequestID(repeatedRequest), Location: dedupclient.Location{Partition: firstPartition}},
			{RequestID: newRequestID(otherRequest), Location: dedupclient.Location{Partition: firstPartition}},
		}))
		require.NoError(t, err)

		log.addPartition(false)
		resumed := make(chan struct{})
		paused := &dedupclient.LogMover{
			Queue: pausedQueue{log, resumed}, Expiry: termSchedule{shardLog: log}, Store: controllerTerm{log: log}, IsStalled: func(uint32) bool { return false },
		}
		go func() {
			assert.ErrorIs(t, paused.MoveClaims(t.Context(), log.GetView().Partitions), metaapi.ErrFenced)
		}()
		time.Sleep(time.Minute)
		log.electController(t.Context())
		time.Sleep(time.Minute)
		status, err := log.Status(t.Context(), 2)
		require.NoError(t, err)
		require.NoError(t, log.Trim(t.Context(), 2, status.End))
		time.Sleep(time.Minute)
		require.EqualValues(t, laterPartition, claimFrom(repeatedRequest, laterPartition), "the claim has expired")

		close(resumed)
		time.Sleep(time.Minute)
		require.EqualValues(t, laterPartition, claimFrom(repeatedRequest, laterPartition), "a winner that may be uncommitted stays the winner")
		require.EqualValues(t, firstPartition, claimFrom(otherRequest, laterPartition), "the stored copy suppresses a retry for another window")
	})
}
