package objstore_test

import (
	"context"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

func TestCommandWaitsForAFrozenEndpointOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		store, backends := objstoretest.NewStore(3)
		var reported []string
		store.EnableCircuitBreakers(func(location string) { reported = append(reported, location) })
		backends[1].SetHook(objstoretest.Freeze)
		for range 5 {
			_, err := store.ListNames(t.Context(), "memory-1", "")
			require.ErrorContains(t, err, "location memory-1")
		}
		_, err := store.ReadRange(t.Context(), objstore.Object{Name: "absent"}, 0, 1)
		require.ErrorContains(t, err, "location memory-1")
		require.NotErrorIs(t, err, objstore.ErrNotFound)
		require.Equal(t, 2, backends[1].CountRequests(objstoretest.List))
		require.Zero(t, backends[1].CountRequests(objstoretest.Get))
		require.Equal(t, []string{"memory-1"}, reported)
	})
}

func TestIsolatedTimeoutsLeaveTheCircuitBreakerClosed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		store, backends := objstoretest.NewStore(1)
		store.EnableCircuitBreakers(func(location string) { t.Errorf("the circuit breaker of %s has opened", location) })
		backends[0].SetHook(func(ctx context.Context, operation objstoretest.Operation, name string) error {
			if backends[0].CountRequests(operation)%2 == 0 {
				return nil
			}
			return objstoretest.Freeze(ctx, operation, name)
		})
		for range 5 {
			_, err := store.ListNames(t.Context(), "memory-0", "")
			require.NoError(t, err)
		}
	})
}

func TestHangingReadsOfOneObjectLeaveTheCircuitBreakerClosed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		store, backends := objstoretest.NewStore(1)
		store.EnableCircuitBreakers(func(location string) { t.Errorf("the circuit breaker of %s has opened", location) })
		backends[0].SetHook(func(ctx context.Context, operation objstoretest.Operation, name string) error {
			if operation != objstoretest.Get {
				return nil
			}
			return objstoretest.Freeze(ctx, operation, name)
		})
		for range 2 {
			require.ErrorIs(t, store.ReadCopyInto(t.Context(), "memory-0", "pack", 0, make([]byte, 1)), context.DeadlineExceeded)
		}
		require.NoError(t, store.PutCopy(t.Context(), "memory-0", "pack", []byte("intact")))
	})
}

func TestHangingReadsOfManyObjectsOpenTheCircuitBreaker(t *testing.T) {
	t.Parallel()
	for hasSuccessfulReads, expectedOpenCount := range map[bool]int{false: 1, true: 0} {
		synctest.Test(t, func(t *testing.T) {
			store, backends := objstoretest.NewStore(1)
			require.NoError(t, store.PutCopy(t.Context(), "memory-0", "intact", []byte("intact")))
			openCount := 0
			store.EnableCircuitBreakers(func(string) { openCount++ })
			backends[0].SetHook(freezeReadsExcept("intact"))
			for index := range 16 {
				require.Error(t, store.ReadCopyInto(t.Context(), "memory-0", strconv.Itoa(index), 0, make([]byte, 1)))
				if hasSuccessfulReads {
					require.NoError(t, store.ReadCopyInto(t.Context(), "memory-0", "intact", 0, make([]byte, 1)))
				}
			}
			require.Equal(t, expectedOpenCount, openCount)
		})
	}
}

func TestHangingReadsBesideSuccessfulOnesLeaveTheCircuitBreakerClosed(t *testing.T) {
	t.Parallel()
	for hangingCount, expectedOpenCount := range map[int]int{16: 0, 256 + 7: 0, 256 + 8: 1} {
		synctest.Test(t, func(t *testing.T) {
			store, backends := objstoretest.NewStore(1)
			require.NoError(t, store.PutCopy(t.Context(), "memory-0", "intact", []byte("intact")))
			openCount := 0
			store.EnableCircuitBreakers(func(string) { openCount++ })
			backends[0].SetHook(freezeReadsExcept("intact"))
			var group sync.WaitGroup
			for index := range hangingCount {
				group.Go(func() {
					for range 2 {
						assert.Error(t, store.ReadCopyInto(t.Context(), "memory-0", strconv.Itoa(index), 0, make([]byte, 1)))
					}
				})
				time.Sleep(time.Millisecond) // The race detector crashes if many timers of a bubble fire at one instant.
			}
			require.NoError(t, store.ReadCopyInto(t.Context(), "memory-0", "intact", 0, make([]byte, 1)))
			group.Wait()
			require.Equal(t, expectedOpenCount, openCount, "%d hanging objects", hangingCount)
		})
	}
}

func freezeReadsExcept(intactName string) objstoretest.Hook {
	return func(ctx context.Context, operation objstoretest.Operation, name string) error {
		if operation != objstoretest.Get || name == intactName {
			return nil
		}
		return objstoretest.Freeze(ctx, operation, name)
	}
}
