//go:build unix

package main

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/backup"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/metastoretest"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

func TestRestoreRefusesTheNewestBackupOfAnotherCluster(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	store, _ := objstoretest.NewStore(3)
	backUpNewCluster := func() (storageID, name string) {
		client := metastoretest.Start(t)
		leadership, err := client.Campaign(ctx, "catalog-0")
		require.NoError(t, err)
		storageID, err = metastore.EnsureStorageID(ctx, struct {
			metastore.RecordStore
			*metastore.Leadership
		}{client.RecordStore, leadership})
		require.NoError(t, err)
		name, err = backup.Create(ctx, client.Recovery, store, t.TempDir())
		require.NoError(t, err)
		return storageID, name
	}
	createFile := func() error {
		return new(metastoreRestoreCommand).createNewestFile(ctx, store, filepath.Join(t.TempDir(), "file"))
	}
	ownerID, ownerBackup := backUpNewCluster()
	_, err := store.Put(ctx, metaapi.OwnerPrefix+ownerID, []byte(ownerID))
	require.NoError(t, err)
	require.NoError(t, createFile())

	time.Sleep(time.Second) // The names of backups sort by the second.
	otherID, otherBackup := backUpNewCluster()
	err = createFile()
	require.ErrorIs(t, err, backup.ErrSeveralClusters)
	require.ErrorContains(t, err, "--backup "+ownerBackup+" for cluster "+ownerID+", whose marker")
	require.ErrorContains(t, err, "--backup "+otherBackup+" for cluster "+otherID+", which has the newest")
}
