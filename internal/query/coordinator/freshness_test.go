package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
)

func TestWaitForIngestBoundsTheLagOfTheListing(t *testing.T) {
	storage, files := createStorage(t, tinyFile, tinyFile, tinyFile)
	cluster := coordinatortest.NewCluster(storage, 1, defaultConfig)
	request := newRequest(sumSQL)
	request.WaitForIngest = true
	for _, listedLag := range []*time.Duration{nil, new(time.Hour)} {
		storage.Lag = listedLag
		require.Equal(t, new(time.Duration(0)), runQuery(t, cluster, request).Lag)
	}
	require.Equal(t, time.Hour, *runQuery(t, cluster, newRequest(sumSQL)).Lag, "a query without a wait")
	request.AfterSnapshot, request.UntilSnapshot = files[0].Revision, files[1].Revision
	require.Equal(t, time.Hour, *runQuery(t, cluster, request).Lag, "a snapshot that is older than the wait")
}
