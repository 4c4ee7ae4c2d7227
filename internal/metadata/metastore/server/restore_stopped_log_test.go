package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/backup"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
)

func TestRestoreFromBeforeAStoppedLogNamesNoDeletedPack(t *testing.T) {
	for name, isDownloadedBeforeStop := range map[string]bool{"downloaded before the stop": true, "downloaded after the stop": false} {
		t.Run(name, func(t *testing.T) {
			f := newRestoreFixture(t)
			ctx, controller := t.Context(), f.startController(time.Hour)
			retained := f.replacePacks(controller, "")
			storageID, err := f.client.GetRecord(ctx, metaapi.StorageIDRecordName)
			require.NoError(t, err)
			_, err = f.store.Put(ctx, metaapi.OwnerPrefix+string(storageID.Value), storageID.Value)
			require.NoError(t, err)
			manual := f.createBackup()
			f.replacePacks(controller, retained)
			controller.stop()
			path := f.downloadBackup(manual)
			controller = f.startController(0)
			f.replacePacks(controller, retained)
			controller.stop()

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
