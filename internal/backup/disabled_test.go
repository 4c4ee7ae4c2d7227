package backup

import (
	"context"
	"io"
	"math/bits"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

func (l testLog) createManualBackup() string {
	name, err := Create(l.t.Context(), l.Metastore.Recovery, l.Store, l.t.TempDir())
	require.NoError(l.t, err)
	return name
}

func TestBackupOfAStoppedLogIsNotItsBase(t *testing.T) {
	ctx, l := t.Context(), startTestLog(t)
	l.BackupInterval = 0
	require.NoError(t, l.flush(ctx))
	stopped, err := l.Metastore.Recovery.ReadLogStatus(ctx)
	require.NoError(t, err)
	manual := l.createManualBackup() // It runs between the read and the swap of the flush that resumes the log.
	l.BackupInterval = time.Hour
	resumed, err := l.extendLog(ctx, stopped)
	require.NoError(t, err)
	require.NoError(t, l.leadership.SwapLogState(ctx, stopped, resumed))

	require.ErrorIs(t, l.flush(ctx), errNoBaseBackup)
	require.NoError(t, l.maintainBackups(ctx, l.leadership))
	require.NoError(t, l.flush(ctx))
	require.NotEqual(t, manual, l.getOnlyBackupName())
}

// The backups of an earlier release have the same records as manual ones.
func TestDisablingBackupsKeepsEveryRestorableManualOne(t *testing.T) {
	ctx, l := t.Context(), startTestLog(t)
	expected := []string{l.createManualBackup(), l.createManualBackup(), l.createManualBackup()}
	require.NoError(t, l.flush(ctx))
	for _, name := range []string{expected[2], "failed"} { // The source of a restore has an incomplete record too.
		require.NoError(t, l.Metastore.Recovery.BeginBackup(ctx, recovery.Backup{Name: name}))
	}
	l.BackupInterval = 0
	require.NoError(t, l.flush(ctx))
	require.NoError(t, l.maintainBackups(ctx, l.leadership))

	backups, err := l.Metastore.Recovery.ListBackups(ctx)
	require.NoError(t, err)
	require.Len(t, backups, len(expected))
	for index, name := range expected {
		require.True(t, backups[index].IsComplete)
		require.NoError(t, Download(ctx, l.Store, name, io.Discard))
	}
}

// A restore's marker can lack one location. So any two locations must suffice, and a single one must not.
func TestStoppedLogNeedsNoQuorumButObeysAMarker(t *testing.T) {
	t.Parallel()
	for _, endpointCount := range []int{3, 4, 5} {
		ctx, l := t.Context(), startTestLogWithEndpoints(t, endpointCount)
		setAnsweringEndpoints := func(mask uint) {
			for index, backend := range l.backends {
				backend.SetHook(nil)
				if mask>>index&1 == 0 {
					backend.SetHook(refuseRequest)
				}
			}
		}
		l.BackupInterval = 0
		setAnsweringEndpoints(0b11)
		l.expected = recovery.LogState{} // A new term begins.
		require.NoError(t, l.flush(ctx))
		for mask := range uint(1) << endpointCount {
			setAnsweringEndpoints(mask)
			err := l.flush(ctx)
			require.Equal(t, bits.OnesCount(mask) >= 2, err == nil, "endpoints %0*b answer: %v", endpointCount, mask, err)
		}

		setAnsweringEndpoints(0b1)
		marker := historyMarker{history{storageID: l.storageID, restoreGeneration: 1, logID: "NEXT"}, markerRestored}
		require.NoError(t, marker.putCopy(ctx, l.Store, l.Store.Locations()[0]))
		require.ErrorIs(t, l.flush(ctx), metaapi.ErrRolledBack)
	}
}

func TestStoppedLogFailsIfNoLocationOfARestoreMarkerAnswers(t *testing.T) {
	t.Parallel()
	ctx, l := t.Context(), startTestLog(t)
	l.BackupInterval = 0
	require.NoError(t, l.flush(ctx))
	l.backends[0].SetHook(refuseRequest)
	require.NoError(t, history{storageID: l.storageID, restoreGeneration: 1, logID: "NEXT"}.fenceEarlierHistories(ctx, l.Store))
	for _, backend := range l.backends {
		backend.SetHook(refuseRequest)
	}
	require.ErrorContains(t, l.flush(ctx), "3 of 3 endpoints failed")
	l.backends[0].SetHook(nil)
	require.ErrorContains(t, l.flush(ctx), "2 of 3 endpoints failed")
}

func TestStoppedLogFailsWhileARestoreCannotDetectTheStop(t *testing.T) {
	t.Parallel()
	ctx, l := t.Context(), startTestLog(t)
	l.BackupInterval = 0
	for _, backend := range l.backends {
		backend.SetHook(func(ctx context.Context, operation objstoretest.Operation, name string) error {
			if operation == objstoretest.Put {
				return refuseRequest(ctx, operation, name)
			}
			return nil
		})
	}
	for range 2 {
		require.ErrorContains(t, l.flush(ctx), "upload the stop marker")
	}
	require.NoError(t, l.maintainBackups(ctx, l.leadership))
	require.Empty(t, l.listObjects())
	require.NoError(t, l.flush(ctx), "garbage collection must be able to free a full bucket")
}
