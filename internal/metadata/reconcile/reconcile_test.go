package reconcile

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/metastoretest"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/queuetest"
)

// The copy has untrimmed records of several generations, and so has what follows the rollback.
func TestRewindFindsTheFirstRecordAfterTheRollback(t *testing.T) {
	ctx, random := t.Context(), rand.New(rand.NewPCG(1, 0))
	client, records := metastoretest.Connect(t, metastoretest.StartServer(t)), queuetest.New()
	leadership, err := client.Campaign(ctx, "catalog-0")
	require.NoError(t, err)
	for range 30 {
		created, err := leadership.CreatePartitions(ctx, clusterview.Partition{Kind: clusterview.PartitionShared, State: clusterview.PartitionActive})
		require.NoError(t, err)
		id := created[0].ID
		appendRecords := func(count int) queue.Position {
			for range count {
				if random.IntN(3) == 0 {
					records.SavePartition(id)() // A restart that loses nothing.
				}
				_, err := records.Append(ctx, id, "first", fmt.Append(nil, random.Uint64()))
				require.NoError(t, err)
			}
			status, err := records.Status(ctx, id)
			require.NoError(t, err)
			return status.End
		}
		expected := appendRecords(random.IntN(6))
		rollBack := records.SavePartition(id)
		end := appendRecords(1 + random.IntN(6))
		var committed queue.Position
		for committed != end {
			result, err := records.Read(ctx, queue.ReadRequest{Partition: id, From: committed})
			require.NoError(t, err)
			advance := metastore.Advance{Partition: id, OwnerEpoch: 1, Previous: clusterview.Position(committed), Next: clusterview.Position(result.Next), LogGeneration: result.LogGeneration}
			_, err = client.CommitPack(ctx, metastore.Commit{Advances: []metastore.Advance{advance}})
			require.NoError(t, err)
			committed = result.Next
		}
		rollBack()
		newEnd := appendRecords(random.IntN(12))

		require.NoError(t, RewindPartition(ctx, client.PartitionStore, records, id, clusterview.Position(committed)))
		positions, err := client.GetPositions(ctx, id)
		require.NoError(t, err)
		require.Equal(t, clusterview.Position(expected), positions[id])
		_, err = client.CommitPack(ctx, metastore.Commit{Advances: []metastore.Advance{{Partition: id, OwnerEpoch: 1, Previous: positions[id], Next: clusterview.Position(end)}}})
		require.ErrorIs(t, err, metaapi.ErrFenced, "a delayed commit of the lost history")
		view, err := client.LoadView(ctx)
		require.NoError(t, err)
		for offset := range max(end.Offset, newEnd.Offset) + 1 {
			_, isLost := view.FindLoss(0, id, offset)
			require.Equal(t, offset >= end.Offset, isLost, "offset %d", offset)
		}
	}
}
