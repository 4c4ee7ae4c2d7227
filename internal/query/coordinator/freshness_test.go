package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
)

func TestWaitForIngestBoundsTheLagOfTheListing(t *testing.T) {
	storage, files := createStorage(t, tinyFile, tinyFile, tinyFile)
	cluster := coordinatortest.NewCluster(storage, 1, defaultConfig)
	request := newRequest(sumSQL)
	request.WaitForIngest = true
	for _, listedLag := range []*time.Duration{nil, new(time.Hour)} {
		storage.Lag = listedLag
		start := time.Now()
		lag := runQuery(t, cluster, request).Lag
		require.NotNil(t, lag)
		require.LessOrEqual(t, *lag, clock.GetMaxElapsedTime(start))
	}
	require.GreaterOrEqual(t, *runQuery(t, cluster, newRequest(sumSQL)).Lag, time.Hour, "a query without a wait")
	request.AfterSnapshot, request.UntilSnapshot = files[0].Revision, files[1].Revision
	require.GreaterOrEqual(t, *runQuery(t, cluster, request).Lag, time.Hour, "a snapshot that is older than the wait")
}
