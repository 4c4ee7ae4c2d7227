package dedup

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/queuetest"
	"github.com/zorvane/zorvane/internal/retry"
)

// shardLog is the log of shard 0, and the view that lists its partitions.
type shardLog struct {
	*queuetest.Queue
	partitionCount atomic.Uint32
}

func newShardLog() *shardLog {
	log := &shardLog{Queue: queuetest.New()}
	log.partitionCount.Store(1)
	return log
}

func (l *shardLog) GetView() *metastore.View {
	var contents metastore.ViewContents
	for index := range l.partitionCount.Load() {
		contents.Partitions = append(contents.Partitions, metastore.Partition{ID: index + 1, Kind: metastore.PartitionClaims})
	}
	return metastore.NewView(contents)
}

func (l *shardLog) startReplica(t *testing.T) (*shard, context.CancelFunc) {
	ctx, cancel := context.WithCancel(t.Context())
	replica := newShard(0, l, l, "", slog.New(slog.DiscardHandler))
	go replica.run(ctx)
	return replica, cancel
}

func claimUntilAnswered(ctx context.Context, getReplica func() *shard, claim Claim) Location {
	for {
		attemptContext, cancel := context.WithTimeout(ctx, time.Second)
		winners, err := getReplica().claim(attemptContext, []Claim{claim})
		cancel()
		if err == nil {
			return winners[0].Location
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// Copies race through two replicas, which restart, while appends are delayed,
// lost or unacknowledged and the shard moves to new partitions.
func TestEveryAnswerForARequestNamesOneWinner(t *testing.T) {
	for seed := range uint64(150) {
		synctest.Test(t, func(t *testing.T) {
			var mutex sync.Mutex
			random := rand.New(rand.NewPCG(seed, 0))
			draw := func(limit int) int {
				mutex.Lock()
				defer mutex.Unlock()
				return random.IntN(limit)
			}
			log := newShardLog()
			log.SetAppendHook(func(ctx context.Context, _ uint32) (bool, error) {
				retry.Sleep(ctx, time.Duration(draw(50))*time.Millisecond)
				if draw(4) == 0 {
					return draw(2) == 0, queue.ErrOutcomeUnknown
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

			const requestCount, copyCount = 8, 4
			var answers [requestCount][copyCount][2]Location
			var group sync.WaitGroup
			for request := range requestCount {
				for copyIndex := range copyCount {
					group.Go(func() {
						claim := Claim{RequestID: newRequestID(uint64(request)), Location: Location{Partition: uint32(100 + copyIndex), Offset: uint64(request)}}
						for replay := range 2 {
							time.Sleep(time.Duration(100*request+draw(60)+500*replay) * time.Millisecond)
							answers[request][copyIndex][replay] = claimUntilAnswered(t.Context(), func() *shard { return replicas[draw(2)].Load() }, claim)
						}
					})
				}
			}
			for range 6 {
				time.Sleep(time.Duration(draw(300)) * time.Millisecond)
				if index := draw(3); index < 2 {
					cancels[index]()
					restartReplica(index)
				} else {
					_, err := log.Seal(t.Context(), log.partitionCount.Add(1)-1, nil)
					require.NoError(t, err)
				}
			}
			group.Wait()
			for request, copies := range answers {
				winner := copies[0][0]
				require.EqualValues(t, request, winner.Offset, "seed %d", seed)
				for _, replays := range copies {
					require.Equal(t, [2]Location{winner, winner}, replays, "seed %d", seed)
				}
			}
		})
	}
}

func TestTrimExpiresClaims(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := newShardLog()
		replica, _ := log.startReplica(t)
		claimFrom := func(partition uint32) uint32 {
			return claimUntilAnswered(t.Context(), func() *shard { return replica }, Claim{RequestID: newRequestID(1), Location: Location{Partition: partition}}).Partition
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
