package timeslice

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/spill"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
	"github.com/zorvane/zorvane/internal/tenant"
)

const testSpillBytes = 600_000

// openKeepingWindow opens a window of the last hour that keeps 30 minutes of rows, of leafBytes each.
func openKeepingWindow(t *testing.T, store *Store, tenantID string, planNumber, leafBytes int) *window {
	w, minute := openLastHour(t, store, tenantID, planNumber, 0, OpenOptions{}), int64(time.Minute)
	kept := plan.GridSpan{TimeRange: plan.TimeRange{Min: w.bounds.Min, Max: w.bounds.Min + 30*minute - 1}, Width: minute, RowWidth: minute}
	set := &sliceSet{spans: []span{{kept, 1}}}
	for start := kept.Min; start < kept.Max; start += minute {
		set.leaves = append(set.leaves, newSlice(queryresult.Slice{Bounds: kept.GetCell(start), Rows: queryresult.Partial{make([]byte, leafBytes)}}))
	}
	require.True(t, store.publishLocked(w, set))
	return w
}

func newKeepingStore() *Store {
	store := newSweptStore()
	store.capacity, store.spillFile = 1<<30, spill.NewFile("", testSpillBytes)
	return store
}

func TestOnlyWindowsInUseShortenTheHorizon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newKeepingStore()
		own := openKeepingWindow(t, store, "own", 0, 5000)
		alone := store.computeHorizonLocked(own.owner)
		require.InEpsilon(t, plannedFraction*testSpillBytes/5000*float64(time.Minute), alone, 0.01)
		for number := range 100 {
			openLastHour(t, store, "own", 1+number, 1000, OpenOptions{})
			openLastHour(t, store, fmt.Sprint("search-", number), 0, 1000, OpenOptions{})
		}
		require.Equal(t, alone, store.computeHorizonLocked(own.owner), "single queries keep no rows")

		other := openKeepingWindow(t, store, "other", 0, 10_000)
		require.InEpsilon(t, alone/2, store.computeHorizonLocked(own.owner), 0.01, "a tenant gets at least its share")
		time.Sleep(idleAge + time.Second)
		own.usedAt = time.Now()
		own.owner.byUse.MoveToBack(own.element)
		require.Equal(t, alone, store.computeHorizonLocked(own.owner))
		require.Zero(t, other.keptBytes)
		require.Len(t, other.set.leaves, 30, "the idle window loses only its rows")
	})
}

func TestFullSpillFileTakesTheLastRowsOfTheLargestTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newKeepingStore()
		large, small := openKeepingWindow(t, store, "large", 0, 15_000), openKeepingWindow(t, store, "small", 0, 4000)
		require.EqualValues(t, 30*4000, small.keptBytes)
		require.EqualValues(t, 19*15_000, large.keptBytes)
		require.Equal(t, large.bounds.Min+int64(19*time.Minute)-1, large.set.findKeptRange(large.bounds.Min).Max)
		require.Len(t, large.set.leaves, 30)
		store.removeWindowLocked(large)
		require.Equal(t, small.keptBytes, store.keptBytes)
	})
}

func TestConcurrentCheckpointsHoldABoundedSizeOfKeptRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects, backends := objstoretest.NewStore(1)
		store := NewStore(1<<30, Dependencies{
			Objects: objects, UsesCheckpoints: func() bool { return true }, SpillBytes: 1 << 30, Logger: slog.Default(), Metrics: prometheus.NewRegistry(),
		})
		var startedCount atomic.Int64
		backends[0].SetHook(func(context.Context, objstoretest.Operation, string) error {
			startedCount.Add(1)
			time.Sleep(10 * time.Millisecond)
			return nil
		})
		saved := newSavedWindow()
		saved.usedAt, saved.set.leaves[0].Rows = time.Now(), queryresult.Partial{make([]byte, maxCheckpointBytes/2)}
		for _, tenantID := range []string{"first", "second"} {
			owner := store.getTenantLocked(tenant.Tenant{ID: tenantID})
			store.addSavedWindowsLocked(owner, []savedWindow{saved})
			owner.noteChange(true)
		}
		go store.writeCheckpoints(t.Context())
		synctest.Wait()
		require.EqualValues(t, 1, startedCount.Load())
		time.Sleep(time.Minute)
		require.EqualValues(t, 2, startedCount.Load())
	})
}
