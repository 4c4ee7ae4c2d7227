package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
)

func TestRepeatedFinishKeepsTheEntriesOfPacksThatMayReturn(t *testing.T) {
	f := newRestoreFixture(t)
	ctx, controller := t.Context(), f.startController()
	pack := f.replacePacks(controller, "")
	controller.stop()
	storageID, err := f.client.GetRecord(ctx, metaapi.StorageIDRecordName)
	require.NoError(t, err)
	_, err = f.store.Put(ctx, metaapi.OwnerPrefix+string(storageID.Value), storageID.Value)
	require.NoError(t, err)
	f.restoreFile(f.downloadBackup(f.createBackup()))
	require.NoError(t, f.store.Delete(ctx, pack))

	require.NoError(t, f.client.Recovery.AcceptRestoreLoss(ctx, false, nil, nil)) // The first attempt ends after this step.
	_, err = f.finishRestore(true)
	require.NoError(t, err)
	require.Equal(t, []string{pack}, f.listEntryObjects())
}

func TestBackupWithoutStorageIDGetsANewRestoreGenerationForEachRestore(t *testing.T) {
	f := newRestoreFixture(t)
	ctx, controller := t.Context(), f.startController()
	require.NoError(t, f.syncLog(controller))
	storageID, err := f.client.GetRecord(ctx, metaapi.StorageIDRecordName)
	require.NoError(t, err)
	require.NoError(t, controller.leadership.DeleteRecord(ctx, storageID))
	name := f.createBackup()
	_, err = controller.leadership.SwapRecord(ctx, metastore.StateRecord{Name: storageID.Name, Value: storageID.Value})
	require.NoError(t, err)
	require.NoError(t, f.syncLog(controller))
	controller.stop()

	for restoreGeneration := range int64(2) {
		f.restoreFile(f.downloadBackup(name))
		f.requireLosslessFinish()
		require.Equal(t, restoreGeneration+1, clusterview.GetRestoreGeneration(f.loadView().Revision))
	}
}
