package backup

import (
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/metastore/metastoretest"
	"github.com/zorvane/zorvane/internal/queue/queuetest"
)

func TestFinishRestoreCoversAPartitionWhoseActivationWasLost(t *testing.T) {
	config := metastoretest.StartServer(t)
	ctx, client, records := t.Context(), metastoretest.Connect(t, config), queuetest.New()
	leadership, err := client.Campaign(ctx, "catalog-0")
	require.NoError(t, err)
	created, err := leadership.CreatePartitions(ctx, metastore.Partition{Kind: metastore.PartitionShared, State: metastore.PartitionCreating})
	require.NoError(t, err)
	_, err = records.Append(ctx, created[0].ID, "first", []byte("record"))
	require.NoError(t, err)
	etcd, err := clientv3.New(clientv3.Config{Endpoints: config.Endpoints})
	require.NoError(t, err)
	defer etcd.Close()
	_, err = etcd.Put(ctx, "zorvane/config/restore", "\x01"+`{"revision": 1, "whole_log": true}`)
	require.NoError(t, err)

	_, err = FinishRestore(ctx, client, records, false)
	require.NoError(t, err)
	snapshot, err := client.FindCompleteSnapshot(ctx)
	require.NoError(t, err)
	require.EqualValues(t, metastore.NoCompleteSnapshot, snapshot, "the record may have been visible, and is not committed again yet")
}
