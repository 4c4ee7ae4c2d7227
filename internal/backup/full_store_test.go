package backup

import (
	"context"
	"io"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/backupformat"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

func TestFullStoreGivesUpOnlyTheBackupsThatKeepItFull(t *testing.T) {
	records := []metastore.GarbageRecord{
		{Revision: 15, Objects: []packmeta.ReplacedObject{{Object: "small", AddedRevision: 5, Size: 10}}},
		{Revision: 35, Objects: []packmeta.ReplacedObject{{Object: "backlog", AddedRevision: 18, Size: 1000}}},
	}
	newBackup := func(name string, revision int64, isScheduled bool) recovery.Backup {
		return recovery.Backup{Name: name, IsComplete: true, IsScheduled: isScheduled, StartRevision: revision, EndRevision: revision + 1}
	}
	old, first, second, fresh := newBackup("old", 10, true), newBackup("first", 20, true), newBackup("second", 30, true), newBackup("fresh", 40, true)
	selectNames := func(backups ...recovery.Backup) []string {
		return slices.Sorted(maps.Keys(selectSpaceHolders(records, backups)))
	}
	require.Equal(t, []string{"first", "second"}, selectNames(old, first, second, fresh))
	require.Empty(t, selectNames(old, fresh), "the backlog is about to be deleted")
	require.Equal(t, []string{"old"}, selectNames(old, first, newBackup("manual", 25, false)), "pruning first would free nothing")

	records[0].Objects = append(records[0].Objects, packmeta.ReplacedObject{Object: "deleted", AddedRevision: 13, Size: 1000})
	records = records[:1]
	require.Equal(t, []string{"old"}, selectNames(old, fresh), "a record that a backup keeps also lists objects that are long deleted")
}

// refuseUploads makes the bucket act like one at its quota, until the result is called.
func (l testLog) refuseUploads() (accept func()) {
	for _, backend := range l.backends {
		backend.SetHook(func(ctx context.Context, operation objstoretest.Operation, name string) error {
			if operation == objstoretest.Put {
				return refuseRequest(ctx, operation, name)
			}
			return nil
		})
	}
	return func() {
		for _, backend := range l.backends {
			backend.SetHook(nil)
		}
	}
}

func TestFullStoreKeepsTheLastReadableBackup(t *testing.T) {
	t.Parallel()
	ctx, l := t.Context(), startTestLog(t)
	l.BackupCount = 3
	older, newest := l.getOnlyBackupName(), l.createManualBackup()
	require.NoError(t, l.Store.Delete(ctx, backupformat.FormatPartName(newest, 0)))
	pruneOlder := func() error {
		log, err := l.Metastore.Recovery.ReadLogStatus(ctx)
		require.NoError(t, err)
		backups, err := l.Metastore.Recovery.ListBackups(ctx)
		require.NoError(t, err)
		return l.takeAndPrune(ctx, l.leadership, log, backups, map[string]bool{older: true})
	}
	accept := l.refuseUploads()
	require.Error(t, pruneOlder())
	require.NoError(t, Download(ctx, l.Store, older, io.Discard))

	accept()
	require.NoError(t, pruneOlder())
	require.Error(t, Download(ctx, l.Store, older, io.Discard))
}

func TestLoggedRevisionIsSyncedWithoutAnUploadUnlessTheStoreIsReplaced(t *testing.T) {
	t.Parallel()
	ctx, l := t.Context(), startTestLog(t)
	logged := l.putTenant("logged")
	require.NoError(t, l.flush(ctx))
	unlogged, accept := l.putTenant("unlogged"), l.refuseUploads()
	require.Error(t, l.flush(ctx))
	revision, err := l.SyncAvailable(ctx)
	require.NoError(t, err)
	require.GreaterOrEqual(t, revision, logged)
	require.Less(t, revision, unlogged)

	accept()
	require.NoError(t, history{storageID: l.storageID, restoreGeneration: 1, logID: "NEXT"}.fenceEarlierHistories(ctx, l.Store))
	_, err = l.SyncAvailable(ctx)
	require.ErrorIs(t, err, metaapi.ErrRolledBack)
}
