package objstore_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

var errRefused = errors.New("connection refused")

func refuse(context.Context, objstoretest.Operation, string) error { return errRefused }

func TestPutAndReadAvoidFailedEndpoint(t *testing.T) {
	for name, hook := range map[string]objstoretest.Hook{"frozen": objstoretest.Freeze, "dead": refuse} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store, backends := objstoretest.NewStore(3)
				var objects []objstore.Object
				put := func(name string) []string {
					locations, err := store.Put(t.Context(), name, []byte(name))
					require.NoError(t, err)
					objects = append(objects, objstore.Object{Name: name, Locations: locations})
					return locations
				}
				for i := range 50 {
					require.Len(t, put(fmt.Sprint("before", i)), 2)
				}
				backends[1].SetHook(hook)
				start := time.Now()
				for i := range 50 {
					require.Equal(t, []string{"memory-0", "memory-2"}, put(fmt.Sprint("after", i)))
				}
				for _, object := range objects {
					data, err := store.ReadRange(t.Context(), object, 1, 4)
					require.NoError(t, err)
					require.Equal(t, object.Name[1:5], string(data))
				}
				require.Less(t, time.Since(start), time.Second, "simulated time of all 150 operations")

				backends[1].SetHook(nil)
				time.Sleep(time.Minute)
				useCount := 0
				for i := range 50 {
					if slices.Contains(put(fmt.Sprint("recovered", i)), "memory-1") {
						useCount++
					}
				}
				require.Greater(t, useCount, 20)
			})
		})
	}
}

func TestPutFailsWithoutTwoEndpoints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, backends := objstoretest.NewStore(3)
		backends[0].SetHook(refuse)
		backends[1].SetHook(objstoretest.Freeze)
		_, err := store.Put(t.Context(), "x", []byte("data"))
		require.ErrorIs(t, err, errRefused)
	})
}

func TestStalledReadIsHedgedOnOneEndpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, backends := objstoretest.NewStore(1)
		_, err := store.Put(t.Context(), "x", []byte("data"))
		require.NoError(t, err)
		var requestCount atomic.Int32
		backends[0].SetHook(func(ctx context.Context, operation objstoretest.Operation, name string) error {
			if requestCount.Add(1) == 1 {
				return objstoretest.Freeze(ctx, operation, name)
			}
			return nil
		})
		start := time.Now()
		data, err := store.ReadRange(t.Context(), objstore.Object{Name: "x"}, 0, 4)
		require.NoError(t, err)
		require.Equal(t, "data", string(data))
		require.Less(t, time.Since(start), 100*time.Millisecond, "simulated time")
	})
}

func TestNotFoundNeedsAnAnswerFromEveryEndpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, backends := objstoretest.NewStore(3)
		object := objstore.Object{Name: "x", Locations: []string{"memory-0", "memory-1"}}
		_, err := store.ReadRange(t.Context(), object, 0, 1)
		require.ErrorIs(t, err, objstore.ErrNotFound)
		backends[1].SetHook(refuse)
		_, err = store.ReadRange(t.Context(), object, 0, 1)
		require.ErrorIs(t, err, errRefused)
		require.NotErrorIs(t, err, objstore.ErrNotFound)
	})
}

func TestRepairRestoresSecondCopy(t *testing.T) {
	store, backends := objstoretest.NewStore(3)
	backends[2].SetHook(refuse)
	locations, err := store.Put(t.Context(), "x", []byte("data"))
	require.NoError(t, err)
	backends[2].SetHook(nil)
	backends[0].Clear()

	degraded := objstore.Object{Name: "x", Locations: []string{"memory-1"}}
	_, err = store.Repair(t.Context(), degraded, []objstore.RangeChecksum{{Offset: 1, Size: 2, Checksum: crc32c.Checksum([]byte("ax"))}}, "memory-0")
	require.ErrorContains(t, err, "checksum")
	require.Empty(t, backends[2].ListNames(), "a corrupt source must not be copied")

	repaired, err := store.Repair(t.Context(), degraded, []objstore.RangeChecksum{{Offset: 1, Size: 2, Checksum: crc32c.Checksum([]byte("at"))}}, "memory-0")
	require.NoError(t, err)
	require.Equal(t, []string{"memory-1", "memory-2"}, repaired)

	// A reader that has the old locations finds the new copy.
	backends[1].Clear()
	data, err := store.ReadRange(t.Context(), objstore.Object{Name: "x", Locations: locations}, 0, 4)
	require.NoError(t, err)
	require.Equal(t, "data", string(data))

	require.NoError(t, store.Delete(t.Context(), "x"))
	require.Empty(t, backends[2].ListNames())
}
