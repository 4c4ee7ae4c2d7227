package server

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/backup"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
)

// stopLog does what a controller of 0.2.0 does with --backup-interval 0. The result has no change log.
func (f restoreFixture) stopLog() testController {
	ctx := f.t.Context()
	leadership, err := f.client.Campaign(ctx, "catalog-0")
	require.NoError(f.t, err)
	status, err := f.client.Recovery.ReadLogStatus(ctx)
	require.NoError(f.t, err)
	stopped := status.LogState
	stopped.IsStopped = true
	require.NoError(f.t, leadership.SwapLogState(ctx, status, stopped))
	status, err = f.client.Recovery.ReadLogStatus(ctx)
	require.NoError(f.t, err)
	_, err = f.store.Put(ctx, fmt.Sprintf("backups/stopped-%s/%016x", status.ID, status.KeyRevision), []byte(status.ID))
	require.NoError(f.t, err)
	return testController{leadership: leadership}
}

func TestRestoreFromBeforeAStoppedLogNamesNoDeletedPack(t *testing.T) {
	for name, isDownloadedBeforeStop := range map[string]bool{"downloaded before the stop": true, "downloaded after the stop": false} {
		t.Run(name, func(t *testing.T) {
			f := newRestoreFixture(t)
			ctx, controller := t.Context(), f.startController()
			retained := f.replacePacks(controller, "")
			storageID, err := f.client.GetRecord(ctx, metaapi.StorageIDRecordName)
			require.NoError(t, err)
			_, err = f.store.Put(ctx, metaapi.OwnerPrefix+string(storageID.Value), storageID.Value)
			require.NoError(t, err)
			manual := f.createBackup()
			f.replacePacks(controller, retained)
			controller.stop()
			path := f.downloadBackup(manual)
			f.replacePacks(f.stopLog(), retained)

			var expected []string
			if !isDownloadedBeforeStop {
				_, err = f.tryDownload(manual, false)
				require.ErrorIs(t, err, backup.ErrLogGap)
				path, err = f.tryDownload(manual, true)
				require.NoError(t, err)
				expected = []string{retained}
			}
			f.restoreFile(path)
			_, err = f.finishRestore(true)
			require.NoError(t, err)
			require.Equal(t, expected, f.listEntryObjects())
		})
	}
}
