package timeslice_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/rpc"
)

func TestFallbackCoordinatorReadsTheCheckpointAndLeavesIt(t *testing.T) {
	runWithTable(t, 1, defaultConfig, func(x *testTable) {
		x.commitHistory(time.Hour, 5, 100)
		x.fillWindow(newAlignedRequest(sumSQL, 2*time.Hour, time.Hour))
		time.Sleep(2 * time.Minute)
		expected := x.listCheckpoints()
		require.Len(x.t, expected, 1)
		x.cluster.SetFault(x.cluster.ListWorkers(owner.Ref())[0], func(context.Context) error {
			return apierror.New(apierror.Unavailable, rpc.CodeUnreachable, "injected")
		})
		for range 12 {
			x.commitEvents(5, 0, time.Second)
			require.LessOrEqual(x.t, x.countScannedRows(newAlignedRequest(sumSQL, 2*time.Hour, time.Hour)), 5)
			time.Sleep(10 * time.Second)
		}
		actual := x.listCheckpoints()
		require.Len(x.t, actual, 1)
		require.Equal(x.t, expected[0].Name, actual[0].Name)
	})
}
