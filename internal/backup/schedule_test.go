package backup

import (
	"context"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

// refuseRequest fails with an error that the store does not retry.
func refuseRequest(context.Context, objstoretest.Operation, string) error {
	return objstore.ErrInvalidRange
}

func (l testLog) getOnlyBackupName() string {
	backups, err := l.Metastore.Recovery.ListBackups(l.t.Context())
	require.NoError(l.t, err)
	require.Len(l.t, backups, 1)
	return backups[0].Name
}

// findBackend returns a backend that has an object whose name contains text.
func (l testLog) findBackend(text string) *objstoretest.Backend {
	for _, backend := range l.backends {
		if slices.ContainsFunc(backend.ListNames(), func(name string) bool { return strings.Contains(name, text) }) {
			return backend
		}
	}
	return nil
}

func TestLostCopiesCauseOneNewBackup(t *testing.T) {
	for name, loseCopies := range map[string]func(l testLog){
		"empty location":       func(l testLog) { l.findBackend(l.getOnlyBackupName()).Clear() },
		"unreachable location": func(l testLog) { l.findBackend(l.getOnlyBackupName()).SetHook(refuseRequest) },
		"one log object": func(l testLog) {
			objects := l.listObjects()
			newest := objects[len(objects)-1]
			require.NoError(l.t, l.Store.Delete(l.t.Context(), newest.Name, newest.Locations[0]))
		},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, l := t.Context(), startTestLog(t)
			first := l.getOnlyBackupName()
			require.NoError(t, l.maintainBackups(ctx, l.leadership))
			require.Equal(t, first, l.getOnlyBackupName())

			loseCopies(l)
			_ = l.maintainBackups(ctx, l.leadership) // It reports an unreachable location.
			second := l.getOnlyBackupName()
			require.NotEqual(t, first, second)
			require.NoError(t, l.flush(ctx))
			_ = l.maintainBackups(ctx, l.leadership)
			require.Equal(t, second, l.getOnlyBackupName())

			l.findBackend(second).Clear()
			require.NoError(t, Download(ctx, l.Store, second, io.Discard))
		})
	}
}

func TestDeadLocationIsPrunedWhenItReturns(t *testing.T) {
	ctx, l := t.Context(), startTestLog(t)
	first, oldestLogObject := l.getOnlyBackupName(), l.listObjects()[0].Name
	require.NoError(t, l.flush(ctx))
	unreachable := l.findBackend(first)
	unreachable.SetHook(refuseRequest)
	l.BackupInterval = time.Nanosecond
	require.ErrorContains(t, l.maintainBackups(ctx, l.leadership), "prune backups")
	require.NotEqual(t, first, l.getOnlyBackupName(), "a record keeps garbage collection from deleting the objects that its backup names")
	for _, backend := range l.backends {
		if names := strings.Join(backend.ListNames(), " "); backend != unreachable {
			require.NotContains(t, names, first)
			require.NotContains(t, names, oldestLogObject)
		}
	}

	unreachable.SetHook(nil)
	require.NoError(t, l.maintainBackups(ctx, l.leadership))
	require.Nil(t, l.findBackend(first))
	require.Nil(t, l.findBackend(oldestLogObject))
	records, err := l.Metastore.ListRecords(ctx, prunedRecordPrefix)
	require.NoError(t, err)
	require.Empty(t, records)
}

func TestFailedBackupKeepsNoSpace(t *testing.T) {
	ctx, l := t.Context(), startTestLog(t)
	first := l.getOnlyBackupName()
	for _, backend := range l.backends {
		backend.SetHook(func(ctx context.Context, operation objstoretest.Operation, name string) error {
			if operation == objstoretest.Put && strings.HasSuffix(name, manifestSuffix) {
				return refuseRequest(ctx, operation, name)
			}
			return nil
		})
	}
	l.BackupInterval = time.Nanosecond
	require.ErrorContains(t, l.maintainBackups(ctx, l.leadership), "upload backup")
	require.Equal(t, first, l.getOnlyBackupName())
	for _, backend := range l.backends {
		for _, name := range backend.ListNames() {
			require.Regexp(t, first+"|/log-|/history-", name)
		}
	}
}
