package server

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/backup"
	"github.com/zorvane/zorvane/internal/controller/partitions"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/queue/queuetest"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
	"github.com/zorvane/zorvane/internal/tenant"
)

// restoreFixture is a metastore of one member, with a bucket and a queue.
type restoreFixture struct {
	*testCluster
	store   *objstore.Store
	records *queuetest.Queue
}

func newRestoreFixture(t *testing.T) restoreFixture {
	c := newTestCluster(t, 1)
	c.create(func(config *Config) { config.Bootstrap = true })
	store, _ := objstoretest.NewStore(3)
	return restoreFixture{testCluster: c, store: store, records: queuetest.New()}
}

// testController runs the backups and the change log.
type testController struct {
	*backup.Service
	leadership *metastore.Leadership
	stop       func()
}

func (f restoreFixture) startController() testController {
	ctx, cancel := context.WithCancel(f.t.Context())
	client := f.connect(f.members...)
	leadership, err := client.Campaign(ctx, "catalog-0")
	require.NoError(f.t, err)
	service := backup.NewService(nodetest.Start(f.t, "catalog", "catalog-0"), backup.Config{BackupInterval: time.Hour, BackupCount: 3},
		backup.Dependencies{Metastore: client, Views: client.WatchView(""), Store: f.store})
	var group sync.WaitGroup
	group.Go(func() { _ = service.Run(ctx, leadership) })
	controller := testController{Service: service, leadership: leadership, stop: func() {
		cancel()
		group.Wait()
	}}
	f.t.Cleanup(controller.stop)
	return controller
}

// syncLog returns the result of the first sync in the controller's term.
func (f restoreFixture) syncLog(controller testController) (err error) {
	f.waitUntil("the change log runs", func() bool {
		err = controller.Sync(f.t.Context())
		return !errors.Is(err, metaapi.ErrNotController)
	})
	return err
}

// logChanges runs a controller until a backup and the change log have every change.
func (f restoreFixture) logChanges() {
	controller := f.startController()
	defer controller.stop()
	for range 2 { // The first sync can end before the completion of its backup is logged.
		require.NoError(f.t, f.syncLog(controller))
	}
}

// storeStorageID does the first step of a controller, which precedes the start of the log.
func (f restoreFixture) storeStorageID() {
	leadership, err := f.client.Campaign(f.t.Context(), "catalog-0")
	require.NoError(f.t, err)
	defer leadership.Resign()
	_, err = metastore.EnsureStorageID(f.t.Context(), struct {
		metastore.RecordStore
		*metastore.Leadership
	}{f.client.RecordStore, leadership})
	require.NoError(f.t, err)
}

func (f restoreFixture) createBackup() string {
	name, err := backup.Create(f.t.Context(), f.client.Recovery, f.store, f.t.TempDir())
	require.NoError(f.t, err)
	return name
}

func (f restoreFixture) downloadWithoutLog(name string) string {
	file, err := os.Create(filepath.Join(f.t.TempDir(), "backup"))
	require.NoError(f.t, err)
	require.NoError(f.t, errors.Join(backup.Download(f.t.Context(), f.store, name, file), file.Close()))
	return file.Name()
}

func (f restoreFixture) tryDownload(name string, stopsAtGap bool) (string, error) {
	path := f.downloadWithoutLog(name)
	_, err := ReplayLog(f.t.Context(), path, clusterview.LogLocation{}, backup.Replayer{Store: f.store, StopsAtGap: stopsAtGap})
	return path, err
}

func (f restoreFixture) downloadBackup(name string) string {
	path, err := f.tryDownload(name, false)
	require.NoError(f.t, err)
	return path
}

func (f restoreFixture) restoreFile(path string) {
	f.stop(0)
	f.emptyDisk(0)
	f.create(func(config *Config) { config.Restore = path })
}

func (f restoreFixture) finishRestore(isLossAccepted bool) (backup.Report, error) {
	listTenants := func(context.Context, string) ([]tenant.Ref, error) { return nil, errors.New("the node is down") }
	finisher := backup.Finisher{Metastore: f.client, Queue: f.records, Store: f.store, ReadLastEnds: partitions.ReadLastEnds, ListTenants: listTenants}
	finisher.Sleep = func(context.Context, time.Duration) bool { return true }
	return finisher.FinishRestore(f.t.Context(), isLossAccepted)
}

func (f restoreFixture) requireLosslessFinish() {
	report, err := f.finishRestore(false)
	require.NoError(f.t, err)
	require.True(f.t, report.IsLossless)
}

func (f restoreFixture) loadView() *clusterview.View {
	view, err := f.client.LoadView(f.t.Context())
	require.NoError(f.t, err)
	return view
}

// replacePacks swaps every entry for that of a new pack, and deletes the replaced objects other than retained.
func (f restoreFixture) replacePacks(controller testController, retained string) string {
	ctx := f.t.Context()
	lease, err := f.client.NewUploadLeases(ctx).Acquire(ctx)
	require.NoError(f.t, err)
	pack := &packmeta.Pack{Object: lease.NewObjectName(), Size: 1, Segments: []packmeta.Segment{{Size: 1}}}
	pack.Locations, err = f.store.Put(ctx, pack.Object, []byte{0})
	require.NoError(f.t, err)
	entries, err := f.client.ScanEntries(ctx)
	require.NoError(f.t, err)
	swap := &packmeta.Swap{BaseRevision: entries.SwapRevision, Add: []*packmeta.Pack{pack}}
	for _, entry := range entries.Changes {
		swap.Delete = append(swap.Delete, packmeta.ReplacedObject{Object: entry.Object})
	}
	_, err = controller.leadership.SwapEntries(ctx, swap)
	require.NoError(f.t, err)
	if controller.Service != nil {
		require.NoError(f.t, f.syncLog(controller))
	}
	for _, replaced := range swap.Delete {
		if replaced.Object != retained {
			require.NoError(f.t, f.store.Delete(ctx, replaced.Object))
		}
	}
	return pack.Object
}

func (f restoreFixture) listEntryObjects() (objects []string) {
	entries, err := f.client.ScanEntries(f.t.Context())
	require.NoError(f.t, err)
	for _, entry := range entries.Changes {
		objects = append(objects, entry.Object)
	}
	return objects
}
