package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

func (f *salvageFixture) uploadTombstone(object string, entryRevision int64) string {
	_, err := f.Store.Put(f.t.Context(), packmeta.Tombstone{Revision: entryRevision, Object: object}.FormatName(f.storageID), nil)
	require.NoError(f.t, err)
	return object
}

func TestNoCommitIsRepeatedIfTheLogLacksADeletionWhoseObjectIsCollected(t *testing.T) {
	f := newSalvageFixture(t)
	f.startRestore(true)
	f.uploadCommit(10, 15)
	require.NoError(t, f.Store.Delete(t.Context(), f.uploadTombstone(f.uploadDeletion("collected", f.revision), f.revision+1)))
	report, err := f.FinishRestore(t.Context(), true)
	require.NoError(t, err)
	require.Empty(t, f.listEntryObjects())
	require.True(t, report.HasUnloggedDeletion)
}

func TestLosslessRestoreReportsADeletionWhoseObjectIsCollected(t *testing.T) {
	f := newSalvageFixture(t)
	f.fillQueue()
	f.startRestore(true)
	f.uploadTombstone(packmeta.NewObjectName(int64(1)), f.revision+1)
	report, err := f.FinishRestore(t.Context(), false)
	require.NoError(t, err)
	require.True(t, report.HasUnloggedDeletion)
}

func TestRepeatedDeletionCoversTheCommitsBetweenItsIntentAndItsEntry(t *testing.T) {
	for name, intentOffset := range map[string]int64{"the log ends before the intent": 1, "the log ends after the intent": -1} {
		t.Run(name, func(t *testing.T) {
			f := newSalvageFixture(t)
			f.startRestore(true)
			expected := []string{
				f.uploadCommit(10, 15, withRevision(f.revision+4)),
				f.uploadTombstone(f.uploadDeletion("slow", f.revision+intentOffset), f.revision+5),
				f.uploadCommit(15, 20, withRevision(f.revision+5)),
			}
			_, err := f.FinishRestore(t.Context(), true)
			require.NoError(t, err)
			require.Equal(t, expected, f.listObjectsByRevision())
		})
	}
}

func TestTombstoneOfALoggedDeletionOrAnotherClusterPreventsNoCommit(t *testing.T) {
	f := newSalvageFixture(t)
	f.startRestore(true)
	expected := []string{f.uploadCommit(10, 15)}
	f.uploadTombstone(f.uploadDeletion("logged", f.revision-1), f.revision)
	f.storageID = "other"
	f.uploadTombstone(packmeta.NewObjectName(int64(1)), f.revision+1)
	report, err := f.FinishRestore(t.Context(), true)
	require.NoError(t, err)
	require.Equal(t, expected, f.listEntryObjects())
	require.False(t, report.HasUnloggedDeletion)
}

func TestTombstonesBeforeTheOldestBackupArePruned(t *testing.T) {
	t.Parallel()
	ctx, l := t.Context(), startTestLog(t)
	backups, err := l.Metastore.Recovery.ListBackups(ctx)
	require.NoError(t, err)
	storageID, err := l.Metastore.ReadStorageID(ctx)
	require.NoError(t, err)
	var names []string
	for _, revision := range []int64{backups[0].StartRevision - 1, backups[0].StartRevision + 1} {
		names = append(names, packmeta.Tombstone{Revision: revision, Object: packmeta.NewObjectName(int64(1))}.FormatName(storageID))
		_, err := l.Store.Put(ctx, names[len(names)-1], nil)
		require.NoError(t, err)
	}
	status, err := l.Metastore.Recovery.ReadLogStatus(ctx)
	require.NoError(t, err)
	require.NoError(t, l.prune(ctx, l.leadership, status, "", nil))
	remaining, err := listObjectNames(ctx, l.Store, packmeta.FormatTombstonePrefix(storageID))
	require.NoError(t, err)
	require.Equal(t, names[1:], remaining)
}
