package partitions

import (
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/metastoretest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/queuetest"
)

func TestClaimsExpireAfterARollbackOfTheQueue(t *testing.T) {
	ctx, client, records := t.Context(), metastoretest.Start(t), queuetest.New()
	leadership, err := client.Campaign(ctx, "catalog-0")
	require.NoError(t, err)
	claims := clusterview.Partition{Kind: clusterview.PartitionClaims, State: clusterview.PartitionActive}
	created, err := leadership.CreatePartitions(ctx, clusterview.Partition{Kind: clusterview.PartitionShared, State: clusterview.PartitionDraining}, claims, claims)
	require.NoError(t, err)
	payload := []byte("record")
	for _, partition := range created {
		for range 2 {
			_, err = records.Append(ctx, partition.ID, "", payload)
			require.NoError(t, err)
		}
	}
	data, rolledBack, intact := created[0], created[1].ID, created[2].ID
	end, lost := queue.Position{}.Advance(payload).Advance(payload), queue.Position{}.Advance([]byte("lost"))
	view, err := client.LoadView(ctx)
	require.NoError(t, err)
	c := &controller{Dependencies: Dependencies{Partitions: client.PartitionStore, Records: client.RecordStore, Queue: records, Logger: slog.New(slog.DiscardHandler)}}
	c.DropDuplicatePointers = func(context.Context) error { return nil }
	c.ListDeferredClaims = func(context.Context) ([]packmeta.QuarantinedRecord, error) { return nil, nil }
	state := expiryState{Pending: &expiry{ClaimEnds: endPositions{rolledBack: lost, intact: end}, DataEnds: endPositions{data.ID: end}}}

	require.NoError(t, c.trimExpiredClaims(ctx, view, &state))
	require.NotNil(t, state.Pending, "a draining partition that can be committed is waited for")

	_, err = client.CommitPack(ctx, metastore.Commit{Advances: []metastore.Advance{{Partition: data.ID, OwnerEpoch: data.OwnerEpoch, Next: clusterview.Position(lost), LogGeneration: 1}}})
	require.NoError(t, err)
	require.NoError(t, c.alignWithCommit(ctx, data, queue.Status{End: end}, clusterview.Position(lost)))
	_, err = client.CommitPack(ctx, metastore.Commit{Advances: []metastore.Advance{{Partition: data.ID, OwnerEpoch: data.OwnerEpoch + 1, Next: clusterview.Position(end)}}})
	require.NoError(t, err)
	require.NoError(t, c.trimExpiredClaims(ctx, view, &state))
	require.Nil(t, state.Pending)
	for partition, expected := range map[uint32]queue.Position{rolledBack: {}, intact: end} {
		status, err := records.Status(ctx, partition)
		require.NoError(t, err)
		require.Equal(t, expected, status.Trimmed)
	}
}
