package coordinator_test

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/worker"
)

func TestUnsentResultsCountTowardTheWorkerMemory(t *testing.T) {
	t.Parallel()
	storage, files := createStorage(t, mediumFile)
	config := defaultConfig
	config.MemoryBytes = 32 << 20
	w := coordinatortest.NewCluster(storage, 1, config).GetWorker("worker-0")
	request := &worker.TaskRequest{
		Tenant: owner, Query: plan.Request{SQL: "SELECT padding, count(*) FROM logs GROUP BY 1"},
		Task: worker.Task{Files: files, NeededRange: plan.TimeRange{Max: math.MaxInt64}},
	}
	ctx, finishTransfers := context.WithCancel(t.Context())
	defer finishTransfers()
	for unsentBytes := int64(0); ; {
		result, err := w.ServeTask(ctx, request)
		if err != nil {
			requireErrorCode(t, err, apierror.Throttled, worker.CodeMemoryExhausted)
			require.Positive(t, unsentBytes)
			break
		}
		unsentBytes += result.ComputeSize()
		require.LessOrEqual(t, unsentBytes, config.MemoryBytes)
	}
	finishTransfers()
	require.Eventually(t, func() bool { return w.GetQueryMemory() == 0 }, time.Minute, time.Millisecond)
}
