package backup

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/backupformat"
	"github.com/zorvane/zorvane/internal/metadata/metastore/metastoretest"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

func TestDownloadJoinsPartsAndDetectsCorruption(t *testing.T) {
	ctx, client := t.Context(), metastoretest.Start(t)
	store, _ := objstoretest.NewStore(3)
	const partSize = 5000
	name, err := createWithPartSize(ctx, client.Recovery, store, t.TempDir(), partSize, false)
	require.NoError(t, err)

	var snapshot bytes.Buffer
	require.NoError(t, Download(ctx, store, name, &snapshot))
	require.Greater(t, snapshot.Len(), 2*partSize)
	require.Contains(t, snapshot.String(), name, "the record precedes the snapshot")
	backups, err := client.Recovery.ListBackups(ctx)
	require.NoError(t, err)
	require.Len(t, backups, 1)
	require.Greater(t, backups[0].EndRevision, backups[0].StartRevision)

	require.NoError(t, store.Delete(ctx, backupformat.FormatPartName(name, 0)))
	_, err = store.Put(ctx, backupformat.FormatPartName(name, 0), make([]byte, partSize))
	require.NoError(t, err)
	require.ErrorContains(t, Download(ctx, store, name, io.Discard), "is corrupt")
}

func TestSchedulerKeepsTheNewestBackups(t *testing.T) {
	ctx, client := t.Context(), metastoretest.Start(t)
	store, _ := objstoretest.NewStore(1)
	scheduler := NewService(nodetest.Start(t, "catalog", "catalog-0"), Config{BackupInterval: time.Nanosecond, BackupCount: 2}, Dependencies{Metastore: client, Store: store})
	leadership, err := client.Campaign(ctx, "catalog-0")
	require.NoError(t, err)
	requireCounts := func(recordCount, objectCount int) {
		t.Helper()
		records, err := client.Recovery.ListBackups(ctx)
		require.NoError(t, err)
		require.Len(t, records, recordCount)
		names, err := List(ctx, store)
		require.NoError(t, err)
		require.Len(t, names, objectCount)
		require.Contains(t, names, records[len(records)-1].Name)
	}
	require.NoError(t, client.Recovery.BeginBackup(ctx, recovery.Backup{Name: "abandoned", Time: time.Now()}))
	require.NoError(t, client.Recovery.SetGarbageCollectionSuspended(ctx, true))
	for range 3 {
		require.NoError(t, scheduler.maintainBackups(ctx, leadership))
	}
	requireCounts(4, 3)

	require.NoError(t, client.Recovery.SetGarbageCollectionSuspended(ctx, false))
	scheduler.BackupInterval = time.Hour
	require.NoError(t, scheduler.maintainBackups(ctx, leadership))
	requireCounts(2, 2)
}

func TestManifestFormat(t *testing.T) {
	const golden = `{"version":1,"size":70,"part_size":64,"sha256":"00ff"}`
	encoded := backupformat.Manifest{Version: backupformat.Version, Size: 70, PartSize: 64, SHA256: "00ff"}.Encode()
	require.Equal(t, golden+strings.Repeat(" ", 256-len(golden)), string(encoded))
}
