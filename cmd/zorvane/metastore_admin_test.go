//go:build unix

package main

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/backup"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/metastoretest"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

func TestResumeGCRequiresFlagWhileOrphansExist(t *testing.T) {
	ctx, client := t.Context(), metastoretest.Start(t)
	store, _ := objstoretest.NewStore(3)
	requireSuspended := func(expected bool) {
		t.Helper()
		view, err := client.LoadView(ctx)
		require.NoError(t, err)
		require.Equal(t, expected, view.IsGarbageCollectionSuspended)
	}
	var command metastoreResumeGCCommand
	require.NoError(t, client.Recovery.SetGarbageCollectionSuspended(ctx, true))
	require.NoError(t, command.resumeCollection(ctx, client, store))
	requireSuspended(false)

	require.NoError(t, client.Recovery.SetGarbageCollectionSuspended(ctx, true))
	_, err := store.Put(ctx, packmeta.PackObjectPrefix+"0000000000000000-0000000000000001", []byte("events"))
	require.NoError(t, err)
	require.ErrorContains(t, command.resumeCollection(ctx, client, store), "delete 1 unreferenced packs")
	requireSuspended(true)

	command.AcceptDataLoss = true
	require.NoError(t, command.resumeCollection(ctx, client, store))
	requireSuspended(false)
}

// startController returns a metastore whose controller writes the change log.
func startController(t *testing.T) (*metastore.Client, metastore.Config) {
	ctx, config := t.Context(), metastoretest.StartServer(t)
	client, controller := metastoretest.Connect(t, config), nodetest.Start(t, "catalog", "catalog-0")
	t.Cleanup(client.Register(controller).Close)
	leadership, err := client.Campaign(ctx, controller.Name)
	require.NoError(t, err)
	store, _ := objstoretest.NewStore(3)
	service := backup.NewService(controller, backup.Config{BackupInterval: time.Hour}, backup.Dependencies{Metastore: client, Views: client.WatchView(""), Store: store})
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() { _ = service.Run(ctx, leadership) })
	require.Eventually(t, func() bool { return service.Sync(ctx) == nil }, time.Minute, time.Millisecond)
	return client, config
}

func TestSuspensionIsInTheChangeLogWhenItsCommandReturns(t *testing.T) {
	t.Parallel()
	client, config := startController(t)
	views := client.WatchView("")
	_, err := views.Refresh(t.Context())
	require.NoError(t, err)
	var command metastoreSuspendGCCommand
	command.Secret, command.Config = nodetest.Secret, config
	require.NoError(t, command.Run(t.Context()))
	view, err := views.WaitUntil(t.Context(), func(view *clusterview.View) bool { return view.IsGarbageCollectionSuspended })
	require.NoError(t, err)
	isBackedUp, err := client.Recovery.IsRevisionBackedUp(t.Context(), view.Revision)
	require.NoError(t, err)
	require.True(t, isBackedUp)
}

func TestAcknowledgementIsInTheChangeLogWhenItsCommandReturns(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	client, config := startController(t)
	require.NoError(t, client.RecordLoss(ctx, clusterview.Loss{Partition: 1}))

	var command metastoreAcknowledgeLossesCommand
	command.Secret, command.Config = nodetest.Secret, config
	require.NoError(t, command.Run(ctx))
	revision, err := client.GetLossRevision(ctx)
	require.NoError(t, err)
	isBackedUp, err := client.Recovery.IsRevisionBackedUp(ctx, revision)
	require.NoError(t, err)
	require.True(t, isBackedUp)
}

func TestSuspendGCFailsWhileTheChangeLogIsSuspended(t *testing.T) {
	t.Parallel()
	ctx, config := t.Context(), metastoretest.StartServer(t)
	client := metastoretest.Connect(t, config)
	require.NoError(t, client.Recovery.HaltOnLogEvidence(ctx, recovery.LogStatus{}, "the change log is ahead of the store"))

	var command metastoreSuspendGCCommand
	command.Secret, command.Config = nodetest.Secret, config
	require.ErrorIs(t, command.Run(ctx), metaapi.ErrRolledBack)
}

func TestWaitForChangeLogEndsOnceNoCatalogIsLive(t *testing.T) {
	t.Parallel()
	ctx, config := t.Context(), metastoretest.StartServer(t)
	client, controller := metastoretest.Connect(t, config), nodetest.Start(t, "catalog", "catalog-0")
	registration := client.Register(controller)
	leadership, err := client.Campaign(ctx, controller.Name)
	require.NoError(t, err)
	require.NoError(t, leadership.SwapLogState(ctx, recovery.LogStatus{}, recovery.LogState{ID: "log"}))
	rpc.Procedure[struct{}, struct{}]("catalog/SyncChangeLog").Handle(controller.Mux, func(context.Context, *struct{}) (*struct{}, error) {
		leadership.Resign()
		registration.Close()
		return nil, metaapi.ErrNotController
	})

	var command metastoreSuspendGCCommand
	command.Secret, command.Config = nodetest.Secret, config
	require.NoError(t, command.Run(ctx))
	require.Error(t, leadership.Context().Err(), "the command did not call the controller")
}
