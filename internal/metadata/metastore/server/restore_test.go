package server

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/zorvane/zorvane/internal/backup"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

func TestEachFinishedRestoreHasItsOwnRevisionsAndPartitionIDs(t *testing.T) {
	f := newRestoreFixture(t)
	f.logChanges()
	names, err := backup.List(t.Context(), f.store)
	require.NoError(t, err)
	name, previous := names[0], f.loadView()
	var path string
	finishNextRestoreGeneration := func() {
		f.restoreFile(path)
		f.requireLosslessFinish()
		view := f.loadView()
		require.True(t, clusterview.IsRestoredBetween(previous.Revision, view.Revision))
		require.Greater(t, view.NextPartitionID, previous.NextPartitionID+1000)
		previous = view
	}
	for range 2 { // The metastore is lost again before its first backup.
		path = f.downloadBackup(name)
		finishNextRestoreGeneration()
	}

	f.restoreFile(path)
	_, err = f.finishRestore(true)
	require.ErrorIs(t, err, backup.ErrRestoreGenerationInUse)
	_, err = ReplayLog(t.Context(), path, clusterview.LogLocation{}, backup.Replayer{Store: f.store})
	require.NoError(t, err)
	finishNextRestoreGeneration()

	path = f.downloadBackup(name)
	backupPath := f.downloadWithoutLog(name) // The controller may delete the backup once it has taken a new one.
	f.logChanges()
	_, err = ReplayLog(t.Context(), backupPath, clusterview.LogLocation{}, backup.Replayer{Store: f.store})
	require.ErrorIs(t, err, backup.ErrLogGap)
	f.restoreFile(path)
	_, err = f.finishRestore(false)
	require.ErrorContains(t, err, "continued in another change log")
}

func TestWatcherDoesNotResumeInAnotherAttemptOfARestore(t *testing.T) {
	for name, writeCount := range map[string]int{"lower revision": 1, "higher revision": 40} {
		t.Run(name, func(t *testing.T) {
			f := newRestoreFixture(t)
			f.logChanges()
			path := f.downloadBackup(f.createBackup())
			f.restoreFile(path)
			watcher := f.client.WatchView("")
			for index := range 21 {
				require.NoError(t, f.client.SetFull(t.Context(), index%2 == 0))
			}
			_, err := watcher.Refresh(t.Context())
			require.NoError(t, err)

			// The watcher reaches the second attempt only after it is finished.
			watchedAddress := f.members[0].config.ClientListen
			f.members[0].config.ClientListen = f.reserveAddress()
			f.client = f.connect(f.members...)
			f.restoreFile(path)
			f.requireLosslessFinish()
			f.write(writeCount)
			f.stop(0)
			f.members[0].config.ClientListen = watchedAddress
			f.start(0)

			ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
			defer cancel()
			view, err := watcher.WaitUntil(ctx, func(view *clusterview.View) bool { return view.GetTenantCount() > 0 })
			require.NoError(t, err)
			require.NoError(t, view.CheckNotHalted())
			require.Equal(t, writeCount, view.GetTenantCount())
			require.False(t, view.IsFull)
			require.False(t, watcher.IsRollbackSuspected())
		})
	}
}

func TestRestoreFencesAControllerThatStillRuns(t *testing.T) {
	old := newRestoreFixture(t)
	controller := old.startController()
	require.NoError(t, old.syncLog(controller))
	path := old.downloadBackup(old.createBackup())

	restored := restoreFixture{testCluster: &testCluster{t: t}, store: old.store, records: old.records}
	restored.addMember()
	restored.create(func(config *Config) { config.Restore = path })
	defer restored.stop(0)
	_, err := restored.finishRestore(true)
	require.NoError(t, err)

	require.ErrorIs(t, old.syncLog(controller), metaapi.ErrRolledBack)
	old.waitUntil("the old store is halted", func() bool { return old.loadView().CheckNotHalted() != nil })
	restored.logChanges()
}

func TestRollbackToBeforeTheLogStartedIsDetected(t *testing.T) {
	for name, isRestored := range map[string]bool{"after the bootstrap": false, "after a restore": true} {
		t.Run(name, func(t *testing.T) {
			f := newRestoreFixture(t)
			if isRestored {
				f.logChanges()
				f.restoreFile(f.downloadBackup(f.createBackup()))
				f.requireLosslessFinish()
			} else {
				f.storeStorageID()
			}
			rollBack := f.saveDisk(0)
			f.logChanges()
			f.restartWithoutWatchers(rollBack)
			require.ErrorIs(t, f.syncLog(f.startController()), metaapi.ErrRolledBack)
		})
	}
}

