package dedup

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/queue"
)

// delayedReadQueue delivers the result of each read one second late.
type delayedReadQueue struct{ queue.Client }

func (q delayedReadQueue) Read(ctx context.Context, request queue.ReadRequest) (queue.ReadResult, error) {
	defer retry.Sleep(ctx, time.Second)
	return q.Client.Read(ctx, request)
}

func TestLookupFindsEveryEarlierWinnerAndLogsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := newShardLog(0)
		log.addPartition(false)
		replica := newShard(0, delayedReadQueue{log}, log, "", slog.New(slog.DiscardHandler))
		go replica.run(t.Context())
		for partition := uint32(1); partition <= 2; partition++ {
			time.Sleep(time.Minute)
			if partition > 1 {
				_, err := log.Seal(t.Context(), partition-1, nil)
				require.NoError(t, err)
			}
			winner := dedupclient.Claim{RequestID: newRequestID(uint64(partition)), Location: dedupclient.Location{Partition: 10}}
			unknown := dedupclient.Claim{RequestID: newRequestID(9), Location: dedupclient.Location{Partition: 11}}
			_, err := log.Append(t.Context(), partition, "", dedupclient.EncodeClaims([]dedupclient.Claim{winner}))
			require.NoError(t, err)

			winners, _, err := replica.lookUpClaims(t.Context(), []dedupclient.Claim{{RequestID: winner.RequestID}, unknown})
			require.NoError(t, err)
			require.Equal(t, []dedupclient.Claim{winner, unknown}, winners)
			require.Len(t, log.ListRecords(partition), 1)
		}
	})
}
