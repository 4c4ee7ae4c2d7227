package backup

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/metastore/metastoretest"
	"github.com/zorvane/zorvane/internal/queue/queuetest"
)

func TestWriterCannotTrimPastTheRestoredPosition(t *testing.T) {
	ctx, client, records := t.Context(), metastoretest.Start(t), queuetest.New()
	leadership, err := client.Campaign(ctx, "catalog-0")
	require.NoError(t, err)
	created, err := leadership.CreatePartitions(ctx, metastore.Partition{Kind: metastore.PartitionShared, State: metastore.PartitionActive})
	require.NoError(t, err)
	partition := created[0].ID
	_, err = records.Append(ctx, partition, "first", []byte("record"))
	require.NoError(t, err)
	status, err := records.Status(ctx, partition)
	require.NoError(t, err)
	guarded := GuardWriterQueue(records, func(context.Context) error { return nil }, client)

	require.ErrorIs(t, guarded.Trim(ctx, partition, status.End), metastore.ErrConflict)
	status, err = records.Status(ctx, partition)
	require.NoError(t, err)
	require.Zero(t, status.Trimmed.Offset)

	require.NoError(t, skipRecords(ctx, client, metastore.Advance{Partition: partition, Next: metastore.Position(status.End)}))
	require.NoError(t, guarded.Trim(ctx, partition, status.End))
	status, err = records.Status(ctx, partition)
	require.NoError(t, err)
	require.Equal(t, status.End, status.Trimmed)
}
