package dedup

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/queue"
)

// Copies race through two replicas, which restart, while appends are delayed,
// lost or unacknowledged and the shard moves to new partitions. Competing controllers seal or abandon the old ones, and copy them.
func TestEveryAnswerForARequestNamesOneWinner(t *testing.T) {
	var deletedCount, fencedCount int
	for seed := range uint64(150) {
		synctest.Test(t, func(t *testing.T) {
			log := newShardLog(seed)
			log.SetAppendHook(func(ctx context.Context, _ uint32) (bool, error) {
				retry.Sleep(ctx, time.Duration(log.drawInt(50))*time.Millisecond)
				if log.drawInt(4) == 0 {
					return log.drawInt(2) == 0, queue.ErrOutcomeUnknown
				}
				return true, nil
			})
			var replicas [2]atomic.Pointer[shard]
			var cancels [2]context.CancelFunc
			restartReplica := func(index int) {
				replica, cancel := log.startReplica(t)
				replicas[index].Store(replica)
				cancels[index] = cancel
			}
			restartReplica(0)
			restartReplica(1)

			log.electController(t.Context())

			const requestCount, copyCount = 8, 4
			var answers [requestCount][copyCount][2]dedupclient.Location
			var group sync.WaitGroup
			for request := range requestCount {
				for copyIndex := range copyCount {
					group.Go(func() {
						claim := dedupclient.Claim{RequestID: newRequestID(uint64(request)), Location: dedupclient.Location{Partition: uint32(100 + copyIndex), Offset: uint64(request)}}
						for replay := range 2 {
							time.Sleep(time.Duration(100*request+log.drawInt(60)+500*replay) * time.Millisecond)
							answers[request][copyIndex][replay] = log.claimUntilConfirmed(t.Context(), func() *shard { return replicas[log.drawInt(2)].Load() }, claim)
						}
					})
				}
			}
			for range 10 {
				log.sleepRandomly(t.Context(), 300)
				switch index := log.drawInt(5); index {
				case 0, 1:
					cancels[index]()
					restartReplica(index)
				case 2:
					log.electController(t.Context())
				default:
					log.addPartition(index == 4)
				}
			}
			group.Wait()
			log.mutex.Lock()
			deletedCount, fencedCount = deletedCount+log.deletedCount, fencedCount+int(min(log.fence, 1))
			log.mutex.Unlock()
			for request, copies := range answers {
				winner := copies[0][0]
				require.EqualValues(t, request, winner.Offset, "seed %d", seed)
				for _, replays := range copies {
					require.Equal(t, [2]dedupclient.Location{winner, winner}, replays, "seed %d", seed)
				}
			}
		})
	}
	require.Greater(t, deletedCount, 150)
	require.Greater(t, fencedCount, 75)
}

func TestTrimExpiresClaims(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := newShardLog(0)
		replica, _ := log.startReplica(t)
		claimFrom := func(partition uint32) uint32 {
			return log.claimUntilConfirmed(t.Context(), func() *shard { return replica }, dedupclient.Claim{RequestID: newRequestID(1), Location: dedupclient.Location{Partition: partition}}).Partition
		}
		require.EqualValues(t, 10, claimFrom(10))
		require.EqualValues(t, 10, claimFrom(11))
		status, err := log.Status(t.Context(), 1)
		require.NoError(t, err)
		require.NoError(t, log.Trim(t.Context(), 1, status.End))
		time.Sleep(2 * trimPollInterval)
		require.EqualValues(t, 12, claimFrom(12))
		replica, _ = log.startReplica(t)
		require.EqualValues(t, 12, claimFrom(13))
	})
}

// The ends of the new index need not cover a winner that was found in the old one.
func TestCallThatSpansAReloadFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := newShardLog(0)
		replica, _ := log.startReplica(t)
		log.SetAppendHook(func(context.Context, uint32) (bool, error) {
			replica.requestReload(queue.ErrDiverged)
			time.Sleep(time.Minute)
			return true, nil
		})
		_, _, err := replica.claim(t.Context(), []dedupclient.Claim{{RequestID: newRequestID(1)}})
		require.ErrorContains(t, err, "was reloaded")
	})
}
