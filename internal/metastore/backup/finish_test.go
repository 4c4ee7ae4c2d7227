package backup

import (
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/metastore/metastoretest"
	"github.com/zorvane/zorvane/internal/queue/queuetest"
)

// startRestoredStore returns a metastore with an unfinished restore and one partition, and a queue with two records in it.
func startRestoredStore(t *testing.T, state metastore.PartitionState) (client *metastore.Client, records *queuetest.Queue, partition uint32) {
	config := metastoretest.StartServer(t)
	ctx := t.Context()
	client, records = metastoretest.Connect(t, config), queuetest.New()
	leadership, err := client.Campaign(ctx, "catalog-0")
	require.NoError(t, err)
	created, err := leadership.CreatePartitions(ctx, metastore.Partition{Kind: metastore.PartitionShared, State: state})
	require.NoError(t, err)
	for range 2 {
		_, err = records.Append(ctx, created[0].ID, "first", []byte("record"))
		require.NoError(t, err)
	}
	etcd, err := clientv3.New(clientv3.Config{Endpoints: config.Endpoints})
	require.NoError(t, err)
	defer etcd.Close()
	_, err = etcd.Put(ctx, "zorvane/config/restore", "\x01"+`{"revision": 1, "whole_log": true}`)
	require.NoError(t, err)
	return client, records, created[0].ID
}

func TestFinishRestoreCoversAPartitionWhoseActivationWasLost(t *testing.T) {
	client, records, _ := startRestoredStore(t, metastore.PartitionCreating)
	report, err := FinishRestore(t.Context(), client, records, false)
	require.NoError(t, err)
	require.Equal(t, Report{IsLossless: true}, report)
	snapshot, err := client.FindCompleteSnapshot(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, metastore.NoCompleteSnapshot, snapshot, "the records may have been visible, and are not committed again yet")
}

func TestQueriesDoNotWaitForADivergedPartitionAfterARestore(t *testing.T) {
	client, records, partition := startRestoredStore(t, metastore.PartitionActive)
	require.NoError(t, skipRecords(t.Context(), client, metastore.Advance{Partition: partition, Next: metastore.Position{Offset: 1, Checksum: 1}}))
	report, err := FinishRestore(t.Context(), client, records, false)
	require.NoError(t, err)
	snapshot, err := client.FindCompleteSnapshot(t.Context())
	require.NoError(t, err)
	require.NotEqualValues(t, metastore.NoCompleteSnapshot, snapshot)
	require.Equal(t, Report{DivergedPartitions: []uint32{partition}}, report)
}
