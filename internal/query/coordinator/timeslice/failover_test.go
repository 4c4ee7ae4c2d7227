package timeslice_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/checkpoint"
	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

// prepareCheckpoint returns once every worker's directory has the checkpoint of one window.
func (x *testTable) prepareCheckpoint() {
	x.commitHistory(time.Hour, 5, 100)
	x.fillWindow(newAlignedRequest(sumSQL, 2*time.Hour, time.Hour))
	time.Sleep(2 * time.Minute)
}

func (x *testTable) countRequests(operation objstoretest.Operation) (count int) {
	for _, backend := range x.storage.Backends {
		count += backend.CountRequests(operation)
	}
	return count
}

func TestRefreshReturnsToACoordinatorWhosePauseEnds(t *testing.T) {
	runWithTable(t, 1, defaultConfig, func(x *testTable) {
		x.prepareCheckpoint()
		const pauseDuration = 160 * time.Millisecond
		start, readCount := time.Now(), x.countRequests(objstoretest.Get)
		x.cluster.SetFault(x.cluster.ListWorkers(owner.Ref())[0], func(context.Context) error {
			time.Sleep(pauseDuration - time.Since(start))
			return nil
		})
		_, err := x.cluster.Query(x.t.Context(), newAlignedRequest(sumSQL, 2*time.Hour, time.Hour))
		require.NoError(x.t, err)
		require.Equal(x.t, pauseDuration, time.Since(start), "simulated time")
		require.Equal(x.t, readCount, x.countRequests(objstoretest.Get), "no checkpoint is read")
	})
}

func TestRefreshLeavesAFrozenCoordinatorWithoutAListing(t *testing.T) {
	runWithTable(t, 1, defaultConfig, func(x *testTable) {
		x.prepareCheckpoint()
		x.commitEvents(5, 0, time.Second)
		x.cluster.SetFault(x.cluster.ListWorkers(owner.Ref())[0], coordinatortest.Freeze)
		start := time.Now()
		response, err := x.cluster.Query(x.t.Context(), newAlignedRequest(sumSQL, 2*time.Hour, time.Hour))
		require.NoError(x.t, err)
		require.LessOrEqual(x.t, time.Since(start), 200*time.Millisecond, "simulated time")
		require.LessOrEqual(x.t, response.Stats.Scan.RowsScanned, int64(5))
		for _, backend := range x.storage.Backends {
			require.Zero(x.t, backend.CountListings(checkpoint.GetTenantPrefix(owner.Ref())))
		}
	})
}

func TestNewCoordinatorOfAFastTableScansOnlyTheLatestEvents(t *testing.T) {
	runWithTable(t, 1, defaultConfig, func(x *testTable) {
		const sql, eventCount, payloadBytes = "SELECT count(*), sum(length(payload)) FROM logs", 600, 8 << 10
		commitLargeEvents := func() {
			events := make([]batch.Event, eventCount)
			for index := range events {
				payload := make([]byte, 2*payloadBytes)
				for offset := range payload {
					payload[offset] = 'a' + byte(x.random.IntN(16))
				}
				events[index] = batch.Event{Time: time.Now().UnixNano(), Fields: map[string]any{"payload": string(payload)}}
			}
			x.storage.Commit(x.t, logs, events)
		}
		x.commitHistory(time.Hour, 5, 100)
		x.fillWindow(newAlignedRequest(sql, 2*time.Hour, time.Hour))
		for range 2 {
			time.Sleep(10 * time.Second)
			commitLargeEvents()
			x.checkQuery(newAlignedRequest(sql, 2*time.Hour, time.Hour))
		}
		time.Sleep(10 * time.Second)
		x.commitEvents(5, 0, time.Second)
		x.replaceWorkers()
		require.LessOrEqual(x.t, x.countScannedRows(newAlignedRequest(sql, 2*time.Hour, time.Hour)), 5)
	})
}
