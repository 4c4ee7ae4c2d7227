package coordinator_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

// refreshedTable is a table that grows by files of refreshFile events, and a dashboard of it.
type refreshedTable struct {
	t          *testing.T
	storage    *coordinatortest.Storage
	cluster    *coordinatortest.Cluster
	eventCount int
}

const refreshFile = catalogclient.MinReplacementRows / 2

// newRefreshedTable returns a table of two files that the dashboard has scanned, and one that it has not.
func newRefreshedTable(t *testing.T) *refreshedTable {
	table := &refreshedTable{t: t, storage: coordinatortest.NewStorage()}
	table.cluster = coordinatortest.NewCluster(table.storage, 3, defaultConfig)
	table.commitFile()
	table.commitFile()
	require.Equal(t, 2, table.refresh())
	table.commitFile()
	return table
}

func (r *refreshedTable) commitFile() {
	events := make([]batch.Event, refreshFile)
	for index := range events {
		events[index] = batch.Event{Time: int64(r.eventCount), Fields: map[string]any{"sequence": int64(r.eventCount)}}
		r.eventCount++
	}
	r.storage.Commit(r.t, logs, events)
}

// refresh checks the answer, waits for the warm-up, and returns the rows that the query itself scanned, in units of refreshFile.
func (r *refreshedTable) refresh() int {
	r.t.Helper()
	response := runQuery(r.t, r.cluster, newRequest(sumSQL))
	requireEachEventOnce(r.t, response, r.eventCount)
	synctest.Wait()
	return int(response.Stats.Scan.RowsScanned / refreshFile)
}

func TestRefreshDoesNotWaitForAScanOfCompactedFiles(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T) {
		table := newRefreshedTable(t)
		replaced := table.storage.Compact(t, logs)
		require.Equal(t, 1, table.refresh())
		for _, file := range replaced {
			require.NoError(t, table.storage.Store.Delete(t.Context(), file.Object))
		}
		response := runQuery(t, table.cluster, newRequest(sumSQL))
		require.EqualValues(t, 1, response.Stats.FilesCached, "the warm-up has scanned the compacted file")
		require.Zero(t, response.Stats.FilesScanned)
	})
}

func TestRefreshReadsTheCompactedFileIfAnInputIsDeleted(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T) {
		table := newRefreshedTable(t)
		require.NoError(t, table.storage.Store.Delete(t.Context(), table.storage.Compact(t, logs)[2].Object))
		require.Equal(t, 3, table.refresh())
	})
}

func TestRefreshIgnoresReplacementsOutsideItsSnapshot(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T) {
		table := newRefreshedTable(t)
		// The first output is replaced before the snapshot, and the second after it.
		table.storage.Compact(t, logs)
		table.storage.Compact(t, logs)
		table.storage.AfterList = func(context.Context) error {
			table.storage.Compact(t, logs)
			return nil
		}
		require.Equal(t, 3, table.refresh())
	})
}

func TestNewFilesOfALargeDashboardAreScannedUntilItsNextRefresh(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T) {
		const interval = 10 * time.Second
		table := newRefreshedTable(t)
		for range 3 {
			table.commitFile()
		}
		time.Sleep(interval)
		require.Equal(t, 4, table.refresh())

		table.commitFile()
		time.Sleep(interval - time.Millisecond)
		table.commitFile()
		require.Equal(t, 1, table.refresh(), "only the file after the last prefetch")

		table.commitFile()
		time.Sleep(interval)
		require.Equal(t, 1, table.refresh(), "the previous refresh met too few new rows for a prefetch")
	})
}

func TestRefreshDoesNotWaitForTheStalledScansOfItsTenant(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T) {
		storage, _ := createStorage(t, slices.Repeat([]int{1}, 200)...)
		cluster := coordinatortest.NewCluster(storage, 1, defaultConfig)
		runQuery(t, cluster, newRequest(sumSQL))

		newFile := storage.Commit(t, logs, generateEvents(200, 1))
		storage.SetHook(objstoretest.Freeze)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		scan := newRequest(sumSQL)
		scan.NoCache, scan.NoReadCache = true, true
		go func() { _, _ = cluster.Query(ctx, scan) }()
		synctest.Wait()
		storage.SetHook(func(ctx context.Context, operation objstoretest.Operation, name string) error {
			if name == newFile.Object {
				return nil
			}
			return objstoretest.Freeze(ctx, operation, name)
		})
		start := time.Now()
		requireEachEventOnce(t, runQuery(t, cluster, newRequest(sumSQL)), 201)
		require.Zero(t, time.Since(start), "simulated time")
	})
}
