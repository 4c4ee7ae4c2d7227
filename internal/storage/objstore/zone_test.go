package objstore_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

func TestPutWaitsForASlowSecondZone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, backends := objstoretest.NewStore(3)
		for index, backend := range backends {
			backend.SetZone(string("aab"[index]))
		}
		backends[2].SetHook(func(ctx context.Context, _ objstoretest.Operation, _ string) error {
			retry.Sleep(ctx, time.Second)
			return ctx.Err()
		})
		for _, name := range []string{"packs/1", objstore.PayloadPrefix + "1", objstore.BackupPrefix + "1"} {
			locations, err := store.Put(t.Context(), name, []byte("data"))
			require.NoError(t, err)
			require.Contains(t, locations, store.Locations()[2], name)
		}

		backends[2].SetHook(func(ctx context.Context, _ objstoretest.Operation, _ string) error {
			<-ctx.Done()
			return ctx.Err()
		})
		for index := range 4 {
			_, err := store.Put(t.Context(), fmt.Sprint("packs/frozen-", index), []byte("data"))
			require.ErrorContains(t, err, `outside zone "a"`)
		}
	})
}
