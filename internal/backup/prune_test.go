package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

func TestHistoriesBeforeTheOldestBackupArePruned(t *testing.T) {
	ctx := t.Context()
	store, backends := objstoretest.NewStore(1)
	oldest := history{storageID: "S", restoreGeneration: 1, logID: "B"}
	for _, h := range []history{{storageID: "S", logID: "A"}, oldest, {storageID: "OTHER", logID: "C"}} {
		require.NoError(t, h.confirmAt(ctx, store, store.Locations()[0]))
		_, err := store.Put(ctx, formatLogObjectName(h.logID, 1, 1), []byte{0})
		require.NoError(t, err)
	}
	require.NoError(t, pruneHistories(ctx, store, store.Locations()[0], oldest))
	require.ElementsMatch(t, []string{
		"backups/history-OTHER/00000000-logged-C", "backups/history-S/00000001-logged-B", formatLogObjectName("B", 1, 1), formatLogObjectName("C", 1, 1),
	}, backends[0].ListNames())
}

func TestSourceOfARestoreIsPrunedOnlyAfterANewerBackup(t *testing.T) {
	ctx, l := t.Context(), startTestLog(t)
	require.NoError(t, l.Metastore.Recovery.DeleteBackup(ctx, l.getOnlyBackupName()))
	for _, name := range []string{"source", "failed"} {
		require.NoError(t, l.Metastore.Recovery.BeginBackup(ctx, recovery.Backup{Name: name, Time: time.Time{}}))
	}
	restored, err := l.Metastore.Recovery.ReadLogStatus(ctx)
	require.NoError(t, err)
	restored.StoreRevision += clusterview.RestoreRevisionBump
	require.NoError(t, l.prune(ctx, l.leadership, restored, "failed", nil))
	require.Equal(t, "source", l.getOnlyBackupName())

	newer, err := Create(ctx, l.Metastore.Recovery, l.Store, t.TempDir())
	require.NoError(t, err)
	require.NoError(t, l.prune(ctx, l.leadership, restored, "", nil))
	require.Equal(t, newer, l.getOnlyBackupName())
}

// A restore takes an empty log for a lost one.
func TestPruningLeavesALogObjectAfterTheOnlyBackup(t *testing.T) {
	t.Parallel()
	ctx, l := t.Context(), startTestLog(t)
	expected := l.createManualBackup()
	status, err := l.Metastore.Recovery.ReadLogStatus(ctx)
	require.NoError(t, err)
	result, pruneErrors := newFlushResult(), make(chan error, 1)
	l.swapNextFlush(result)
	go func() { pruneErrors <- l.prune(ctx, l.leadership, status, "", nil) }()
	select {
	case <-l.flushRequests:
		require.NoError(t, l.flush(ctx))
		close(result.done)
		err = <-pruneErrors
	case err = <-pruneErrors:
	}
	require.NoError(t, err)
	require.Equal(t, expected, l.getOnlyBackupName())
	require.NotEmpty(t, l.listObjects())
}

func TestPruningKeepsTheLastLogObjectIfTheSyncFails(t *testing.T) {
	t.Parallel()
	ctx, l := t.Context(), startTestLog(t)
	expected := l.createManualBackup()
	status, err := l.Metastore.Recovery.ReadLogStatus(ctx)
	require.NoError(t, err)
	require.NoError(t, l.prune(ctx, l.leadership, status, "", nil))
	require.Equal(t, expected, l.getOnlyBackupName())
	require.Len(t, l.listObjects(), 1)
}

func TestPruningDeletesTheEarlierLogAfterASync(t *testing.T) {
	t.Parallel()
	ctx, l := t.Context(), startTestLog(t)
	oldest := l.listObjects()[0]
	l.createManualBackup()
	require.NoError(t, l.flush(ctx))
	status, err := l.Metastore.Recovery.ReadLogStatus(ctx)
	require.NoError(t, err)
	result := newFlushResult()
	l.swapNextFlush(result)
	close(result.done)
	require.NoError(t, l.prune(ctx, l.leadership, status, "", nil))
	require.NotEqual(t, oldest.Name, l.listObjects()[0].Name)
}
