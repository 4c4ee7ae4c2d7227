//go:build unix

package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/metastoretest"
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
	require.NoError(t, client.SetGarbageCollectionSuspended(ctx, true))
	require.NoError(t, command.resumeCollection(ctx, client, store))
	requireSuspended(false)

	require.NoError(t, client.SetGarbageCollectionSuspended(ctx, true))
	_, err := store.Put(ctx, metastore.PackObjectPrefix+"0000000000000000-0000000000000001", []byte("events"))
	require.NoError(t, err)
	require.ErrorContains(t, command.resumeCollection(ctx, client, store), "delete 1 unreferenced packs")
	requireSuspended(true)

	command.AcceptDataLoss = true
	require.NoError(t, command.resumeCollection(ctx, client, store))
	requireSuspended(false)
}
