package timeslice

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/checkpoint"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestCopiesAreDroppedAtTheNextCheckpointOfTheirCoordinator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := NewStore(1<<30, Dependencies{UsesCheckpoints: func() bool { return true }, Metrics: prometheus.NewRegistry()})
		owner, saved := tenant.Tenant{ID: "acme"}, newSavedWindow()
		saved.usedAt = time.Now()
		store.addSavedWindowsLocked(store.getTenantLocked(owner), []savedWindow{saved})
		time.Sleep(checkpointInterval)
		store.writeCheckpoints(t.Context())
		require.Positive(t, store.GetSize())

		store.directory = map[tenant.Ref][]checkpoint.Object{owner.Ref(): {{CreatedAt: time.Now()}}}
		store.writeCheckpoints(t.Context())
		require.Zero(t, store.GetSize())
	})
}

func newCheckpointReader() *Store {
	objects, _ := objstoretest.NewStore(2)
	store := NewStore(1<<20, Dependencies{Objects: objects, UsesCheckpoints: func() bool { return true }, Logger: slog.Default(), Metrics: prometheus.NewRegistry()})
	close(store.isDirectoryListed)
	return store
}

func putCheckpoint(t *testing.T, store *Store, owner tenant.Tenant, windows ...savedWindow) (name string) {
	time.Sleep(time.Second)
	data, err := encodeCheckpoint(formatIdentity("", owner), windows)
	require.NoError(t, err)
	name = checkpoint.NewName(&owner, time.Now())
	_, err = store.Objects.Put(t.Context(), name, data)
	require.NoError(t, err)
	return name
}

func TestOwnCheckpointDoesNotHideAnOlderOneOfAnotherWorker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, owner, saved := newCheckpointReader(), tenant.Tenant{ID: "acme"}, newSavedWindow()
		putCheckpoint(t, store, owner, saved)
		store.getTenantLocked(owner).addKnownNames(putCheckpoint(t, store, owner))
		require.True(t, store.listDirectory(t.Context()))
		store.waitForCheckpoint(t.Context(), owner)
		require.Len(t, store.tenants[owner.Ref()].plans[saved.key], 1)
	})
}

func TestCheckpointIsReadAfterALongWaitBehindOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, owner, saved := newCheckpointReader(), tenant.Tenant{ID: "acme"}, newSavedWindow()
		putCheckpoint(t, store, owner, saved)
		require.True(t, store.listDirectory(t.Context()))
		require.True(t, store.readBytes.TryAcquire(maxCheckpointBytes))
		time.AfterFunc(3*checkpointTimeout, func() { store.readBytes.Release(maxCheckpointBytes) })
		store.waitForCheckpoint(t.Context(), owner)
		require.Len(t, store.tenants[owner.Ref()].plans[saved.key], 1)
	})
}
