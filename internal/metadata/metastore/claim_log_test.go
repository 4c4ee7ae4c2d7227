package metastore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
)

func TestConfirmedPositionOnlyGrowsUntilThePartitionIsAbandoned(t *testing.T) {
	ctx, client := startTestClient(t)
	leadership, err := client.Campaign(ctx, "catalog-0")
	require.NoError(t, err)
	created, err := leadership.CreatePartitions(ctx, clusterview.Partition{Kind: clusterview.PartitionClaims, ClaimShard: 3}, clusterview.Partition{Kind: clusterview.PartitionClaims, ClaimShard: 3})
	require.NoError(t, err)
	first, second := created[0], created[1]
	confirmPosition := func(fence uint32, partition clusterview.Partition, position clusterview.Position) error {
		return client.ConfirmClaims(ctx, []ClaimLogPrefix{{Shard: 3, Fence: fence, Ends: map[uint32]clusterview.Position{partition.ID: position}}, {Shard: 4}})
	}
	requireConfirmed := func(partition clusterview.Partition, expected clusterview.Position) {
		t.Helper()
		position, err := leadership.GetConfirmedPosition(ctx, partition.ID)
		require.NoError(t, err)
		require.Equal(t, expected, position)
	}

	requireConfirmed(first, clusterview.Position{})
	for _, offset := range []uint64{9, 10, 2} {
		require.NoError(t, confirmPosition(0, first, clusterview.Position{Offset: offset, Checksum: ^offset}))
	}
	highest := clusterview.Position{Offset: 10, Checksum: ^uint64(10)}
	requireConfirmed(first, highest)

	require.NoError(t, leadership.AbandonClaims(ctx, first))
	require.ErrorIs(t, confirmPosition(0, first, clusterview.Position{Offset: 11}), metaapi.ErrFenced)
	requireConfirmed(first, highest)
	require.NoError(t, leadership.RaiseConfirmedPosition(ctx, second.ID, clusterview.Position{Offset: 1}))
	requireConfirmed(second, clusterview.Position{Offset: 1})
	require.NoError(t, leadership.DeletePartition(ctx, first))
	require.NoError(t, confirmPosition(first.ID, first, clusterview.Position{Offset: 11}))
	_, err = leadership.GetConfirmedPosition(ctx, first.ID)
	require.ErrorContains(t, err, "no confirmed position")

	require.NoError(t, leadership.AbandonClaims(ctx, second))
	require.NoError(t, leadership.AbandonClaims(ctx, first))
	require.ErrorIs(t, confirmPosition(first.ID, second, clusterview.Position{Offset: 2}), metaapi.ErrFenced)
	view, err := client.LoadView(ctx)
	require.NoError(t, err)
	require.Equal(t, map[int]uint32{3: second.ID}, view.ClaimFences)
}

func BenchmarkConfirmClaims(b *testing.B) {
	client := connectTestClient(b, startTestServer(b))
	leadership, err := client.Campaign(b.Context(), "catalog-0")
	require.NoError(b, err)
	created, err := leadership.CreatePartitions(b.Context(), make([]clusterview.Partition, 8)...)
	require.NoError(b, err)
	for offset := uint64(1); b.Loop(); offset++ {
		var prefixes []ClaimLogPrefix
		for shard, partition := range created {
			prefixes = append(prefixes, ClaimLogPrefix{Shard: shard, Ends: map[uint32]clusterview.Position{partition.ID: {Offset: offset}}})
		}
		require.NoError(b, client.ConfirmClaims(b.Context(), prefixes))
	}
}
