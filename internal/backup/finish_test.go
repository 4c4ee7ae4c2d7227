package backup

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/controller/partitions"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/metastoretest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/queuetest"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

// startRestoredStore returns a metastore with an unfinished restore and one partition, and a queue with two records in it.
func startRestoredStore(t *testing.T, state clusterview.PartitionState, members ...string) (client *metastore.Client, records *queuetest.Queue, partition uint32) {
	return startStoreWithRestoreState(t, `{"revision": 1, "whole_log": true}`, state, members...)
}

// startStoreWithRestoreState is startRestoredStore with the JSON of a [clusterview.Restore].
func startStoreWithRestoreState(t *testing.T, restoreJSON string, state clusterview.PartitionState, members ...string) (client *metastore.Client, records *queuetest.Queue, partition uint32) {
	config := metastoretest.StartServer(t)
	ctx := t.Context()
	client, records = metastoretest.Connect(t, config), queuetest.New()
	leadership, err := client.Campaign(ctx, "catalog-0")
	require.NoError(t, err)
	definition := clusterview.Partition{Kind: clusterview.PartitionShared, State: state}
	copy(definition.Members[:], members)
	created, err := leadership.CreatePartitions(ctx, definition)
	require.NoError(t, err)
	for range 2 {
		_, err = records.Append(ctx, created[0].ID, "first", []byte("record"))
		require.NoError(t, err)
	}
	etcd, err := clientv3.New(clientv3.Config{Endpoints: config.Endpoints})
	require.NoError(t, err)
	defer etcd.Close()
	_, err = etcd.Put(ctx, "zorvane/config/restore", "\x01"+restoreJSON)
	require.NoError(t, err)
	_, err = etcd.Put(ctx, "zorvane/change-log", "\x01{}")
	require.NoError(t, err)
	return client, records, created[0].ID
}

// newTestFinisher returns a finisher with an empty bucket.
func newTestFinisher(client *metastore.Client, records queue.Client) Finisher {
	store, _ := objstoretest.NewStore(3)
	return Finisher{Metastore: client, Queue: records, Store: store, ReadLastEnds: partitions.ReadLastEnds, Sleep: func(context.Context, time.Duration) bool { return true }}
}

func TestFinishRestoreCoversAPartitionWhoseActivationWasLost(t *testing.T) {
	client, records, _ := startRestoredStore(t, clusterview.PartitionCreating)
	report, err := newTestFinisher(client, records).FinishRestore(t.Context(), false)
	require.NoError(t, err)
	require.Equal(t, Report{IsLossless: true}, report)
	snapshot, _, err := client.FindCompleteSnapshot(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, packmeta.NoCompleteSnapshot, snapshot, "the records may have been visible, and are not committed again yet")
}

func TestDivergedPartitionNeedsConsentAndIsThenCommittedFromItsNewRecords(t *testing.T) {
	ctx := t.Context()
	client, records, partition := startRestoredStore(t, clusterview.PartitionActive)
	advance := metastore.Advance{Partition: partition, OwnerEpoch: 1, Next: clusterview.Position{Offset: 1, Checksum: 1}, LogGeneration: 7}
	_, err := client.CommitPack(ctx, metastore.Commit{Advances: []metastore.Advance{advance}})
	require.NoError(t, err)
	finisher := newTestFinisher(client, records)
	_, err = finisher.FinishRestore(ctx, false)
	require.ErrorIs(t, err, ErrIncompleteRestore)
	status, err := records.Status(ctx, partition)
	require.NoError(t, err)
	require.False(t, status.Sealed)

	report, err := finisher.FinishRestore(ctx, true)
	require.NoError(t, err)
	require.False(t, report.IsLossless)
	snapshot, _, err := client.FindCompleteSnapshotStale(ctx)
	require.NoError(t, err)
	require.EqualValues(t, packmeta.NoCompleteSnapshot, snapshot)
	_, err = client.CommitPack(ctx, metastore.Commit{Advances: []metastore.Advance{{Partition: partition, OwnerEpoch: 2, Next: clusterview.Position(status.End)}}})
	require.NoError(t, err)
	snapshot, _, err = client.FindCompleteSnapshot(ctx)
	require.NoError(t, err)
	require.NotEqualValues(t, packmeta.NoCompleteSnapshot, snapshot)
}

func TestUnfinishedRestoreBlocksTrimsWhenBackupsAreDisabled(t *testing.T) {
	client, _, _ := startRestoredStore(t, clusterview.PartitionActive)
	store, _ := objstoretest.NewStore(1)
	service := NewService(nodetest.Start(t, "catalog", "catalog-0"), Config{}, Dependencies{Metastore: client, Store: store})
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() { service.writeLog(t.Context(), &logWriter{Service: service}) })
	var err error
	require.Eventually(t, func() bool {
		err = service.Sync(t.Context())
		return !errors.Is(err, metaapi.ErrNotController)
	}, time.Minute, time.Millisecond)
	require.ErrorIs(t, err, metaapi.ErrRestoreUnfinished)
}
