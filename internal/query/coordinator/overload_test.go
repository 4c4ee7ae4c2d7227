package coordinator_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

func TestRefreshWaitsForNoReadOfManyScanningTenants(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T) {
		const tenantCount, filesPerTenant = 200, 4
		storage, _ := createStorage(t, tinyFile)
		cluster := coordinatortest.NewCluster(storage, 1, defaultConfig)
		runQuery(t, cluster, newRequest(sumSQL))
		newFile := storage.Commit(t, logs, generateEvents(tinyFile, tinyFile))
		var readCount atomic.Int64
		storage.SetHook(func(_ context.Context, operation objstoretest.Operation, name string) error {
			if operation != objstoretest.Put && name != newFile.Object {
				readCount.Add(1)
				time.Sleep(20 * time.Millisecond)
			}
			return nil
		})
		var scans sync.WaitGroup
		for index := range tenantCount {
			request := newRequest(sumSQL)
			request.Tenant.ID, request.Tenant.Incarnation = fmt.Sprint("noisy", index), uint64(index+2)
			for event := range filesPerTenant {
				storage.Commit(t, packmeta.Stream{Tenant: request.Tenant.Ref()}, generateEvents(event, 1))
			}
			scans.Go(func() {
				_, err := cluster.Query(t.Context(), request)
				assert.NoError(t, err)
			})
		}
		synctest.Wait()
		assert.Less(t, readCount.Load(), int64(tenantCount), "the read window holds the others")
		start := time.Now()
		requireEachEventOnce(t, runQuery(t, cluster, newRequest(sumSQL)), 2*tinyFile)
		assert.Zero(t, time.Since(start), "simulated time")
		scans.Wait()
	})
}
