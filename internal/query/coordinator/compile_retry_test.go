package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
	"github.com/zorvane/zorvane/internal/query/worker"
)

func TestFirstCompileIsRetriedUntilMemoryIsReleased(t *testing.T) {
	storage, _ := createStorage(t, largeFile)
	runInSimulatedTime(t, func(t *testing.T) {
		config := defaultConfig
		config.MemoryBytes = 1 << 30
		cluster := coordinatortest.NewCluster(storage, 1, config)
		older := cluster.GetWorker("worker-0").OpenQuery(owner, worker.NewQueryID(time.Now().Add(-time.Hour)))
		require.NoError(t, older.Budget().Reserve(older.GetMemoryLimit()))
		time.AfterFunc(100*time.Millisecond, older.Close)
		request := newRequest(sumSQL)
		request.NoCache = true
		response, err := cluster.Query(t.Context(), request)
		require.NoError(t, err)
		requireEachEventOnce(t, response, largeFile)
	})
}
