package coordinator_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/cputime"
	"github.com/zorvane/zorvane/internal/query/coordinator"
	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/query/worker"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestQueriesWaitThenAreThrottled(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T) {
		const concurrency, queueLength, excessCount = 2, 24, 5
		storage := coordinatortest.NewStorage()
		var startedCount atomic.Int32
		proceed := make(chan struct{})
		storage.AfterList = func(context.Context) error {
			startedCount.Add(1)
			<-proceed
			return nil
		}
		cluster := coordinatortest.NewCluster(storage, 3, defaultConfig)
		request := newRequest(sumSQL)
		request.Tenant.Limits.QueryConcurrency = concurrency
		errs := make(chan error, 100)
		startQuery := func(ctx context.Context) {
			go func() {
				_, err := cluster.Query(ctx, request)
				errs <- err
			}()
			synctest.Wait()
		}
		for range concurrency + queueLength - 1 {
			startQuery(t.Context())
		}
		// A cancelled query releases its position in the queue.
		ctx, cancel := context.WithCancel(t.Context())
		startQuery(ctx)
		cancel()
		require.ErrorIs(t, <-errs, context.Canceled)
		synctest.Wait()
		startQuery(t.Context())
		require.Empty(t, errs)

		for range excessCount {
			startQuery(t.Context())
			requireErrorCode(t, <-errs, apierror.Throttled, coordinator.CodeConcurrencyLimit)
		}
		require.EqualValues(t, concurrency, startedCount.Load())
		close(proceed)
		for range concurrency + queueLength {
			require.NoError(t, <-errs)
		}
	})
}

func TestTimeLimit(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T) {
		storage, _ := createStorage(t, tinyFile)
		storage.SetHook(objstoretest.Freeze)
		request := newRequest(sumSQL)
		request.Tenant.Limits.QueryTimeout = tenant.Duration(3 * time.Second)
		_, err := coordinatortest.NewCluster(storage, 3, defaultConfig).Query(t.Context(), request)
		requireErrorCode(t, err, apierror.Invalid, queryclient.CodeTimeout)
	})
}

func TestTimeoutIsAnOutageOnlyIfTheStoreDoesNotAnswer(t *testing.T) {
	t.Parallel()
	storage, _ := createStorage(t, tinyFile)
	cluster := coordinatortest.NewCluster(storage, 1, defaultConfig)
	request := newRequest(sumSQL)
	request.Tenant.Limits.QueryTimeout, request.ChecksStoreOnTimeout = tenant.Duration(100*time.Millisecond), true
	storage.SetHook(objstoretest.Freeze)
	_, err := cluster.Query(t.Context(), request)
	requireErrorCode(t, err, apierror.Unavailable, worker.CodeStoreUnavailable)

	storage.SetHook(func(ctx context.Context, operation objstoretest.Operation, name string) error {
		if name == objstore.AbsentObject {
			return nil
		}
		return objstoretest.Freeze(ctx, operation, name)
	})
	_, err = cluster.Query(t.Context(), request)
	requireErrorCode(t, err, apierror.Invalid, queryclient.CodeTimeout)
}

func TestMemoryLimit(t *testing.T) {
	storage, _ := createStorage(t, largeFile, largeFile, largeFile)
	cluster := coordinatortest.NewCluster(storage, 3, defaultConfig)
	request := newRequest("SELECT padding, count(*) FROM logs GROUP BY padding LIMIT 1")
	request.Tenant.Limits.QueryMemoryBytes = 6 << 20
	_, err := cluster.Query(t.Context(), request)
	requireErrorCode(t, err, apierror.Invalid, queryclient.CodeMemoryLimit)

	small := newRequest(sumSQL)
	small.Tenant = request.Tenant
	requireEachEventOnce(t, runQuery(t, cluster, small), 3*largeFile)
}

func TestParallelismDoesNotCauseMemoryErrors(t *testing.T) {
	// All files have the same groups. Their partial results together are larger than the limit, but the result is not.
	storage, files := createStorage(t, largeFile)
	for range 200 {
		storage.AddFile(logs, files[0])
	}
	request := newRequest("SELECT count(DISTINCT sequence), count(DISTINCT trace_id) FROM logs")
	request.NoCache, request.Tenant.Limits.QueryMemoryBytes = true, 48<<20
	response := runQuery(t, coordinatortest.NewCluster(storage, 1, defaultConfig), request)
	require.JSONEq(t, "[[25000,8334]]", string(response.Result.Rows))
}

