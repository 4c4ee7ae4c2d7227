package coordinator

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/fairqueue"
	"github.com/zorvane/zorvane/internal/query/worker"
)

func TestOnlyLargeResultsOfScansWaitForStalledTransfers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		local := worker.New(worker.Config{CPUSlots: 1}, nil, slog.New(slog.DiscardHandler), prometheus.NewRegistry())
		sender := &taskSender{worker: local, transfers: fairqueue.NewScheduler(transferSlots)}
		measureWait := func(byteCount int, isRefresh bool) time.Duration {
			start := time.Now()
			_, err := sender.waitForTurn(t.Context(), &worker.TaskRequest{Task: worker.Task{IsRefresh: isRefresh}}, byteCount)
			require.NoError(t, err)
			return time.Since(start)
		}
		for range transferSlots {
			require.Zero(t, measureWait(transferWindowBytes+1, false))
		}
		require.Zero(t, measureWait(transferWindowBytes, false))
		require.Zero(t, measureWait(transferWindowBytes+1, true))
		require.Equal(t, maxTransferTurn, measureWait(transferWindowBytes+1, false), "simulated time")
	})
}
