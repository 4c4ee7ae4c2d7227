package coordinator_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/query/coordinator/coordinatortest"
	"github.com/zorvane/zorvane/internal/query/routing"
	"github.com/zorvane/zorvane/internal/query/worker"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

func refuseConnection(context.Context) error {
	return apierror.New(apierror.Unavailable, rpc.CodeUnreachable, "connection refused")
}

// delayCall makes a node fail its probes and still deliver its results, in a race with the node that took over.
func delayCall(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(850 * time.Millisecond):
		return nil
	}
}

func TestWorkMovesOffFailedWorker(t *testing.T) {
	storage, _ := createStorage(t, mediumFile, mediumFile, mediumFile, mediumFile, mediumFile, mediumFile, mediumFile, mediumFile)
	for name, fault := range map[string]coordinatortest.Fault{"dead": refuseConnection, "frozen": coordinatortest.Freeze, "slow": delayCall} {
		// One of the three workers is the tenant's coordinator.
		for workerIndex := range 3 {
			t.Run(fmt.Sprint(name, workerIndex), func(t *testing.T) {
				runInSimulatedTime(t, func(t *testing.T) {
					cluster := coordinatortest.NewCluster(storage, 3, defaultConfig)
					cluster.SetFault(fmt.Sprint("worker-", workerIndex), fault)
					// The gateway and the next coordinator each detect the failure by themselves.
					for _, timeLimit := range []time.Duration{250 * time.Millisecond, 125 * time.Millisecond, 0} {
						start := time.Now()
						requireEachEventOnce(t, runQuery(t, cluster, newRequest(sumSQL)), 8*mediumFile)
						require.LessOrEqual(t, time.Since(start), timeLimit, "simulated time")
					}
					time.Sleep(time.Second)
					require.Zero(t, cluster.SumQueryMemory())
				})
			})
		}
	}
}

func TestQueryFailsWhenAllWorkersAreFrozen(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T) {
		cluster := coordinatortest.NewCluster(coordinatortest.NewStorage(), 2, defaultConfig)
		cluster.SetFault("worker-0", coordinatortest.Freeze)
		cluster.SetFault("worker-1", coordinatortest.Freeze)
		_, err := cluster.Query(t.Context(), newRequest(sumSQL))
		requireErrorCode(t, err, apierror.Unavailable, routing.CodeNoWorker)

		cluster.SetFault("worker-1", nil)
		runQuery(t, cluster, newRequest(sumSQL))
	})
}

func TestQuerySurvivesDeletionOfItsInputs(t *testing.T) {
	storage, _ := createStorage(t, tinyFile, mediumFile, tinyFile)
	storage.AfterList = func(ctx context.Context) (err error) {
		storage.AfterList = nil
		for _, file := range storage.Compact(t, logs)[1:] {
			err = errors.Join(err, storage.Store.Delete(ctx, file.Object))
		}
		return err
	}
	response := runQuery(t, coordinatortest.NewCluster(storage, 3, defaultConfig), newRequest(sumSQL))
	requireEachEventOnce(t, response, mediumFile+2*tinyFile)
	require.EqualValues(t, 5, response.Snapshot)
}

func TestLostObjectFailsTheQuery(t *testing.T) {
	storage, files := createStorage(t, tinyFile, tinyFile)
	require.NoError(t, storage.Store.Delete(t.Context(), files[1].Object))
	_, err := coordinatortest.NewCluster(storage, 1, defaultConfig).Query(t.Context(), newRequest(sumSQL))
	requireErrorCode(t, err, apierror.Internal, worker.CodeFileNotFound)
}

func TestCorruptCopyIsReplacedByTheOther(t *testing.T) {
	for _, eventCount := range []int{tinyFile, largeFile} {
		storage, files := createStorage(t, eventCount)
		file := files[0]
		flipBits := func(backend *objstoretest.Backend) {
			for offset := int64(10); offset < file.Size-file.FooterSize; offset += file.Size / 40 {
				backend.FlipBit(file.Object, file.Offset+offset)
			}
		}
		request := newRequest("SELECT count(*), sum(sequence) FROM logs WHERE length(padding) > 0")
		request.NoCache = true
		for _, backend := range storage.Backends {
			flipBits(backend)
			requireEachEventOnce(t, runQuery(t, coordinatortest.NewCluster(storage, 1, defaultConfig), request), eventCount)
			flipBits(backend)
		}

		cluster := coordinatortest.NewCluster(storage, 1, defaultConfig)
		flipBits(storage.Backends[0])
		flipBits(storage.Backends[1])
		_, err := cluster.Query(t.Context(), request)
		requireErrorCode(t, err, apierror.Corrupt, worker.CodeCorruptFile)
		require.ErrorContains(t, err, file.Object)

		// The corrupt bytes do not outlive a repair in the caches.
		flipBits(storage.Backends[1])
		requireEachEventOnce(t, runQuery(t, cluster, request), eventCount)
	}
}

func TestUnavailableObjectStoreIsRetryable(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T) {
		storage, _ := createStorage(t, tinyFile)
		storage.SetHook(func(context.Context, objstoretest.Operation, string) error { return errors.New("status 503") })
		_, err := coordinatortest.NewCluster(storage, 3, defaultConfig).Query(t.Context(), newRequest(sumSQL))
		requireErrorCode(t, err, apierror.Unavailable, worker.CodeStoreUnavailable)
	})
}

func TestPanicFailsOneQuery(t *testing.T) {
	storage, _ := createStorage(t, tinyFile)
	cluster := coordinatortest.NewCluster(storage, 1, worker.Config{CPUSlots: 1, MemoryBytes: 1 << 30})
	storage.AfterList = func(context.Context) error { panic("injected") }
	_, err := cluster.Query(t.Context(), newRequest(sumSQL))
	requireErrorCode(t, err, apierror.Internal, worker.CodePanic)
	storage.AfterList = nil
	requireEachEventOnce(t, runQuery(t, cluster, newRequest(sumSQL)), tinyFile)
}

func TestCancellationStopsReads(t *testing.T) {
	storage, _ := createStorage(t, mediumFile, mediumFile, largeFile)
	storage.SetHook(objstoretest.Freeze)
	// The test fails if any goroutine is still blocked at its end.
	runInBubble(t, func(t *testing.T) {
		cluster := coordinatortest.NewCluster(storage, 3, defaultConfig)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := cluster.Query(ctx, newRequest(sumSQL))
		require.ErrorIs(t, err, context.DeadlineExceeded)
		synctest.Wait()
		require.Zero(t, cluster.SumQueryMemory())
	})
}