func TestReadRateFollowsTheLimit(t *testing.T) {
	storage, _ := createStorage(t, mediumFile, mediumFile, mediumFile)
	runInSimulatedTime(t, func(t *testing.T) {
		const bytesPerSecond = 200_000
		cluster := coordinatortest.NewCluster(storage, 3, defaultConfig)
		request := newRequest("SELECT max(length(padding)) FROM logs")
		request.NoCache, request.Tenant.Limits.QueryReadBytesPerSecond = true, bytesPerSecond
		start, byteCount := time.Now(), int64(0)
		for range 10 {
			byteCount += runQuery(t, cluster, request).Stats.Scan.BytesRead
		}
		require.InEpsilon(t, bytesPerSecond, float64(byteCount)/time.Since(start).Seconds(), 0.05)
	})
}

func TestCancelledQueryIsChargedForItsReads(t *testing.T) {
	storage, _ := createStorage(t, mediumFile)
	runInSimulatedTime(t, func(t *testing.T) {
		storage.SetHook(objstoretest.Freeze)
		cluster := coordinatortest.NewCluster(storage, 1, defaultConfig)
		request := newRequest(sumSQL)
		request.Tenant.Limits.QueryReadBytesPerSecond = 1000
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		_, err := cluster.Query(ctx, request)
		require.Error(t, err)
		time.Sleep(time.Second)

		storage.SetHook(nil)
		request.Tenant.Limits.QueryReadBytesPerSecond = 2000
		start := time.Now()
		byteCount := runQuery(t, cluster, request).Stats.Scan.BytesRead
		require.Greater(t, time.Since(start).Seconds(), float64(byteCount)/2000+10)
	})
}

func TestStalledReadsOfOneTenantDelayNoOther(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T) {
		storage := coordinatortest.NewStorage()
		for i := range 700 {
			storage.Commit(t, logs, generateEvents(i, 1))
		}
		quiet := newRequest(sumSQL)
		quiet.Tenant.ID, quiet.Tenant.Incarnation = "quiet", 2
		quietFile := storage.Commit(t, packmeta.Stream{Tenant: quiet.Tenant.Ref()}, generateEvents(0, tinyFile))
		storage.SetHook(func(ctx context.Context, operation objstoretest.Operation, name string) error {
			if name == quietFile.Object {
				return nil
			}
			return objstoretest.Freeze(ctx, operation, name)
		})
		cluster := coordinatortest.NewCluster(storage, 1, worker.Config{CPUSlots: 1, MemoryBytes: 1 << 30})
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for range 40 {
			go func() { _, _ = cluster.Query(ctx, newRequest(sumSQL)) }()
		}
		synctest.Wait()
		start := time.Now()
		requireEachEventOnce(t, runQuery(t, cluster, quiet), tinyFile)
		require.Zero(t, time.Since(start), "simulated time")
	})
}

func TestSmallQueriesSpreadOverTheShardOnceTheirTenantIsBusy(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T) {
		storage, _ := createStorage(t, tinyFile)
		cluster := coordinatortest.NewCluster(storage, 3, defaultConfig)
		var remoteCallCount atomic.Int64
		for _, name := range cluster.ListWorkers(owner.Ref())[1:] {
			cluster.SetFault(name, func(context.Context) error {
				remoteCallCount.Add(1)
				return nil
			})
		}
		request := newRequest(sumSQL)
		request.NoCache, request.NoReadCache = true, true
		runConcurrentQueries := func() {
			mayRead := make(chan struct{})
			storage.SetHook(func(context.Context, objstoretest.Operation, string) error {
				<-mayRead
				return nil
			})
			var queries sync.WaitGroup
			for range 8 {
				queries.Go(func() { _, _ = cluster.Query(t.Context(), request) })
			}
			synctest.Wait()
			close(mayRead)
			queries.Wait()
		}
		runConcurrentQueries()
		require.Zero(t, remoteCallCount.Load())
		query := cluster.GetWorker(cluster.ListWorkers(owner.Ref())[0]).OpenQuery(owner, "long")
		require.NoError(t, query.NewThread().Run(t.Context(), func() error {
			// A slot costs the lower of its simulated time and its CPU time. This uses more than half of the credit.
			const cost = 400 * time.Millisecond
			time.Sleep(cost)
			for start := cputime.ReadThreadTime(); start > 0; {
				if cputime.ReadThreadTime()-start >= cost {
					break
				}
			}
			return nil
		}))
		query.Close()
		requireEachEventOnce(t, runQuery(t, cluster, request), tinyFile)
		require.Zero(t, remoteCallCount.Load(), "a query that runs alone stays with the caches")
		runConcurrentQueries()
		require.Positive(t, remoteCallCount.Load())
	})
}