// restartWithoutWatchers calls editDisk while the member is stopped, and moves it to an address that no earlier client knows.
func (f restoreFixture) restartWithoutWatchers(editDisk func()) {
	f.stop(0)
	editDisk()
	f.members[0].config.ClientListen = f.reserveAddress()
	f.client = f.connect(f.members...)
	f.start(0)
	f.waitUntilServing()
}

func TestLogIsNotAppliedToARolledBackDatabase(t *testing.T) {
	f := newRestoreFixture(t)
	f.logChanges()
	earlier := f.createBackup()
	rollBack := f.saveDisk(0)
	f.write(10)
	f.logChanges()
	f.restartWithoutWatchers(rollBack)
	for index := range 10 {
		require.NoError(t, f.client.SetFull(t.Context(), index%2 == 0))
	}
	_, err := f.tryDownload(f.createBackup(), false)
	require.ErrorIs(t, err, recovery.ErrDivergedDatabase)

	detector := backup.RollbackDetector{Metastore: f.client, Store: f.store, Logger: slog.New(slog.DiscardHandler)}
	require.ErrorIs(t, detector.CheckStore(t.Context()), metaapi.ErrRolledBack)
	require.ErrorIs(t, f.client.Recovery.SetGarbageCollectionSuspended(t.Context(), false), metaapi.ErrRolledBack)
	f.restoreFile(f.downloadBackup(earlier))
	f.requireLosslessFinish()
	require.Equal(t, f.tenantCount, f.loadView().GetTenantCount())
}

func TestSavedViewHaltsARolledBackStoreBeforeItIsServed(t *testing.T) {
	f := newRestoreFixture(t)
	f.logChanges()
	rollBack := f.saveDisk(0)
	n := nodetest.Start(t, "gateway", "gateway-0")
	startWatcher := func() (*metastore.Client, *clusterview.View) {
		client := f.connect(f.members...)
		require.NoError(t, client.BindToCluster(n))
		view, err := client.WatchView(filepath.Join(n.DataDirectory, "view")).Refresh(t.Context())
		require.NoError(t, err)
		return client, view
	}
	f.write(30)
	client, _ := startWatcher()
	f.waitUntil("the storage ID is saved", func() bool {
		_, err := os.Stat(filepath.Join(n.DataDirectory, metaapi.StorageIDRecordName))
		return err == nil
	})
	client.Close()
	f.restartWithoutWatchers(rollBack)
	_, view := startWatcher()
	require.ErrorContains(t, view.CheckNotHalted(), "a node has seen revision")
}

func TestRestoreNamesNoDeletedPack(t *testing.T) {
	f := newRestoreFixture(t)
	ctx, controller := t.Context(), f.startController()
	backedUp := f.replacePacks(controller, "")
	name := f.createBackup()
	f.replacePacks(controller, backedUp)
	stalePath := f.downloadBackup(name)
	f.write(1)
	require.NoError(t, f.syncLog(controller))
	newestLogObject := "~"
	for _, location := range f.store.Locations() {
		require.NoError(t, f.store.List(ctx, location, "backups/log-", func(object objstore.Info) error {
			newestLogObject = min(newestLogObject, object.Name)
			return nil
		}))
	}
	f.replacePacks(controller, backedUp)
	controller.stop()
	require.NoError(t, f.store.Delete(ctx, newestLogObject))
	storageID, err := f.client.GetRecord(ctx, metaapi.StorageIDRecordName)
	require.NoError(t, err)
	_, err = f.store.Put(ctx, metaapi.OwnerPrefix+string(storageID.Value), storageID.Value)
	require.NoError(t, err)

	path, err := f.tryDownload(name, true)
	require.NoError(t, err)
	f.restoreFile(path)
	require.Equal(t, []string{backedUp}, f.listEntryObjects())

	f.restoreFile(stalePath)
	entries, err := f.client.ScanEntries(ctx)
	require.NoError(t, err)
	_, err = f.finishRestore(false)
	require.ErrorContains(t, err, "the bucket lacks 1 packs")
	_, err = f.finishRestore(true)
	require.NoError(t, err)
	records, err := f.client.ListGarbage(ctx)
	require.NoError(t, err)
	require.Positive(t, entries.Changes[0].Revision)
	require.Equal(t, []packmeta.ReplacedObject{{Object: entries.Changes[0].Object, AddedRevision: entries.Changes[0].Revision}}, records[len(records)-1].Objects,
		"without its revision, the pack would count as named by every earlier backup")
	require.Empty(t, f.listEntryObjects())
	require.True(t, f.loadView().HasLostCommits)
}

