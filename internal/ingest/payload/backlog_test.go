package payload

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/queuetest"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

func TestResolverReturnsABacklogInPrefixesBeforeThePartitionStalls(t *testing.T) {
	const recordCount, getDuration = 30 * readConcurrency, 500 * time.Millisecond
	n := nodetest.Start(t, "writer", "writer-0")
	synctest.Test(t, func(t *testing.T) {
		store, backends := objstoretest.NewStore(1)
		uploader, records := NewUploader(store), queuetest.New()
		_, err := records.RaiseFloor(t.Context(), 0, 1)
		require.NoError(t, err)
		var expected, actual []string
		for index := range recordCount {
			expected = append(expected, fmt.Sprint("record ", index))
			pointer, err := uploader.Upload(t.Context(), UploadRequest{Data: []byte(expected[index]), PayloadEpoch: 1, ReadyAt: time.Now()})
			require.NoError(t, err)
			_, err = records.AppendPointer(t.Context(), 0, "", pointer.Encode(), pointer.GetReference())
			require.NoError(t, err)
		}
		backends[0].SetHook(func(ctx context.Context, _ objstoretest.Operation, _ string) error {
			retry.Sleep(ctx, getDuration)
			return ctx.Err()
		})

		resolver := NewResolver(n, records, store, &viewSource{}, time.Second, 0)
		for position := (queue.Position{}); len(actual) < recordCount; {
			startTime := time.Now()
			result, err := resolver.Read(t.Context(), queue.ReadRequest{From: position, MaxBytes: 12 << 20})
			require.NoError(t, err)
			require.LessOrEqual(t, time.Since(startTime), 2*time.Second, "simulated duration of one read")
			require.NotEmpty(t, result.Records)
			for _, record := range result.Records {
				actual = append(actual, string(record.Payload))
			}
			position = result.Next
		}
		require.Equal(t, expected, actual)
	})
}
