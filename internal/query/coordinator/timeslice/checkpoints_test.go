package timeslice

import (
	"errors"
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

func TestCheckpointReplacesOnlyWindowsWithoutARunningUpdate(t *testing.T) {
	for _, isUpdating := range []bool{false, true} {
		store, saved := NewStore(1<<20, Dependencies{Metrics: prometheus.NewRegistry()}), newSavedWindow()
		owner := store.getTenantLocked(tenant.Tenant{ID: "acme"})
		own := store.addWindowLocked(owner, saved.key, saved.bounds, time.Now())
		if isUpdating {
			own.lock <- struct{}{}
		}
		store.addSavedWindowsLocked(owner, []savedWindow{saved})
		require.Len(t, owner.plans[saved.key], 1)
		require.Equal(t, isUpdating, owner.plans[saved.key][0] == own)
	}
}

func TestReplacedCheckpointOnAFrozenStoreDoesNotDelayTheNewestOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects, backends := objstoretest.NewStore(2)
		store := NewStore(1<<20, Dependencies{
			Objects: objects, UsesCheckpoints: func() bool { return true }, Logger: slog.Default(), Metrics: prometheus.NewRegistry(),
		})
		close(store.isDirectoryListed)
		owner, saved := tenant.Tenant{ID: "acme"}, newSavedWindow()
		data, err := encodeCheckpoint(formatIdentity("", owner), []savedWindow{saved})
		require.NoError(t, err)
		replacedName := checkpoint.NewName(&owner, time.Now().Add(-time.Minute))
		_, err = objects.Put(t.Context(), replacedName, data)
		require.NoError(t, err)
		require.True(t, store.listDirectory(t.Context()))
		_, err = objects.Put(t.Context(), checkpoint.NewName(&owner, time.Now()), data)
		require.NoError(t, errors.Join(err, objects.Delete(t.Context(), replacedName)))
		backends[0].SetHook(objstoretest.Freeze)

		start := time.Now()
		store.waitForCheckpoint(t.Context(), owner)
		require.Less(t, time.Since(start), time.Second)
		require.Len(t, store.tenants[owner.Ref()].plans[saved.key], 1)
		time.Sleep(time.Minute) // The bubble must outlive the probes of the frozen store.
	})
}
