package objstore_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

func TestPutNeverLeavesAllCopiesInOneOfThreeZones(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, backends := objstoretest.NewStore(4)
		for index, backend := range backends {
			backend.SetZone(string("aabc"[index]))
		}
		for _, backend := range backends[2:] {
			backend.SetHook(func(context.Context, objstoretest.Operation, string) error { return errors.New("connection refused") })
		}
		for index := range 4 {
			_, err := store.Put(t.Context(), fmt.Sprint("packs/refused-", index), []byte("data"))
			require.ErrorContains(t, err, `outside zone "a"`)
		}

		backends[2].SetHook(nil) // It is still suspect, and zone c is still down.
		locations, err := store.Put(t.Context(), "packs/stored", []byte("data"))
		require.NoError(t, err)
		require.Contains(t, locations, store.Locations()[2])
	})
}

func TestPutFailsIfACopyIsLostWhileTheOtherIsUploaded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, backends := objstoretest.NewStore(2)
		backends[1].SetHook(func(ctx context.Context, _ objstoretest.Operation, _ string) error {
			retry.Sleep(ctx, 2*time.Second)
			return ctx.Err()
		})
		time.AfterFunc(time.Second, backends[0].Clear)
		_, err := store.Put(t.Context(), "packs/1", []byte("data"))
		require.ErrorContains(t, err, "memory-0 has lost its copy")

		_, err = store.Put(t.Context(), "packs/1", []byte("data"))
		require.NoError(t, err)
		require.Equal(t, []string{"packs/1"}, backends[0].ListNames())
	})
}

func TestTwoAddressesOfOneStoreAreRefused(t *testing.T) {
	first, second := &mockS3{verifiedHeader: crc32cHeader}, &mockS3{verifiedHeader: crc32cHeader}
	aliased := first.start(t)
	distinct := aliased
	aliased.Endpoints = slices.Concat(aliased.Endpoints, []string{strings.Replace(first.start(t).Endpoints[0], "only", "other", 1)})
	distinct.Endpoints = slices.Concat(distinct.Endpoints, []string{strings.Replace(second.start(t).Endpoints[0], "only", "other", 1)})
	aliased.Copies, distinct.Copies = 2, 2

	require.NoError(t, openStore(t, distinct).CheckEndpoints(t.Context(), false))
	require.ErrorContains(t, openStore(t, aliased).CheckEndpoints(t.Context(), false), "are one store")
	_, err := openStore(t, aliased).Put(t.Context(), "packs/1", []byte("data"))
	require.ErrorContains(t, err, "are one store")
}
