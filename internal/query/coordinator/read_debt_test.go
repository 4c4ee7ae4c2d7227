package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
)

func TestSmallQueriesDoNotWaitForTheReadDebtOfAScan(t *testing.T) {
	storage, files := createStorage(t, mediumFile, mediumFile, mediumFile, tinyFile)
	runInSimulatedTime(t, func(t *testing.T) {
		const bytesPerSecond = 50_000
		cluster := coordinatortest.NewCluster(storage, 3, defaultConfig)
		scan := newRequest("SELECT max(length(padding)) FROM logs")
		scan.NoCache, scan.Tenant.Limits.QueryReadBytesPerSecond = true, bytesPerSecond
		small := new(*scan)
		small.Query.Start = &files[3].MinTime

		start, scannedBytes := time.Now(), make(chan int64, 1)
		go func() {
			defer close(scannedBytes)
			if response, err := cluster.Query(t.Context(), scan); assert.NoError(t, err) {
				scannedBytes <- response.Stats.Scan.BytesRead
			}
		}()
		time.Sleep(time.Second)
		byteCount := runQuery(t, cluster, small).Stats.Scan.BytesRead
		require.Equal(t, time.Second, time.Since(start), "simulated time")

		for range 300 {
			byteCount += runQuery(t, cluster, small).Stats.Scan.BytesRead
		}
		byteCount += <-scannedBytes
		require.InEpsilon(t, bytesPerSecond, float64(byteCount)/time.Since(start).Seconds(), 0.1, "all queries together keep to the rate")
	})
}
