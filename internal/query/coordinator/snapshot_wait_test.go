package coordinator_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
)

func TestQueriesThatWaitForAQuorumLeaveTheSlotsToStaleQueries(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T) {
		const concurrency, strictCount = 2, 20
		storage, _ := createStorage(t, tinyFile)
		cluster := coordinatortest.NewCluster(storage, 1, defaultConfig)
		strict, stale := newRequest(sumSQL), newRequest("SELECT count(*) FROM logs")
		strict.Tenant.Limits.QueryConcurrency, stale.Tenant.Limits.QueryConcurrency, stale.AllowStale = concurrency, concurrency, true
		strict.NoCache = true // Refreshes of one panel would wait for each other without slots.

		storage.LacksQuorum.Store(true)
		var group sync.WaitGroup
		defer group.Wait()
		for range strictCount {
			group.Go(func() {
				_, err := cluster.Query(t.Context(), strict)
				assert.True(t, apierror.HasCode(err, catalogclient.CodeSnapshotUnavailable), "%v", err)
			})
		}
		time.Sleep(catalogclient.StrictTimeout + time.Second) // The first queries have failed, and the others wait.
		require.Zero(t, runQuery(t, cluster, stale).Times.QueuedMS)
		group.Wait()

		storage.LacksQuorum.Store(false)
		require.False(t, runQuery(t, cluster, strict).IsStale)
	})
}
