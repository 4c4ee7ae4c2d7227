package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/zorvane/zorvane/internal/backup"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestClientPortNeedsTheClusterCertificate(t *testing.T) {
	c := newTestCluster(t, 1)
	c.create(func(config *Config) { config.Bootstrap = true })
	credentials, err := rpc.NewCredentials(nodetest.Secret)
	require.NoError(t, err)
	withoutCertificate := credentials.ClientTLSConfig()
	withoutCertificate.Certificates, withoutCertificate.GetClientCertificate = nil, nil
	for _, scheme := range []string{"https://", "http://"} {
		client, err := metastore.NewClient([]string{scheme + c.members[0].config.ClientListen}, withoutCertificate, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		_, err = client.ReadRevision(ctx)
		cancel()
		client.Close()
		require.ErrorIs(t, err, metaapi.ErrUnavailable)
	}
	c.waitUntil("a client with the certificate reads", func() bool {
		_, err := c.client.ReadRevision(t.Context())
		return err == nil
	})
}

func TestFullStoreDrainsAndClearsItsAlarm(t *testing.T) {
	c := newTestCluster(t, 1)
	c.members[0].config.MaxSizeBytes, c.members[0].config.HistoryRetention = 1<<20, 400*time.Millisecond
	c.create(func(config *Config) { config.Bootstrap = true })
	ctx := t.Context()
	owner, err := c.client.PutTenant(ctx, "large", tenant.Limits{})
	require.NoError(t, err)
	leadership, err := c.client.Campaign(ctx, "catalog-0")
	require.NoError(t, err)
	var records []metastore.StateRecord
	c.waitUntil("the store is full", func() bool {
		record := metastore.StateRecord{Name: fmt.Sprint(len(records)), Value: []byte(strings.Repeat("x", 60<<10))}
		if _, err := leadership.SwapRecord(ctx, record); err == nil {
			records = append(records, record)
		}
		return errors.Is(c.client.PutDocument(ctx, metastore.DashboardKind, owner.Ref(), metastore.Document{ID: "main", Definition: []byte("1")}, ""), metaapi.ErrFull)
	})

	// What frees space still works.
	for _, record := range records {
		record, err = c.client.GetRecord(ctx, record.Name)
		require.NoError(t, err)
		record.Value = []byte("1")
		_, err = leadership.SwapRecord(ctx, record)
		require.NoError(t, err)
	}
	require.NoError(t, c.client.DeleteTenant(ctx, "large"))
	c.write(1)

	server := c.members[0].member.running.Load().etcd.Server
	_, err = server.Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: uint64(server.MemberID()), Alarm: pb.AlarmType_NOSPACE})
	require.NoError(t, err)
	c.write(1)
	c.requireAllWrites()
}

func TestRestoreRaisesTheRevisionAndFencesOldProcesses(t *testing.T) {
	c := startTestCluster(t)
	ctx := t.Context()
	watcher := c.client.WatchView("")
	leadership, err := c.client.Campaign(ctx, "catalog-0")
	require.NoError(t, err)
	partitions, err := leadership.CreatePartitions(ctx, clusterview.Partition{Kind: clusterview.PartitionShared})
	require.NoError(t, err)
	lease, err := c.client.NewUploadLeases(ctx).Acquire(ctx)
	require.NoError(t, err)

	store, _ := objstoretest.NewStore(1)
	name, err := backup.Create(ctx, c.client.Recovery, store, t.TempDir())
	require.NoError(t, err)
	lostTenant, err := c.client.PutTenant(ctx, "after-backup", tenant.Limits{})
	require.NoError(t, err)
	lostPartitions, err := leadership.CreatePartitions(ctx, clusterview.Partition{})
	require.NoError(t, err)

	file, err := os.Create(filepath.Join(t.TempDir(), "backup"))
	require.NoError(t, err)
	require.NoError(t, errors.Join(backup.Download(ctx, store, name, file), file.Close()))
	c.stop(0, 1, 2)
	for index := range c.members {
		c.emptyDisk(index)
	}
	c.create(func(config *Config) { config.Restore = file.Name() })
	c.requireAllWrites()

	waitContext, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	view, err := watcher.WaitUntil(waitContext, func(view *clusterview.View) bool { return view.IsGarbageCollectionSuspended })
	require.NoError(t, err)
	require.Greater(t, view.Revision, int64(clusterview.RestoreRevisionBump))
	require.False(t, view.IsTenantDeleted(lostTenant.Ref()), "the queue may have its events")
	require.NoError(t, c.client.Recovery.FinishRestore(ctx, false, recovery.RestoreEnds{}))
	view, err = watcher.Refresh(ctx)
	require.NoError(t, err)
	require.True(t, view.IsTenantRecoverable(lostTenant.Ref()), "a gateway that was cut off may still accept its events")
	require.False(t, view.IsTenantDeleted(lostTenant.Ref()))
	require.Greater(t, view.NextPartitionID, lostPartitions[0].ID)
	snapshot, err := c.client.ReadSnapshot(ctx)
	require.NoError(t, err)
	require.Greater(t, snapshot, int64(clusterview.RestoreRevisionBump))

	_, err = leadership.CreatePartitions(ctx, clusterview.Partition{})
	require.ErrorIs(t, err, metaapi.ErrFenced)
	_, err = c.client.CommitPack(ctx, metastore.Commit{
		Lease:    lease,
		Pack:     &packmeta.Pack{Object: lease.NewObjectName(), Size: 1, Segments: []packmeta.Segment{{Size: 1}}},
		Advances: []metastore.Advance{{Partition: partitions[0].ID, OwnerEpoch: 1, Next: clusterview.Position{Offset: 1}}},
	})
	require.ErrorIs(t, err, metaapi.ErrLeaseExpired)

	// A restored log starts at a snapshot, so an emptied member receives the database, not the log.
	c.stop(2)
	c.emptyDisk(2)
	c.start(2)
	c.requireAllWrites()
}

func TestRunningWatcherHaltsARolledBackStore(t *testing.T) {
	c := startTestCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	var rollBacks []func()
	for index := range c.members {
		rollBacks = append(rollBacks, c.saveDisk(index))
	}
	watcher := c.client.WatchView("")
	c.write(50)
	view, err := watcher.Refresh(ctx)
	require.NoError(t, err)
	require.NoError(t, view.CheckNotHalted())

	c.stop(0, 1, 2)
	for _, rollBack := range rollBacks {
		rollBack()
	}
	c.start(0, 1, 2)
	view, err = watcher.WaitUntil(ctx, func(view *clusterview.View) bool { return view.CheckNotHalted() != nil })
	require.NoError(t, err)
	require.ErrorContains(t, view.CheckNotHalted(), "a node has seen revision")
	require.True(t, view.IsGarbageCollectionSuspended)
}
