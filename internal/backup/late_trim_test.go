package backup

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/queuetest"
)

func TestRestoreWithoutTheLogFindsATrimThatTheLostStoreAllowed(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	client, records, partition := startRestoredStore(t, clusterview.PartitionActive)
	require.NoError(t, client.Recovery.AcceptRestoreLoss(ctx, false, nil, nil)) // The restore then lacks the whole log.
	status, err := records.Status(ctx, partition)
	require.NoError(t, err)
	finisher := newTestFinisher(client, records)
	finisher.Sleep = func(_ context.Context, duration time.Duration) bool {
		require.GreaterOrEqual(t, duration, recovery.TrimTimeout)
		markers, err := listMarkers(ctx, finisher.Store, "", nil)
		require.NoError(t, err)
		require.NotEmpty(t, markers, "the lost store must allow no further trim")
		require.NoError(t, records.Trim(ctx, partition, status.End))
		return true
	}
	_, err = finisher.FinishRestore(ctx, false)
	require.ErrorIs(t, err, ErrIncompleteRestore)
	require.ErrorContains(t, err, lostCommitsProblem)
}

func TestGuardedOperationEndsWithinTheTrimTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		guarded := GuardQueue(queuetest.New(), func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		})
		require.ErrorIs(t, guarded.Trim(t.Context(), 1, queue.Position{}), context.DeadlineExceeded)
		require.Equal(t, recovery.TrimTimeout, time.Since(start))
	})
}
