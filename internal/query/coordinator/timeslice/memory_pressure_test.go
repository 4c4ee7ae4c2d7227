package timeslice

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/checkpoint"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/tenant"
)

// newSweptStore returns a store of 1 MiB, whose sweep the test runs by calling writeCheckpoints.
func newSweptStore() *Store {
	store := NewStore(1<<20, Dependencies{UsesCheckpoints: func() bool { return false }, Metrics: prometheus.NewRegistry()})
	close(store.isDirectoryListed)
	return store
}

// openLastHour opens the window of plan planNumber over the last hour, and gives it byteCount bytes of slices.
func openLastHour(t *testing.T, store *Store, tenantID string, planNumber, byteCount int, options OpenOptions) *window {
	now := time.Now()
	p, err := plan.Compile(plan.Request{SQL: fmt.Sprint("SELECT count(*) FROM logs WHERE a = ", planNumber), Now: now.UnixNano(), Start: new(now.Add(-time.Hour).UnixNano())})
	require.NoError(t, err)
	opened := store.Open(t.Context(), tenant.Tenant{ID: tenantID, Limits: tenant.DefaultLimits()}, p, options).window
	store.publishLocked(opened, &sliceSet{leaves: []slice{newSlice(queryresult.Slice{Partial: queryresult.Partial{make([]byte, byteCount)}})}})
	return opened
}

// openSlidingWindow is openLastHour for two queries with different starts.
func openSlidingWindow(t *testing.T, store *Store, tenantID string, planNumber, byteCount int, options OpenOptions) *window {
	openLastHour(t, store, tenantID, planNumber, byteCount, options)
	time.Sleep(time.Millisecond)
	return openLastHour(t, store, tenantID, planNumber, byteCount, options)
}

func TestIdleWindowsAreDroppedOnlyUnderMemoryPressure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newSweptStore()
		for number := range 7 {
			openSlidingWindow(t, store, "idle", number, 100<<10, OpenOptions{})
		}
		updating := openSlidingWindow(t, store, "updating", 0, 0, OpenOptions{})
		updating.lock <- struct{}{}
		time.Sleep(idleAge + time.Second)
		size := store.GetSize()
		store.writeCheckpoints(t.Context())
		require.Equal(t, size, store.GetSize())

		panel := openSlidingWindow(t, store, "active", 0, 100<<10, OpenOptions{})
		require.GreaterOrEqual(t, store.GetSize(), store.getPressureThreshold())
		store.writeCheckpoints(t.Context())
		require.Less(t, store.GetSize(), store.getPressureThreshold())
		require.Equal(t, 6, store.tenants[tenant.Ref{ID: "idle"}].byUse.Len())
		require.NotNil(t, panel.element)
		require.NotNil(t, updating.element)
	})
}

func TestWindowsOlderThanAnotherWorkersCheckpointAreDroppedUnderMemoryPressure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newSweptStore()
		openWindow := func(tenantID string, options OpenOptions) *window {
			return openSlidingWindow(t, store, tenantID, 0, 120<<10, options)
		}
		var remaining []*window
		for number := range 5 {
			remaining = append(remaining, openWindow(fmt.Sprint("own-", number), OpenOptions{}))
		}
		loaded, superseded := openWindow("loaded", OpenOptions{IsFallback: true}), openWindow("superseded", OpenOptions{IsFallback: true})
		time.Sleep(checkpointInterval)
		createdAt, recent := time.Now(), openWindow("recent", OpenOptions{IsFallback: true})
		loaded.owner.addKnownNames("loaded")
		store.directory = map[tenant.Ref][]checkpoint.Object{}
		for _, w := range []*window{loaded, superseded, recent} {
			object := checkpoint.Object{CreatedAt: createdAt}
			object.Name = w.owner.tenant.ID
			store.directory[w.owner.tenant.Ref()] = []checkpoint.Object{object}
		}

		store.writeCheckpoints(t.Context())
		require.Nil(t, superseded.element)
		for _, w := range append(remaining, loaded, recent) {
			require.NotNil(t, w.element, w.owner.tenant.ID)
		}
	})
}