func TestLosslessRestoreKeepsTheSuspensionOfAnEarlierOne(t *testing.T) {
	f := newRestoreFixture(t)
	f.restoreFile(f.downloadBackup(f.createBackup()))
	require.ErrorIs(t, f.client.Recovery.SetGarbageCollectionSuspended(t.Context(), false), metaapi.ErrRestoreUnfinished)
	report, err := f.finishRestore(false)
	require.NoError(t, err)
	require.False(t, report.IsLossless, "the file has no change log")
	f.logChanges()
	f.restoreFile(f.downloadBackup(f.createBackup()))
	f.requireLosslessFinish()
	require.True(t, f.loadView().IsGarbageCollectionSuspended)
}

func TestLosslessRestoreKeepsASuspensionRequestedDuringIt(t *testing.T) {
	f := newRestoreFixture(t)
	f.logChanges()
	name := f.createBackup()
	f.logChanges()
	f.restoreFile(f.downloadBackup(name))
	require.NoError(t, f.client.Recovery.SetGarbageCollectionSuspended(t.Context(), true))
	f.requireLosslessFinish()
	require.True(t, f.loadView().IsGarbageCollectionSuspended)
	require.False(t, f.loadView().IsExpirySuspended)
}

func TestOnlyARestoreWithoutTheWholeLogSuspendsExpiry(t *testing.T) {
	f := newRestoreFixture(t)
	require.NoError(t, f.client.Recovery.SetGarbageCollectionSuspended(t.Context(), true))
	f.restoreFile(f.downloadBackup(f.createBackup()))
	_, err := f.finishRestore(false)
	require.NoError(t, err)
	require.NoError(t, f.client.Recovery.SetGarbageCollectionSuspended(t.Context(), true))
	require.True(t, f.loadView().IsExpirySuspended)
	require.NoError(t, f.client.Recovery.SetGarbageCollectionSuspended(t.Context(), false))
	require.False(t, f.loadView().IsExpirySuspended)
	require.NoError(t, f.client.Recovery.SetGarbageCollectionSuspended(t.Context(), true))
	require.False(t, f.loadView().IsExpirySuspended)
}

func TestRecordOfAStoppedNodeHasALeaseAfterARestoreAndADrain(t *testing.T) {
	ctx, f := t.Context(), newRestoreFixture(t)
	f.logChanges()
	name, writer, client := f.createBackup(), nodetest.Start(t, "writer", "writer-0"), f.connect(f.members...)
	registration := client.Register(writer)
	f.waitUntil("the writer is registered", func() bool {
		_, exists := f.loadView().GetNode(writer.Name)
		return exists
	})
	require.NoError(t, client.MarkNodeStopped(ctx, writer))
	registration.Close()
	f.logChanges()
	f.restoreFile(f.downloadBackup(name))
	f.requireLosslessFinish()
	require.NoError(t, f.client.SetNodeDraining(ctx, writer.Name, true))
	stored, err := f.members[0].member.running.Load().etcd.Server.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte("zorvane/config/nodes/" + writer.Name)})
	require.NoError(t, err)
	require.NotZero(t, stored.Kvs[0].Lease)
}

func TestRestoreFileDoesNotGrowWithTheChangeLog(t *testing.T) {
	const recordSize = 100 << 10
	f := newRestoreFixture(t)
	controller := f.startController()
	require.NoError(t, f.syncLog(controller))
	name, record := f.createBackup(), metastore.StateRecord{Name: "large"}
	for index := range byte(50) {
		var err error
		record.Value = bytes.Repeat([]byte{index}, recordSize)
		record, err = controller.leadership.SwapRecord(t.Context(), record)
		require.NoError(t, err)
	}
	require.NoError(t, f.syncLog(controller))
	info, err := os.Stat(f.downloadBackup(name))
	require.NoError(t, err)
	require.Less(t, info.Size(), int64(25*recordSize))
}
