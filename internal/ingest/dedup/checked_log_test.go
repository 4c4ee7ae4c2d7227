package dedup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore/metastoretest"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/queuetest"
)

func TestLossOfClaimsIsRecordedBeforeTheLogIsReadToItsEnd(t *testing.T) {
	t.Parallel()
	ctx, store := t.Context(), metastoretest.Start(t)
	leadership, err := store.Campaign(ctx, "catalog-0")
	require.NoError(t, err)
	created, err := leadership.CreatePartitions(ctx, clusterview.Partition{Kind: clusterview.PartitionClaims, State: clusterview.PartitionActive})
	require.NoError(t, err)
	partition, log := created[0].ID, &CheckedLog{Client: queuetest.New(), Store: store.PartitionStore}
	hasLossAfterRead := func() bool {
		_, err := log.Read(ctx, queue.ReadRequest{Partition: partition, MaxWait: time.Millisecond})
		require.NoError(t, err)
		horizon, err := store.ReadClaimHorizon(ctx)
		require.NoError(t, err)
		return horizon.LossRevision > 0
	}
	_, err = log.Append(ctx, partition, "", []byte("claim"))
	require.NoError(t, err)
	end := queue.Position{}.Advance([]byte("claim"))
	require.NoError(t, leadership.RaiseConfirmedPosition(ctx, partition, clusterview.Position(end)))
	require.False(t, hasLossAfterRead())

	log.Client = queuetest.New()
	_, err = log.Read(ctx, queue.ReadRequest{Partition: partition, From: end})
	require.ErrorIs(t, err, queue.ErrDiverged)
	require.True(t, hasLossAfterRead())
}
